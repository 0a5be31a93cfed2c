package io.pomelo.client;

import static io.pomelo.client.FakeCluster.createMessage;
import static io.pomelo.client.FakeCluster.findKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.producer.ClockReading;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.SendAttempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ProducerFailureTest {
  private static final String KEY = findKey(0, 0);
  private static final String OTHER_KEY = findKey(0, 1);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final MemoryNode firstLeader = cluster.nodes.get(1);
  private final Producer producer = cluster.client.newProducer();

  @BeforeEach
  void openSession() {
    cluster.awaitResult(sendInOwnBatch(KEY, "opens the session"));
    group.records.clear();
  }

  @Test
  void retryAfterLostResponseAddsNoDuplicate() {
    cluster.scriptOnce(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          request.sendResponse(handler.get());
          firstLeader.resetConnections();
        });

    SendResult result = cluster.awaitResult(sendInOwnBatch(KEY, "first"));

    assertThat(group.listBodies()).containsExactly("first");
    assertThat(result.getMessageId()).endsWith("-" + group.records.get(0).position());
  }

  @Test
  void retryableErrorOfFirstPipelinedBatchKeepsOrder() {
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.OVERLOADED));
    firstLeader.pause();
    List<String> bodies = List.of("1", "2", "3", "4", "5", "6");
    List<CompletableFuture<SendResult>> sends =
        bodies.stream().map(body -> sendInOwnBatch(KEY, body)).toList();
    firstLeader.resume();

    sends.forEach(cluster::awaitResult);
    assertThat(group.listBodies()).isEqualTo(bodies);
  }

  @ParameterizedTest
  @CsvSource({"true,100", "true,1234", "true,8000", "false,250", "false,1234", "false,8000"})
  void resumesSoonAfterElection(boolean killed, int electionMs) {
    if (killed) {
      firstLeader.kill();
    } else {
      firstLeader.pause();
    }
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(electionMs);
    group.electLeader(2);

    assertThat(cluster.awaitCompletion(send)).isLessThanOrEqualTo(100);
    assertThat(group.listBodies()).containsExactly("first");
  }

  @Test
  void backsOffFromNodesThatAreDownAndResumesWithinASecond() {
    cluster.nodes.forEach(MemoryNode::kill);
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(4000);
    int initialCount = firstLeader.getAttemptCount();
    cluster.runtime.advanceMs(4000);

    // One connection for probes and one for metadata, each at most twice a second.
    assertThat(firstLeader.getAttemptCount() - initialCount).isBetween(4, 16);
    cluster.nodes.forEach(MemoryNode::resume);
    assertThat(cluster.awaitCompletion(send)).isLessThanOrEqualTo(1100);
    assertThat(group.listBodies()).containsExactly("first");
  }

  @Test
  void doesNotRetransmitABatchThatExpiredWhileTheProcessWasPaused() {
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.OVERLOADED));
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "expired");

    cluster.runtime.getClock().advanceMs(60_000);

    cluster.awaitRefusal(send, ErrorCode.OVERLOADED);
    assertThat(group.listBodies()).isEmpty();
  }

  @Test
  void reliesOnTheRemainingReplicaToReportAnElection() {
    firstLeader.kill();
    group.electLeader(FakeCluster.NO_LEADER);
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(4000);
    int initialCount = firstLeader.getAttemptCount();
    cluster.runtime.advanceMs(4000);

    assertThat(firstLeader.getAttemptCount() - initialCount).isLessThanOrEqualTo(3);
    firstLeader.resume();
    group.electLeader(1);
    assertThat(cluster.awaitCompletion(send)).isLessThanOrEqualTo(1100);
  }

  @Test
  void failedSendFailsItsSuccessorAfterTheApplicationHasCompletedItsFuture() {
    group.electLeader(FakeCluster.NO_LEADER);
    CompletableFuture<SendResult> first = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(8000);
    CompletableFuture<SendResult> second = sendInOwnBatch(KEY, "second");

    first.completeExceptionally(new TimeoutException());
    cluster.runtime.advanceMs(2500);
    group.electLeader(1);

    cluster.awaitRefusal(second, ErrorCode.PREDECESSOR_REJECTED);
    assertThat(group.listBodies()).isEmpty();
  }

  @Test
  void flushAndCloseWaitForASendWhoseFutureIsCancelled() {
    firstLeader.pause();
    sendInOwnBatch(KEY, "first").cancel(false);

    CompletableFuture<Void> flush = producer.flushAsync();
    CompletableFuture<Void> close = producer.closeAsync();
    cluster.runtime.advanceMs(500);
    assertThat(List.of(flush, close)).noneMatch(CompletableFuture::isDone);
    firstLeader.resume();

    cluster.awaitCompletion(CompletableFuture.allOf(flush, close));
    assertThat(group.listBodies()).containsExactly("first");
  }

  @Test
  void keylessSendsAvoidAGroupFromATimeoutUntilItAnswersAgain() {
    group.electLeader(FakeCluster.NO_LEADER);
    cluster.awaitRefusal(sendInOwnBatch(KEY, "times out"), ErrorCode.NOT_LEADER);

    sendKeylessMessages();
    assertThat(group.records).isEmpty();

    group.electLeader(1);
    sendKeylessMessages();
    assertThat(group.records).isNotEmpty();
  }

  @Test
  void keylessSendsTryAFullGroupAgainOnlyAfterAnInterval() {
    cluster.scripts.put(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.DISK_FULL));
    cluster.awaitRefusal(sendInOwnBatch(KEY, "refused"), ErrorCode.DISK_FULL);
    cluster.scripts.remove(FrameType.PRODUCE);

    sendKeylessMessages();
    assertThat(group.records).isEmpty();

    sendKeylessMessages();
    assertThat(group.records).isNotEmpty();
  }

  @Test
  void identifiedKeylessSendsAvoidAGroupThatOpensSessionsButRefusesBatches() {
    assertThirdSendAvoidsTheFullGroup(() -> producer);
  }

  /** An adapter closes a producer group's producer with its last connection, as at a timeout. */
  @Test
  void identifiedKeylessSendsAvoidAGroupThatFailedEarlierProducers() {
    assertThirdSendAvoidsTheFullGroup(cluster.client::newProducer);
  }

  @Test
  void newProducerTriesAFailedGroupAgainAfterAnInterval() {
    assertThirdSendAvoidsTheFullGroup(cluster.client::newProducer);
    cluster.runtime.advanceMs(13_000);

    assertThat(sendIdentifiedMessage(cluster.client.newProducer())).startsWith("send to group 0");
  }

  @Test
  void storedBatchEndsAnOutageForNewProducers() {
    assertThirdSendAvoidsTheFullGroup(cluster.client::newProducer);
    cluster.scripts.remove(FrameType.PRODUCE);
    cluster.awaitCompletion(sendInOwnBatch(KEY, "stored"));
    cluster.scripts.put(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.DISK_FULL));

    assertThat(sendIdentifiedMessage(cluster.client.newProducer())).startsWith("send to group 0");
  }

  /** Returns the message of the send's refusal. */
  private String sendIdentifiedMessage(Producer sender) {
    long deadlineNanos = cluster.runtime.getClock().getMonotonicNanos() + 2_500_000_000L;
    SendAttempt attempt = new SendAttempt(new UUID(1, 1), 0, null);
    CompletableFuture<SendResult> send =
        ((BatchingProducer) sender)
            .sendBefore(
                createMessage("", "keyless"),
                new SendDeadline(deadlineNanos, () -> false, attempt));
    return cluster.awaitRefusal(send, ErrorCode.DISK_FULL).getMessage();
  }

  private void assertThirdSendAvoidsTheFullGroup(Supplier<Producer> producers) {
    cluster.scripts.put(
        FrameType.READ_CLOCK,
        (request, body, apply) ->
            request.sendResponse(new ClockReading(new LeaderTime(1, 0), FormatVersion.CURRENT)));
    cluster.scripts.put(FrameType.PRODUCE_ATTEMPTS, FakeCluster.refuseWith(ErrorCode.DISK_FULL));
    List<String> failures = new ArrayList<>();

    for (int i = 0; i < 3; i++) {
      failures.add(sendIdentifiedMessage(producers.get()));
    }

    assertThat(failures)
        .as("groups of the sends")
        .map(failure -> failure.substring(0, "send to group 0".length()))
        .containsExactly("send to group 0", "send to group 0", "send to group 1");
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAUTHENTICATED", "PERMISSION_DENIED"})
  void deniedSessionFailsItsSendsAtOnce(ErrorCode errorCode) {
    cluster.scripts.put(FrameType.OPEN_SESSION, FakeCluster.refuseWith(errorCode));

    CompletableFuture<SendResult> send =
        cluster.client.newProducer().sendAsync(FakeCluster.createMessage(KEY, "first"));

    assertThat(cluster.awaitCompletion(send)).isLessThan(100);
    cluster.awaitRefusal(send, errorCode);
  }

  @Test
  void deniedTopicLookupFailsItsSendsAtOnce() {
    FakeCluster denying = new FakeCluster();
    denying.scripts.put(FrameType.GET_METADATA, FakeCluster.refuseWith(ErrorCode.UNAUTHENTICATED));

    CompletableFuture<SendResult> send =
        denying.client.newProducer().sendAsync(Message.builder("payments").build());

    assertThat(denying.awaitCompletion(send)).isLessThan(3000);
    denying.awaitRefusal(send, ErrorCode.UNAUTHENTICATED);
  }

  private void sendKeylessMessages() {
    for (int i = 0; i < 20; i++) {
      cluster.runtime.advanceMs(500);
      cluster.awaitResult(sendInOwnBatch("", "keyless"));
    }
  }

  @Test
  void doesNotRetransmitToSlowLeader() {
    firstLeader.pause();
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(2500);
    firstLeader.resume();

    cluster.awaitResult(send);
    assertThat(cluster.listRequests(FrameType.PRODUCE)).hasSize(2);
  }

  @Test
  void refusesWithoutMajorityAtEachSendsOwnTimeout() {
    firstLeader.kill();
    cluster.nodes.get(2).kill();
    cluster.runtime.runTasks();
    CompletableFuture<SendResult> first = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(4000);
    CompletableFuture<SendResult> second = sendInOwnBatch(OTHER_KEY, "second");

    assertThat(cluster.awaitCompletion(first)).isBetween(5950L, 6050L);
    assertThat(cluster.awaitCompletion(second)).isBetween(3950L, 4050L);
    assertThat(cluster.awaitRefusal(first, ErrorCode.NOT_LEADER))
        .hasMessageContainingAll("group 0", "10s", "majority is unreachable");
    cluster.awaitRefusal(second, ErrorCode.NOT_LEADER);
  }

  @Test
  void unansweredAttemptStaysUnknownThroughLaterRefusals() {
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.applyAndLoseLeadership());
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    group.electLeader(FakeCluster.NO_LEADER);

    cluster.awaitFailure(send, SendOutcomeUnknownException.class, ErrorCode.NOT_LEADER);

    group.electLeader(0);
    cluster.awaitResult(sendInOwnBatch(KEY, "second"));
    assertThat(group.listBodies()).containsExactly("first", "second");
  }

  @Test
  void fenceKeepsAbandonedBatchFromBeingStoredLater() {
    List<ByteBuf> delayedBatches = new ArrayList<>();
    cluster.scripts.put(
        FrameType.PRODUCE,
        (request, body, handler) -> delayedBatches.add(Unpooled.copiedBuffer(body)));
    cluster.awaitFailure(
        sendInOwnBatch(KEY, "abandoned"), SendOutcomeUnknownException.class, ErrorCode.TIMEOUT);
    cluster.scriptOnce(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          assertThatThrownBy(() -> group.applyRequest(FrameType.PRODUCE, delayedBatches.get(0)))
              .hasMessage("the epoch has ended");
          request.sendResponse(handler.get());
        });

    cluster.awaitResult(sendInOwnBatch(KEY, "second"));
    assertThat(group.listBodies()).containsExactly("second");
  }

  @Test
  void batchesAboveAQuotaAreSplitInOrder() {
    BatchLimit limit = new BatchLimit(20, Integer.MAX_VALUE);
    cluster.scripts.put(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          if (limit.isExceededBy(ProduceBatch.getRecordCount(body), 0)) {
            request.sendError(ErrorCode.OVERLOADED, limit.formatMessage());
          } else {
            request.sendResponse(handler.get());
          }
        });
    List<String> bodies = new ArrayList<>();
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    firstLeader.pause();
    for (int batchSize : List.of(5, 100, 1, 70)) {
      for (int index = 0; index < batchSize; index++) {
        bodies.add("message-" + bodies.size());
        sends.add(producer.sendAsync(createMessage(KEY, "message-" + sends.size())));
      }
      cluster.runtime.advanceMs(10);
    }
    firstLeader.resume();

    for (int index = 0; index < sends.size(); index++) {
      assertThat(cluster.awaitResult(sends.get(index)).getMessageId())
          .endsWith("-" + group.records.get(index).position());
    }
    assertThat(group.listBodies()).isEqualTo(bodies);
  }

  @Test
  void timeoutFailsLaterSendsOfThatKeyOnly() {
    cluster.scripts.put(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.DISK_FULL));
    CompletableFuture<SendResult> first = sendInOwnBatch(KEY, "first");
    cluster.runtime.advanceMs(5000);
    CompletableFuture<SendResult> before = sendInOwnBatch(OTHER_KEY, "before");
    CompletableFuture<SendResult> successor = sendInOwnBatch(KEY, "successor");
    CompletableFuture<SendResult> after = sendInOwnBatch(OTHER_KEY, "after");

    cluster.awaitRefusal(first, ErrorCode.DISK_FULL);
    cluster.scripts.clear();

    assertThat(cluster.awaitRefusal(successor, ErrorCode.PREDECESSOR_REJECTED))
        .hasMessageContaining("scripted DISK_FULL");
    cluster.awaitResult(before);
    assertThat(cluster.awaitResult(after).getMessageId())
        .endsWith("-" + group.records.get(1).position());
    assertThat(group.listBodies()).containsExactly("before", "after");
  }

  @Test
  void rejectionFailsTransmittedAndBufferedSuccessorsInCallOrder() {
    group.rejectionFilter = stored -> stored.body().equals("0");
    firstLeader.pause();
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      Message retry = createMessage(KEY, "retry " + i);
      sends.add(
          sendInOwnBatch(KEY, Integer.toString(i))
              .exceptionallyCompose(failure -> producer.sendAsync(retry)));
    }
    sends.add(sendInOwnBatch(OTHER_KEY, "other"));
    firstLeader.resume();

    sends.forEach(cluster::awaitResult);
    assertThat(group.listBodies())
        .containsExactly("other", "retry 0", "retry 1", "retry 2", "retry 3", "retry 4", "retry 5");
  }

  @Test
  void refusesKeyWhoseFailureIsNotYetVisible() {
    group.rejectionFilter = stored -> stored.body().equals("rejected");
    CompletableFuture<SendResult> racingSend =
        producer
            .sendAsync(createMessage(OTHER_KEY, "rejected"))
            .exceptionallyCompose(failure -> producer.sendAsync(createMessage(KEY, "racing")));
    CompletableFuture<SendResult> predecessor = producer.sendAsync(createMessage(KEY, "rejected"));

    cluster.awaitRefusal(predecessor, ErrorCode.KEY_BACKLOG_FULL);
    cluster.awaitRefusal(racingSend, ErrorCode.PREDECESSOR_REJECTED);
  }

  @Test
  void opensNewSessionAfterExpiry() {
    group.expireSessions();
    firstLeader.pause();
    List<CompletableFuture<SendResult>> sends =
        List.of(sendInOwnBatch(KEY, "first"), sendInOwnBatch(KEY, "second"));
    firstLeader.resume();

    sends.forEach(cluster::awaitResult);
    assertThat(group.listBodies()).containsExactly("first", "second");
  }

  @Test
  void doesNotRepeatPossiblyStoredBatchInNewSession() {
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.applyAndLoseLeadership());
    CompletableFuture<SendResult> send = sendInOwnBatch(KEY, "first");
    group.expireSessions();

    cluster.awaitFailure(send, SendOutcomeUnknownException.class, ErrorCode.SESSION_EXPIRED);
    cluster.awaitResult(sendInOwnBatch(KEY, "second"));
    assertThat(group.listBodies()).containsExactly("first", "second");
  }

  @Test
  void reportsPermanentErrorWithoutRetrying() {
    cluster.scriptOnce(FrameType.PRODUCE, FakeCluster.refuseWith(ErrorCode.LIMIT_EXCEEDED));

    cluster.awaitRefusal(sendInOwnBatch(KEY, "first"), ErrorCode.LIMIT_EXCEEDED);
    cluster.awaitResult(sendInOwnBatch(KEY, "second"));
    assertThat(group.listBodies()).containsExactly("second");
  }

  @Test
  void sendsNothingToAnotherClusterAtTheSameAddresses() {
    cluster.reportedClusterId = new UUID(7, 7);
    cluster.nodes.forEach(MemoryNode::resetConnections);
    cluster.runtime.runTasks();

    cluster.awaitRefusal(sendInOwnBatch(KEY, "first"), ErrorCode.NOT_LEADER);
    assertThat(group.records).isEmpty();
  }

  @Test
  void recoversFromLongOutageUnderContinuousTrafficAndSlowResponses() {
    FakeCluster.Script slowResponse =
        (request, body, handler) -> {
          Encodable response = handler.get();
          cluster.runtime.schedule(Duration.ofMillis(150), () -> request.sendResponse(response));
        };
    cluster.scripts.putAll(
        Map.of(FrameType.PRODUCE, slowResponse, FrameType.OPEN_SESSION, slowResponse));
    group.electLeader(FakeCluster.NO_LEADER);
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      if (i == 200) {
        group.electLeader(2);
      }
      sends.add(sendInOwnBatch(findKey(0, i), "body"));
      cluster.runtime.advanceMs(60);
    }

    assertThat(sends.subList(200, 550)).allSatisfy(send -> assertThat(send).isCompleted());
  }

  /** Lets the event loop take the send at once, unless the window is full. */
  private CompletableFuture<SendResult> sendInOwnBatch(String key, String body) {
    CompletableFuture<SendResult> send = producer.sendAsync(createMessage(key, body));
    cluster.runtime.runTasks();
    return send;
  }
}
