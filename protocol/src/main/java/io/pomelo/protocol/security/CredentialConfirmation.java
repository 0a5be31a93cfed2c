package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to CONFIRM_CREDENTIALS, whose request is a metadata version.
 *
 * @param isEnforced whether the node enforces the credentials of that version or a later one
 * @param laggingAddresses the removed nodes that follow this node, and lack that version
 * @param remoteAddresses the nodes of the other region
 */
public record CredentialConfirmation(
    boolean isEnforced, List<String> laggingAddresses, List<String> remoteAddresses)
    implements Encodable {
  public static CredentialConfirmation decode(ByteBuf source) {
    return new CredentialConfirmation(
        source.readBoolean(),
        Wire.readList(source, Wire::readString),
        Wire.readList(source, Wire::readString));
  }

  public boolean isComplete() {
    return isEnforced && laggingAddresses.isEmpty();
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(isEnforced), laggingAddresses, Wire::writeString);
    Wire.writeList(target, remoteAddresses, Wire::writeString);
  }
}
