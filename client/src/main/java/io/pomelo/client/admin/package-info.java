/** Administrative requests. */
@NullMarked
package io.pomelo.client.admin;

import org.jspecify.annotations.NullMarked;
