package io.pomelo.server.layout;

import io.pomelo.client.Credentials;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.security.ClusterKeys;
import io.pomelo.server.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Secures the nodes of a cluster directory, and finds the identity with which to reach them. */
public final class ClusterSecurity {
  /** A node's security-directory, relative to its configuration file. */
  public static final String NODE_SUBDIRECTORY = "security";

  private final ClusterDirectory directory;
  private final ClusterKeys keys;

  public ClusterSecurity(ClusterDirectory directory) {
    this.directory = directory;
    this.keys = new ClusterKeys(directory.getFirstRegion().path());
  }

  public Path getAdminFile() {
    return keys.getAdminFile();
  }

  public Path getSecurityDirectory(int nodeId) {
    return directory.getNodeDirectory(nodeId).resolve(NODE_SUBDIRECTORY);
  }

  /** Throws if either region already trusts an authority, and that has no key here. */
  public void checkAuthorityUsable() throws IOException {
    if (!keys.hasAuthority() && (keys.hasTrustedCertificate() || hasNodeKeyInEitherRegion())) {
      throw new ConfigurationException(
          "the cluster has certificates, but "
              + keys.getAuthorityDirectory()
              + " has no key; put ca.key back, or run this where the cluster was initialized");
    }
  }

  private boolean hasNodeKeyInEitherRegion() throws IOException {
    ClusterDirectory first = directory.getFirstRegion();
    for (ClusterDirectory region : List.of(first, first.getSecondRegion())) {
      if (region.hasCluster() && findNodeWithKey(region.readConfigs()).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Creates or renews whatever the nodes need, and returns the ids of those whose files changed.
   */
  public List<Integer> secureNodes(boolean rotateAdminSecret) throws IOException {
    checkAuthorityUsable();
    List<NodeConfig> configs = directory.readConfigs();
    List<NodeConfig> members =
        configs.stream().filter(config -> !directory.isRemoved(config.nodeId())).toList();
    // A host that is refused must not leave the cluster partly secured.
    members.forEach(config -> ClusterKeys.toCertificateName(config.clientAddress().host()));
    keys.createKeys(rotateAdminSecret);
    if (directory.getSecondRegion().hasCluster()) {
      new ClusterSecurity(directory.getSecondRegion()).secureNodes(/* rotateAdminSecret= */ false);
    }
    return updateNodes(members);
  }

  /**
   * Issues the certificates of added nodes, unless the cluster has none or uses another authority.
   */
  void secureAddedNodes(List<NodeConfig> configs) throws IOException {
    if (keys.hasAuthority()) {
      updateNodes(configs);
    }
  }

  /** Returns null if the directory has no admin file. */
  public @Nullable Credentials findAdminCredentials() throws IOException {
    return Files.exists(getAdminFile()) ? Credentials.readFile(getAdminFile()) : null;
  }

  /** On a host that has the keys of its own nodes only, one of those replaces the admin file. */
  public NodeConnector createConnector(List<NodeConfig> configs) throws IOException {
    Credentials admin = findAdminCredentials();
    Optional<Path> nodeFiles = admin == null ? findNodeWithKey(configs) : Optional.empty();
    return nodeFiles.isPresent()
        ? NodeConnector.forNode(nodeFiles.get())
        : NodeConnector.forCredentials(admin);
  }

  private List<Integer> updateNodes(List<NodeConfig> configs) throws IOException {
    List<Integer> changedNodeIds = new ArrayList<>();
    for (NodeConfig config : configs) {
      int nodeId = config.nodeId();
      boolean isChanged =
          keys.updateNodeFiles(getSecurityDirectory(nodeId), nodeId, config.clientAddress().host());
      if (config.security().directory() == null) {
        Path configFile = directory.getConfigFile(nodeId);
        Settings.readFile(configFile)
            .set(Setting.SECURITY_DIRECTORY, NODE_SUBDIRECTORY)
            .set(Setting.INSECURE, false)
            .writeFile(configFile);
        isChanged = true;
      }
      if (isChanged) {
        changedNodeIds.add(nodeId);
      }
    }
    directory.updateProxyFile();
    return changedNodeIds;
  }

  private static Optional<Path> findNodeWithKey(List<NodeConfig> configs) {
    return configs.stream()
        .flatMap(config -> Optional.ofNullable(config.security().directory()).stream())
        .filter(SecurityFiles::hasNodeKey)
        .findFirst();
  }
}
