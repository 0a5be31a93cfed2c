/** What an application has asked of a consumer. */
@NullMarked
package io.pomelo.client.consumer.options;

import org.jspecify.annotations.NullMarked;
