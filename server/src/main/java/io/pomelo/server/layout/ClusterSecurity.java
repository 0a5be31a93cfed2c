package io.pomelo.server.layout;

import io.pomelo.client.Credentials;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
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

  /** Node ids are unique only within a region. */
  public record ChangedNode(int nodeId, Path securityDirectory) {}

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

  /**
   * Throws unless new nodes can get the authority and the admin secret that the others have. A
   * directory without the authority's files is unsecured, or its operator issues the certificates.
   */
  public void checkCanSecureNewNodes() throws IOException {
    if (!keys.hasAuthority() && keys.hasAuthorityCertificate()) {
      throw new ConfigurationException(
          keys.getAuthorityDirectory()
              + " has no key for the new nodes' certificates; put ca.key back, or delete that directory if you use your own authority");
    }
    if (keys.hasAuthority() && Files.notExists(getAdminFile()) && hasNodeKeyInEitherRegion()) {
      throw new ConfigurationException(
          getAdminFile()
              + " is missing, and new nodes need its secret; put it back, or run 'pomelo cluster secure --rotate-admin'");
    }
  }

  private boolean hasNodeKeyInEitherRegion() throws IOException {
    for (ClusterDirectory region : directory.listRegions()) {
      if (region.hasCluster() && findNodeWithKey(region.readConfigs()).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Creates or renews whatever the nodes of both regions need, and returns those that changed. */
  public List<ChangedNode> secureNodes(boolean rotateAdminSecret) throws IOException {
    return secureRegions(directory.listRegions(), rotateAdminSecret);
  }

  /** Like {@link #secureNodes}, for a new region. The other's files stay as its hosts have them. */
  public void secureNewRegion() throws IOException {
    secureRegions(List.of(directory), /* rotateAdminSecret= */ false);
  }

  private List<ChangedNode> secureRegions(List<ClusterDirectory> regions, boolean rotateAdminSecret)
      throws IOException {
    checkAuthorityUsable();
    // A host that is refused must not leave the cluster partly secured.
    for (ClusterDirectory region : regions) {
      region.listRegionAddresses().forEach(node -> ClusterKeys.toCertificateName(node.host()));
    }
    keys.createKeys(rotateAdminSecret);
    List<ChangedNode> changedNodes = new ArrayList<>();
    for (ClusterDirectory region : regions) {
      changedNodes.addAll(new ClusterSecurity(region).updateNodes(region.readCurrentConfigs()));
    }
    return changedNodes;
  }

  /** Returns the client addresses of the nodes whose files {@link #secureNodes} does not change. */
  public List<HostPort> listRemovedNodes() throws IOException {
    List<HostPort> addresses = new ArrayList<>();
    for (ClusterDirectory region : directory.listRegions()) {
      region.readConfigs().stream()
          .filter(config -> region.isRemoved(config.nodeId()))
          .forEach(config -> addresses.add(config.clientAddress()));
    }
    return addresses;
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

  private List<ChangedNode> updateNodes(List<NodeConfig> configs) throws IOException {
    List<ChangedNode> changedNodes = new ArrayList<>();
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
        changedNodes.add(new ChangedNode(nodeId, getSecurityDirectory(nodeId)));
      }
    }
    directory.updateProxyFile();
    return changedNodes;
  }

  private static Optional<Path> findNodeWithKey(List<NodeConfig> configs) {
    return configs.stream()
        .flatMap(config -> Optional.ofNullable(config.security().directory()).stream())
        .filter(SecurityFiles::hasNodeKey)
        .findFirst();
  }
}
