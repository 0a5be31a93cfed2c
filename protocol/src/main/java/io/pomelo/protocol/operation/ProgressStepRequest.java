package io.pomelo.protocol.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.inspection.ChangeProgressRequest;

/**
 * RUN_PROGRESS_STEP: the controller's request to apply {@code change} at most once. The response is
 * an {@link Outcome}, which is final also if it is a refusal. An error response is not final.
 */
public record ProgressStepRequest(StepId stepId, ChangeProgressRequest change)
    implements Encodable {
  public static ProgressStepRequest decode(ByteBuf source) {
    return new ProgressStepRequest(
        StepId.decode(source), ChangeProgressRequest.decodeNested(source));
  }

  @Override
  public void encode(ByteBuf target) {
    stepId.encode(target);
    change.encodeNested(target);
  }
}
