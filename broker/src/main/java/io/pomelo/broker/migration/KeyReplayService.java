package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.progress.ChangeFence.FencedRequest;
import io.pomelo.broker.consumer.progress.SubscriptionEditor;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.ResetQueueRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import java.util.List;

/** Serves RESET_QUEUE, with which release 0.3 resets a successor and replays some of its keys. */
final class KeyReplayService {
  private static final int MAX_ACTIVE_SCANS = 16;

  private final Proposer proposer;
  private final GroupState state;
  private final GroupDirectory directory;
  private final SubscriptionEditor editor;
  private int activeScanCount;

  KeyReplayService(Proposer proposer, GroupState state, SubscriptionEditor editor) {
    this.proposer = proposer;
    this.state = state;
    this.editor = editor;
    directory = state.getDirectory();
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerLeaderHandler(
        FrameType.RESET_QUEUE,
        FencedRequest.createDecoder(ResetQueueRequest::decode),
        this::handleQueueReset);
    dispatcher.registerCommandHandler(CommandType.REPLACE_PROGRESS, this::applyReplacement);
  }

  private void handleQueueReset(Request request, FencedRequest<ResetQueueRequest> fenced) {
    ResetQueueRequest reset = fenced.body();
    state.checkFormatVersion(FrameType.RESET_QUEUE, FormatVersion.V3);
    TopicMetadata topic = state.getQueueTable().findTopic(reset.start().queueId());
    if (topic == null || topic.topicId() != reset.subscription().topicId()) {
      throw SubscriptionEditor.newForeignQueueException(reset.start().queueId());
    }
    editor.checkOffsetRange(Action.RESET, reset.start());
    if (activeScanCount == MAX_ACTIVE_SCANS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the leader has reached the limit of " + MAX_ACTIVE_SCANS + " concurrent queue resets");
    }
    Runnable fenceCheck =
        editor
            .getFence()
            .admitChange(fenced.token(), reset.subscription(), reset.start().queueId());
    activeScanCount++;
    new KeyReplayScan(
            state.getIndexStore(),
            reset.start(),
            reset.replayedKeys(),
            progress -> {
              activeScanCount--;
              if (reset.isDryRun()) {
                request.sendResponse(body -> Wire.writeVarLong(body, progress.getEndOffset()));
                return;
              }
              ProgressReplacement replacement =
                  new ProgressReplacement(
                      reset.subscription(),
                      reset.start(),
                      progress,
                      /* isReset= */ true,
                      reset.layoutVersion());
              request.runOrRefuse(
                  () -> {
                    fenceCheck.run();
                    proposer.proposeRequest(request, CommandType.REPLACE_PROGRESS, replacement);
                  });
            },
            failure -> {
              activeScanCount--;
              request.sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage()));
            })
        .startScan();
  }

  private boolean applyReplacement(Command command) {
    ProgressReplacement replacement = ProgressReplacement.decode(command.body());
    SubscriptionId id = replacement.subscription();
    QueueOffset start = replacement.start();
    if (!replacement.isReset()
        && state.getWatermark(id.consumerGroup(), start.queueId()) != start.offset()) {
      return true;
    }
    Subscription subscription;
    try {
      editor.checkLayout(id, replacement.layoutVersion());
      subscription = editor.getSubscription(id, /* createsSubscription= */ replacement.isReset());
      editor.checkOffset(subscription, Action.RESET, start);
    } catch (PomeloException refusal) {
      command.sendError(refusal.getErrorCode(), refusal.getMessage());
      return true;
    }
    int slot = directory.getSlot(start.queueId());
    QueueProgress progress = replacement.progress();
    state
        .getMigration()
        .onSkipping(subscription, Action.RESET, start, /* renewsAssignment= */ true, () -> false);
    subscription.setProgressWithinLimit(slot, progress);
    directory.incrementSubscriptionVersion(id.topicId());
    if (replacement.isReset()) {
      subscription.getSelfAssignment().markReset(start.queueId());
      state.getRegistry().recordReset(id);
    }
    state.renewAssignments(subscription, List.of(slot));
    command.sendResponse(Encodable.EMPTY);
    return true;
  }
}
