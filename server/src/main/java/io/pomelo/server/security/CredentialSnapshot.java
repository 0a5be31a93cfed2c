package io.pomelo.server.security;

import io.pomelo.protocol.security.CredentialTable;

/**
 * The credentials as of {@code metadataVersion}. That orders two snapshots even across a failover
 * or a restore, which can lower the table's own version.
 */
public record CredentialSnapshot(long metadataVersion, CredentialTable table) {
  public static final CredentialSnapshot NONE = new CredentialSnapshot(0, CredentialTable.EMPTY);
}
