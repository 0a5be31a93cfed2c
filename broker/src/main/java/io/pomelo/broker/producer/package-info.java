/** The send path: admission, producer sessions and the routing of each stored record. */
@NullMarked
package io.pomelo.broker.producer;

import org.jspecify.annotations.NullMarked;
