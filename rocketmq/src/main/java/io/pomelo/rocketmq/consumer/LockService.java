package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.cluster.MessageQueue;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Passes the queue locks of orderly consumers to the leader, which replicates them. */
final class LockService {
  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final OffsetService offsets;

  LockService(Gateway gateway, SessionRegistry sessions, OffsetService offsets) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.offsets = offsets;
  }

  void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.LOCK_BATCH_MQ, request -> changeLocks(request, false));
    dispatcher.registerHandler(RequestCode.UNLOCK_BATCH_MQ, request -> changeLocks(request, true));
  }

  private CompletableFuture<RemotingResponse> changeLocks(
      RemotingRequest request, boolean release) {
    JsonNode body = request.parseBody();
    String group = ConsumerData.checkGroupName(body.path("consumerGroup").asString(""));
    ClientSession session = sessions.getSession(request);
    session.identifyClient(body.path("clientId").asString(""), request.getHeader().version());
    long holderId = session.getHolderId();
    int sequence = request.getHeader().opaque();
    // The next holder must find the offsets that this one has reported.
    CompletableFuture<?> commits =
        release ? offsets.flushCommits(group) : CompletableFuture.completedFuture(true);
    return commits
        .thenCompose(_ -> resolveQueues(body.path("mqSet")))
        .thenCompose(
            queues ->
                LeaderRequests.flatMapEach(
                    LeaderRequests.partitionList(queues, LockQueuesRequest.MAX_QUEUES),
                    part -> sendRequest(group, holderId, sequence, release, part)))
        .thenApply(
            changedQueues -> {
              if (release && !changedQueues.isEmpty()) {
                sessions.requestRebalance(group);
              }
              return release
                  ? RemotingResponse.EMPTY
                  : RemotingResponse.ofJson(Map.of("lockOKMQSet", changedQueues));
            });
  }

  /**
   * Omits queues that do not exist, so that a deleted topic does not end the client's other locks.
   */
  private CompletableFuture<List<LocalQueue>> resolveQueues(JsonNode queueSet) {
    Map<String, Set<Integer>> numbersByTopic = new HashMap<>();
    for (JsonNode queue : queueSet) {
      numbersByTopic
          .computeIfAbsent(queue.path("topic").asString(""), _ -> new HashSet<>())
          .add(queue.path("queueId").asInt(-1));
    }
    return LeaderRequests.flatMapEach(
        List.copyOf(numbersByTopic.entrySet()),
        topic ->
            gateway
                .loadMetadataWithTopic(topic.getKey())
                .thenApply(
                    metadata -> {
                      List<LocalQueue> queues =
                          metadata.findTopic(topic.getKey()) == null
                              ? List.of()
                              : gateway.listQueues(topic.getKey());
                      return topic.getValue().stream()
                          .filter(number -> number >= 0 && number < queues.size())
                          .map(queues::get)
                          .toList();
                    }));
  }

  private CompletableFuture<List<MessageQueue>> sendRequest(
      String group, long holderId, int sequence, boolean release, List<LocalQueue> queues) {
    long requiredMetadataVersion =
        queues.stream().mapToLong(queue -> queue.topic().layoutVersion()).max().orElseThrow();
    LockQueuesRequest request =
        new LockQueuesRequest(
            group,
            requiredMetadataVersion,
            holderId,
            sequence,
            release,
            queues.stream().map(LocalQueue::getQueueId).toList());
    return gateway
        .callLeader(new Call<>(FrameType.LOCK_QUEUES, request, LockQueuesResponse::decode))
        .thenApply(
            response -> {
              Set<Integer> queueIds = Set.copyOf(response.queueIds());
              return queues.stream()
                  .filter(queue -> queueIds.contains(queue.getQueueId()))
                  .map(LocalQueue::toMessageQueue)
                  .toList();
            });
  }
}
