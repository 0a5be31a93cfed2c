package io.pomelo.grpc.session;

import apache.rocketmq.v2.ClientType;
import apache.rocketmq.v2.CustomizedBackoff;
import apache.rocketmq.v2.ExponentialBackoff;
import apache.rocketmq.v2.Language;
import apache.rocketmq.v2.Metric;
import apache.rocketmq.v2.RetryPolicy;
import apache.rocketmq.v2.Settings;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpc.message.ProtobufTimes;
import io.pomelo.protocol.Limits;
import java.util.Collections;
import java.util.List;

/** Completes the settings that a client has sent with those that the server decides. */
final class ClientSettings {
  private static final int SEND_ATTEMPTS = 3;
  private static final long MIN_SEND_BACKOFF_MS = 50;
  private static final long MAX_SEND_BACKOFF_MS = 1000;
  private static final int RECEIVE_BATCH_SIZE = 32;
  private static final long LONG_POLLING_MS = 5000;

  private ClientSettings() {}

  static Settings createForProducer(Settings requested) {
    Settings.Builder settings = requested.toBuilder().setMetric(Metric.getDefaultInstance());
    settings
        .getPublishingBuilder()
        .setMaxBodySize(Limits.MAX_BODY_BYTES)
        .setValidateMessageType(true);
    return settings
        .setBackoffPolicy(
            RetryPolicy.newBuilder()
                .setMaxAttempts(SEND_ATTEMPTS)
                .setExponentialBackoff(createBackoff(MIN_SEND_BACKOFF_MS, MAX_SEND_BACKOFF_MS)))
        .build();
  }

  static Settings createForConsumer(Settings requested, GroupSettings group, int maxAttempts) {
    Settings.Builder settings = requested.toBuilder().setMetric(Metric.getDefaultInstance());
    settings
        .getSubscriptionBuilder()
        // The node has one message of a key outstanding. A push consumer in FIFO mode would also
        // serialize the different keys of a response, behind a hung call or acknowledgement.
        .setFifo(group.isFifo() && requested.getClientType() != ClientType.PUSH_CONSUMER)
        .setReceiveBatchSize(RECEIVE_BATCH_SIZE)
        .setLongPollingTimeout(ProtobufTimes.toDuration(LONG_POLLING_MS));
    RetryPolicy.Builder policy = RetryPolicy.newBuilder().setMaxAttempts(maxAttempts);
    List<Long> delaysMs = group.retryDelaysMs();
    if (requested.getUserAgent().getLanguage() == Language.NODE_JS) {
      // That client ignores a policy with a list of delays, including its max_attempts.
      policy.setExponentialBackoff(createBackoff(delaysMs.getFirst(), Collections.max(delaysMs)));
    } else {
      policy.setCustomizedBackoff(
          CustomizedBackoff.newBuilder()
              .addAllNext(delaysMs.stream().map(ProtobufTimes::toDuration).toList()));
    }
    return settings.setBackoffPolicy(policy).build();
  }

  private static ExponentialBackoff createBackoff(long initialMs, long maxMs) {
    return ExponentialBackoff.newBuilder()
        .setInitial(ProtobufTimes.toDuration(initialMs))
        .setMax(ProtobufTimes.toDuration(maxMs))
        .setMultiplier(2)
        .build();
  }
}
