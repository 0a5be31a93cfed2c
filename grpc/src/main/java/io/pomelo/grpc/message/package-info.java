/** Conversion between protobuf and RocketMQ's message model. */
@NullMarked
package io.pomelo.grpc.message;

import org.jspecify.annotations.NullMarked;
