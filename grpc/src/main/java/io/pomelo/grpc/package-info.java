/**
 * Serves RocketMQ's gRPC API, {@code apache.rocketmq.v2}, with an embedded native client. State
 * belongs to one event loop unless a class says otherwise.
 */
@NullMarked
package io.pomelo.grpc;

import org.jspecify.annotations.NullMarked;
