/** What connected clients have declared in their heartbeats. */
@NullMarked
package io.pomelo.rocketmq.session;

import org.jspecify.annotations.NullMarked;
