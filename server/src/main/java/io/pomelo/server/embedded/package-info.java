/** A broker for the tests of applications. */
@NullMarked
package io.pomelo.server.embedded;

import org.jspecify.annotations.NullMarked;
