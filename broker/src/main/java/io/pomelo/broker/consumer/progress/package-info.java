/** Searches in a subscription's progress, and operators' changes to it. */
@NullMarked
package io.pomelo.broker.consumer.progress;

import org.jspecify.annotations.NullMarked;
