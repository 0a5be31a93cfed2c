package io.pomelo.cli.cluster;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.security.ClusterKeys;
import io.pomelo.server.security.RotationStep;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "secure",
    description = {
      "Write the certificates that a cluster directory's nodes need, in both regions.",
      "It secures an unsecured cluster, follows a changed advertised-host, and renews certificates that expire within 90 days. Repeating the command is safe."
    })
final class ClusterSecureCommand implements Callable<Integer> {
  record NodeRow(int nodeId, String securityDirectory) {}

  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A directory written by 'cluster start' or 'cluster init'.")
  private Path directory = Path.of("");

  @Option(
      names = "--rotate-admin",
      description = "Also replace the secret of the admin credential.")
  private boolean rotateAdminSecret;

  @Option(
      names = "--rotate-authority",
      paramLabel = "add|switch|retire",
      description =
          "Take one of the three steps that replace the authority; distribute the files after each.")
  private @Nullable RotationStep rotationStep;

  @Option(
      names = "--update-credentials",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Also write the trusted authorities into these credentials files.")
  private List<Path> credentialsFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ClusterSecurity security = new ClusterSecurity(new ClusterDirectory(directory));
    if (rotateAdminSecret) {
      force.requireConfirmation(
          "Replace the secret in "
              + security.getAdminFile()
              + "? It works once the nodes have their new files.");
    }
    ClusterKeys keys = new ClusterKeys(new ClusterDirectory(directory).getFirstRegion().path());
    if (rotationStep != null) {
      if (rotationStep != RotationStep.ADD) {
        force.requireConfirmation(
            "Do all nodes and applications have the files of the previous step? Others will fail to connect.");
      }
      keys.rotateAuthority(rotationStep);
    }
    List<ClusterSecurity.ChangedNode> nodes = security.secureNodes(rotateAdminSecret);
    for (Path file : credentialsFiles) {
      keys.updateCredentialsFile(file);
    }
    output.printRows(
        "changed_nodes",
        nodes.stream()
            .map(node -> new NodeRow(node.nodeId(), node.securityDirectory().toString()))
            .toList());
    output
        .getErr()
        .println(
            nodes.isEmpty()
                ? "All files are up to date."
                : "Copy these nodes' files to their hosts. A secured node loads them by itself; an unsecured one needs a restart.");
    List<HostPort> removedNodes = security.listRemovedNodes();
    if (rotateAdminSecret && !removedNodes.isEmpty()) {
      output
          .getErr()
          .println(
              "The removed nodes "
                  + removedNodes
                  + " keep the previous secret; stop any that still runs.");
    }
    return ExitCode.OK;
  }
}
