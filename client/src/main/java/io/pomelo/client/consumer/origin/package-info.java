/** What a copy in a retry or dead-letter topic records about its original. */
@NullMarked
package io.pomelo.client.consumer.origin;

import org.jspecify.annotations.NullMarked;
