/**
 * The Java client. {@link io.pomelo.client.PomeloClient} is the entry point; subpackages are
 * internal.
 */
@NullMarked
package io.pomelo.client;

import org.jspecify.annotations.NullMarked;
