/** Message filters that read properties. */
@NullMarked
package io.pomelo.client.filter;

import org.jspecify.annotations.NullMarked;
