package io.pomelo.broker.consumer.progress;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.ProgressStepRequest;
import io.pomelo.protocol.operation.StepId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies each step of a controller's operation at most once. Refusals are logged too, so that an
 * attempt which arrives after the controller has continued takes no effect.
 */
public final class ProgressStepService {
  private static final String SECTION_NAME = "operation-steps";

  private record EndedStep(StepId id, Outcome outcome) {}

  private final BrokerContext context;
  private final GroupState state;
  private final SubscriptionEditor editor;
  private final SortedMap<Integer, EndedStep> lastStepsBySlot = new TreeMap<>();

  public ProgressStepService(
      BrokerContext context, Checkpoint checkpoint, GroupState state, SubscriptionEditor editor) {
    this.context = context;
    this.state = state;
    this.editor = editor;
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    while (section != null && section.isReadable()) {
      EndedStep step = new EndedStep(StepId.decode(section), Outcome.decode(section));
      lastStepsBySlot.put(step.id().slot(), step);
    }
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.RUN_PROGRESS_STEP, ProgressStepRequest::decode, this::handleStep);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.CHECK_PROGRESS_CHANGE, ChangeProgressRequest::decode, this::handleCheck);
    context.dispatcher().registerCommandHandler(CommandType.RUN_PROGRESS_STEP, this::applyStep);
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!lastStepsBySlot.isEmpty()) {
      context.addSection(
          builder,
          SECTION_NAME,
          target -> {
            for (EndedStep step : lastStepsBySlot.values()) {
              step.id().encode(target);
              step.outcome().encode(target);
            }
          });
    }
  }

  /** Answers as a step with {@code change} would now end, and changes nothing. */
  private void handleCheck(Request request, ChangeProgressRequest change) {
    if (!change.createsSubscription()) {
      var _ = editor.getSubscription(change.subscription(), /* createsSubscription= */ false);
    }
    editor.checkChange(
        change,
        _ -> request.sendResponse(Encodable.EMPTY),
        refusal -> request.sendError(refusal.getErrorCode(), refusal.getMessage()));
  }

  private void handleStep(Request request, ProgressStepRequest step) {
    state.checkFormatVersion(FrameType.RUN_PROGRESS_STEP, FormatVersion.V4);
    TopicLookup.checkVersion(state.getQueueTable(), step.stepId().operationId());
    Outcome known = findOutcome(step.stepId());
    if (known != null) {
      request.sendResponse(known);
      return;
    }
    editor.fenceEarlierRequests(step.change());
    Consumer<PomeloException> refusalHandler =
        refusal -> {
          if (isTransient(refusal)) {
            request.sendError(refusal.getErrorCode(), refusal.getMessage());
          } else {
            proposeStep(request, step, Outcome.fromFailure(refusal), List.of());
          }
        };
    editor.runWhenSubscribed(
        request,
        step.change(),
        () ->
            editor.checkChange(
                step.change(),
                visiblePositions -> proposeStep(request, step, Outcome.SUCCESS, visiblePositions),
                refusalHandler),
        refusalHandler);
  }

  private void proposeStep(
      Request request, ProgressStepRequest step, Outcome verdict, List<Long> visiblePositions) {
    boolean renewsAssignments = editor.needsNewAssignments(step.change());
    request.runOrRefuse(
        () ->
            context
                .proposer()
                .proposeRequest(
                    request,
                    CommandType.RUN_PROGRESS_STEP,
                    body -> {
                      verdict.encode(body);
                      Wire.writeList(
                          body.writeBoolean(renewsAssignments),
                          visiblePositions,
                          ByteBuf::writeLong);
                      step.encode(body);
                    }));
  }

  private boolean applyStep(Command command) {
    Outcome verdict = Outcome.decode(command.body());
    boolean renewsAssignments = command.body().readBoolean();
    List<Long> visiblePositions = Wire.readList(command.body(), ByteBuf::readLong);
    ProgressStepRequest step = ProgressStepRequest.decode(command.body());
    Outcome outcome = findOutcome(step.stepId());
    if (outcome == null) {
      outcome = verdict;
      try {
        if (verdict.isSuccess()) {
          editor.changeProgress(
              step.change(), renewsAssignments, visiblePositions, command.position());
        }
      } catch (PomeloException refusal) {
        if (isTransient(refusal)) {
          command.sendError(refusal.getErrorCode(), refusal.getMessage());
          return true;
        }
        outcome = Outcome.fromFailure(refusal);
      }
      lastStepsBySlot.put(step.stepId().slot(), new EndedStep(step.stepId(), outcome));
    }
    command.sendResponse(outcome);
    return true;
  }

  /** Returns null for a step that has yet to run. */
  private @Nullable Outcome findOutcome(StepId id) {
    EndedStep last = lastStepsBySlot.get(id.slot());
    if (last == null || id.isAfter(last.id())) {
      return null;
    }
    return id.equals(last.id())
        ? last.outcome()
        : new Outcome(ErrorCode.STALE_EPOCH, "step " + last.id() + " has followed " + id);
  }

  private static boolean isTransient(PomeloException refusal) {
    return refusal.getErrorCode() == ErrorCode.METADATA_STALE
        || refusal.getErrorCode() == ErrorCode.OVERLOADED;
  }
}
