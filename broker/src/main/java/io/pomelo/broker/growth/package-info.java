/** The part that consumer groups take in the move of a shard. */
package io.pomelo.broker.growth;
