package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Resets the queues in hash order. A step has the adjacent ones that share a broker group. */
final class ResetRunner {
  /**
   * The hashes below {@code startHash} are reset, and {@code step} resets those below {@code
   * endHash}.
   */
  private record Progress(long startHash, long endHash, ProgressStep step) implements Encodable {
    static Progress decode(ByteBuf source) {
      return new Progress(
          Wire.readVarLong(source), Wire.readVarLong(source), ProgressStep.decode(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target, startHash);
      Wire.writeVarLong(target, endHash);
      step.encode(target);
    }
  }

  private final OperationRun run;
  private final ResetSubscriptionRequest request;

  ResetRunner(OperationRun run, ResetSubscriptionRequest request) {
    this.run = run;
    this.request = request;
  }

  void resume() {
    Progress progress = run.readProgress(Progress::decode);
    if (progress == null) {
      planStep(0);
      return;
    }
    run.runStep(
        progress.step(),
        outcome -> {
          if (outcome.isSuccess()) {
            planStep(progress.endHash());
          } else if (ProgressStep.isLayoutOutdated(outcome)) {
            run.awaitLayoutChange(
                request.topicName(),
                progress.step().change().layoutVersion(),
                () -> planStep(progress.startHash()));
          } else {
            run.fail(run.getOperation().completedCount(), outcome);
          }
        });
  }

  private void planStep(long startHash) {
    List<ResetSubscriptionRequest.Target> targets = request.targets();
    int completedCount = skipTargets(0, startHash);
    if (completedCount == targets.size()) {
      run.succeed("");
      return;
    }
    TopicMetadata topic = run.getMetadata().findTopic(request.topicName());
    if (topic == null || topic.topicId() != request.topicId()) {
      run.fail(
          completedCount,
          new Outcome(
              ErrorCode.TOPIC_NOT_FOUND, "topic '" + request.topicName() + "' was deleted"));
      return;
    }
    SubscriptionTable subscriptions = run.getMetadata().getSubscriptions();
    SubscriptionMetadata subscription =
        subscriptions.findSubscription(request.consumerGroup(), topic.topicId());
    long operationId = run.getOperation().getId();
    boolean predatesOperation =
        subscription != null && subscription.createdVersion() <= operationId;
    if (!predatesOperation
        && subscriptions.getTopic(topic.topicId()).deletedVersion() > operationId) {
      run.fail(
          completedCount,
          new Outcome(
              ErrorCode.SUBSCRIPTION_NOT_FOUND, "the subscription was deleted during the reset"));
      return;
    }
    List<ChangeProgressRequest.QueueOffset> offsets = new ArrayList<>();
    int groupId = 0;
    long endHash = startHash;
    for (int index = completedCount;
        index < targets.size() && offsets.size() < ChangeProgressRequest.MAX_OFFSETS;
        index = skipTargets(index, endHash)) {
      ResetSubscriptionRequest.Target target = targets.get(index);
      QueueMetadata queue =
          ProgressStep.findQueue(topic, Math.max(endHash, target.hashRange().start()));
      if (!offsets.isEmpty() && queue.groupId() != groupId) {
        break;
      }
      groupId = queue.groupId();
      endHash = queue.hashRange().end();
      offsets.add(new ChangeProgressRequest.QueueOffset(queue.queueId(), target.offset()));
    }
    ChangeProgressRequest change =
        new ChangeProgressRequest(
                new SubscriptionId(request.consumerGroup(), topic.topicId()),
                /* createsSubscription= */ !predatesOperation || !subscriptions.isImported(topic),
                ChangeProgressRequest.Action.RESET,
                offsets)
            .withLayoutVersion(topic.layoutVersion());
    run.saveProgress(
        completedCount, new Progress(startHash, endHash, new ProgressStep(groupId, change)));
  }

  /** Returns the index of the first target from {@code firstIndex} on that reaches {@code hash}. */
  private int skipTargets(int firstIndex, long hash) {
    int index = firstIndex;
    while (index < request.targets().size()
        && request.targets().get(index).hashRange().end() <= hash) {
      index++;
    }
    return index;
  }
}
