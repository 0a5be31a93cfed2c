package io.pomelo.rocketmq.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.consumer.ReportMembersRequest;
import io.pomelo.protocol.consumer.ReportMembersRequest.MemberCount;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reports the consumers of this node to its replica, for metrics, inspection and splits. Consumers
 * send heartbeats to every node, so whichever leads knows them all.
 */
final class MemberReporter {
  /** A report is repeated, since a subscription can be created or reloaded after it. */
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(1);

  private static final Duration CHANGE_DELAY = Duration.ofMillis(50);

  private record Member(SubscriptionId subscription, String clientId) {}

  private final Gateway gateway;
  private final Collection<ClientSession> sessions;
  private final PeriodicTask repetition;
  private final PeriodicTask changeReport;

  /** {@code sessions} is a live view. */
  MemberReporter(Gateway gateway, Collection<ClientSession> sessions) {
    this.gateway = gateway;
    this.sessions = sessions;
    repetition = new PeriodicTask(gateway.getRuntime(), REPEAT_INTERVAL, this::sendReport);
    changeReport = new PeriodicTask(gateway.getRuntime(), CHANGE_DELAY, this::sendReport);
  }

  void reportChange() {
    changeReport.ensureScheduled();
  }

  /** Returns false, because the response schedules the next report. */
  private boolean sendReport() {
    List<MemberCount> counts = countMembers();
    var _ =
        gateway
            .callLocalReplica(
                Call.withEmptyResponse(
                    FrameType.REPORT_MEMBERS, new ReportMembersRequest(counts, listTopicIds())))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null
                      || sessions.stream().anyMatch(session -> !session.getConsumers().isEmpty())) {
                    repetition.ensureScheduled();
                  }
                });
    return false;
  }

  private List<Integer> listTopicIds() {
    return sessions.stream()
        .flatMap(session -> session.getConsumers().stream())
        .flatMap(consumer -> consumer.subscriptionTable().keySet().stream())
        .distinct()
        .flatMap(name -> Stream.ofNullable(gateway.getMetadata().findTopic(name)))
        .map(TopicMetadata::topicId)
        .toList();
  }

  private List<MemberCount> countMembers() {
    ClusterMetadata metadata = gateway.getCluster().getMetadataCache().getMetadata();
    Set<Member> members = new HashSet<>();
    Map<SubscriptionId, Integer> counts = new HashMap<>();
    for (ClientSession session : sessions) {
      for (ConsumerData consumer : session.getConsumers()) {
        for (String topicName :
            consumer.isClustering() ? consumer.subscriptionTable().keySet() : Set.<String>of()) {
          TopicMetadata topic = metadata.findTopic(topicName);
          if (topic != null) {
            SubscriptionId subscription = new SubscriptionId(consumer.groupName(), topic.topicId());
            counts.merge(
                subscription,
                members.add(new Member(subscription, session.getClientId())) ? 1 : 0,
                Integer::sum);
          }
        }
      }
    }
    return counts.entrySet().stream()
        .limit(ReportMembersRequest.MAX_COUNTS)
        .map(entry -> new MemberCount(entry.getKey(), entry.getValue()))
        .toList();
  }
}
