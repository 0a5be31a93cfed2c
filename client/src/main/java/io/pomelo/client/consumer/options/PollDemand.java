package io.pomelo.client.consumer.options;

/**
 * Tells a member that a node runs for remote clients when they poll with its filter. Between two
 * polls, the node cannot know whether a client still has that filter. Used on the event loop.
 */
public interface PollDemand {
  boolean isPollWaiting();

  void runAtNextPoll(Runnable task);
}
