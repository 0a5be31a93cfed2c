package io.pomelo.bench.checker;

/**
 * The origin of a send, which determines its order relative to other sends of its key.
 *
 * @param pipelined whether one thread makes all of this producer's sends for the key, so that their
 *     registration order is their call order even while earlier ones are unanswered
 */
public record Sender(int producerIndex, boolean pipelined) {}
