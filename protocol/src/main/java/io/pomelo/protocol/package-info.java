/** Error codes, limits and encoding primitives shared by clients and nodes. */
@NullMarked
package io.pomelo.protocol;

import org.jspecify.annotations.NullMarked;
