/** The HTTP port: metrics, health probes and the web console. Nothing here changes any state. */
@NullMarked
package io.pomelo.server.http;

import org.jspecify.annotations.NullMarked;
