package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The consumer groups' recently failed offset queries. A {@code DefaultMQPullConsumer} returns a
 * negative offset for those, as it does for a new group, and its application then pulls at 0. It
 * would store the offset of any response, and repeat what the group has committed.
 *
 * <p>The entries belong to no connection, because that of an older client is closed at the failure.
 */
final class FailedQueries {
  /** The time in which a pull can result from a query. */
  private static final Duration RETENTION = Duration.ofSeconds(10);

  private record QueryKey(String group, MessageQueue queue) {
    QueryKey(RemotingRequest request) {
      this(request.getGroup(), request.getQueue());
    }
  }

  private final ClientRuntime runtime;
  private final Map<QueryKey, Long> failureIdsByKey = new HashMap<>();
  private long lastFailureId;

  FailedQueries(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  void recordResult(RemotingRequest query, boolean hasFailed) {
    QueryKey key = new QueryKey(query);
    if (hasFailed) {
      long failureId = ++lastFailureId;
      failureIdsByKey.put(key, failureId);
      runtime.schedule(RETENTION, () -> failureIdsByKey.remove(key, failureId));
    } else {
      failureIdsByKey.remove(key);
    }
  }

  /** Refuses a pull of a {@code DefaultMQPullConsumer} whose offset can result from a failure. */
  void checkPull(RemotingRequest pull) {
    if (pull.getLong("queueOffset") <= 0 && failureIdsByKey.containsKey(new QueryKey(pull))) {
      throw new RemotingException(
          ResponseCode.SERVICE_NOT_AVAILABLE,
          "queueOffset 0 is refused, because the last offset query of consumer group '%s' in this queue has failed; repeat the query"
              .formatted(pull.getGroup()));
    }
  }
}
