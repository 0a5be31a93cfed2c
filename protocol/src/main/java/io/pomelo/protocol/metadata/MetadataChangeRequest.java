package io.pomelo.protocol.metadata;

import io.pomelo.protocol.Encodable;
import java.util.UUID;

/** A request to the controller leader whose response is a {@link MetadataChangeResponse}. */
public sealed interface MetadataChangeRequest extends Encodable
    permits CreateTopicRequest,
        AlterTopicRequest,
        DeleteTopicRequest,
        RaiseQueueCountRequest,
        UpdateNodeRequest,
        ChangeCredentialRequest,
        AddGroupRequest,
        AddSpareRequest,
        RemoveSpareRequest,
        ChangeSettingsRequest,
        RebalanceRequest,
        OperationRequest,
        AbandonGroupsRequest,
        SetGroupStatusRequest {
  /**
   * Returns an id from {@link OperationIds} that every retry of one operation repeats. The
   * controller answers a retry of a successful operation with the original response, and changes
   * nothing.
   */
  UUID operationId();
}
