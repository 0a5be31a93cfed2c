package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Assigns queues to a consumer with {@code setClientRebalance(false)}. The result equals that of
 * the client's own strategy, so a group can have members of both kinds.
 */
final class AssignmentService {
  private record QueueAssignment(MessageQueue messageQueue, String mode) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;

  AssignmentService(Gateway gateway, SessionRegistry sessions) {
    this.gateway = gateway;
    this.sessions = sessions;
  }

  CompletableFuture<RemotingResponse> handleQuery(RemotingRequest request) {
    JsonNode body = request.parseBody();
    ClientSession session = sessions.getSession(request);
    List<String> memberIds =
        sessions.listMemberIds(session, body.path("consumerGroup").asString("")).stream()
            .sorted()
            .toList();
    int memberIndex = memberIds.indexOf(session.getClientId());
    boolean isRoundRobin = body.path("strategyName").asString("").equals("AVG_BY_CIRCLE");
    String topic = body.path("topic").asString("");
    return gateway
        .loadMetadataWithTopic(topic)
        .thenApply(
            metadata -> {
              List<MessageQueue> queues = listRouteQueues(metadata.getTopic(topic));
              return RemotingResponse.ofJson(
                  Map.of(
                      "messageQueueAssignments",
                      selectIndexes(queues.size(), memberIds.size(), memberIndex, isRoundRobin)
                          .mapToObj(index -> new QueueAssignment(queues.get(index), "PULL"))
                          .toList()));
            });
  }

  private static List<MessageQueue> listRouteQueues(TopicMetadata topic) {
    return topic.listAllRanges().stream()
        .flatMap(
            range ->
                IntStream.range(0, range.firstOrdinal() + range.queueCount())
                    .mapToObj(
                        number ->
                            new MessageQueue(
                                topic.name(), BrokerNames.formatName(range.homeGroupId()), number)))
        .distinct()
        .sorted(
            Comparator.comparing(MessageQueue::brokerName).thenComparingInt(MessageQueue::queueId))
        .toList();
  }

  /** A member whose subscription is superseded has the index -1, and gets no queue. */
  private static IntStream selectIndexes(
      int queueCount, int memberCount, int memberIndex, boolean isRoundRobin) {
    if (memberIndex < 0 || isRoundRobin) {
      return IntStream.range(0, queueCount).filter(index -> index % memberCount == memberIndex);
    }
    int share = queueCount / memberCount;
    int remainder = queueCount % memberCount;
    int start = memberIndex * share + Math.min(memberIndex, remainder);
    return IntStream.range(start, start + share + (memberIndex < remainder ? 1 : 0));
  }
}
