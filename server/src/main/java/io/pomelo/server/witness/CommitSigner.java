package io.pomelo.server.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.SignedCommit;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.UUID;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs commits with a secret of the cluster's nodes. An invented commit, or one of another cluster
 * at the same address, would force an election that needs every node of the group.
 */
record CommitSigner(UUID clusterId, Supplier<String> secret) {
  private static final String ALGORITHM = "HmacSHA256";

  SignedCommit signCommit(int groupId, ObservedCommit commit) {
    CommitPoint point = commit.point();
    byte[] message =
        ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES)
            .putInt(groupId)
            .putLong(point.term())
            .putLong(point.endPosition())
            .putLong(commit.recordId())
            .array();
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec((clusterId + secret.get()).getBytes(UTF_8), ALGORITHM));
      return new SignedCommit(
          groupId, point, ByteBuffer.wrap(mac.doFinal(message)).getLong(), commit.recordId());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  /** Returns the content of {@code commit}, or NONE if its signature is wrong. */
  ObservedCommit verifyCommit(SignedCommit commit) {
    ObservedCommit content = new ObservedCommit(commit.point(), commit.recordId());
    return commit.equals(signCommit(commit.groupId(), content)) ? content : ObservedCommit.NONE;
  }
}
