package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.progress.SubscriptionEditor;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.List;

/** Applies REPLACE_PROGRESS, which {@link StartAligner} and the resets of release 0.3 propose. */
final class ProgressReplacer {
  private final GroupState state;
  private final GroupDirectory directory;
  private final SubscriptionEditor editor;

  ProgressReplacer(GroupState state, SubscriptionEditor editor) {
    this.state = state;
    this.editor = editor;
    directory = state.getDirectory();
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerCommandHandler(CommandType.REPLACE_PROGRESS, this::applyReplacement);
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
