/** Routes, telemetry streams and the settings that clients receive. */
@NullMarked
package io.pomelo.grpc.session;

import org.jspecify.annotations.NullMarked;
