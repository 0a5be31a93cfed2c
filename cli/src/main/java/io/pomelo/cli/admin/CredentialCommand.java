package io.pomelo.cli.admin;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.CredentialAdmin;
import io.pomelo.client.CredentialAdmin.ChangeResult;
import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.server.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo credential}: one method per subcommand. A secret is written only to a file. */
@Command(name = "credential", description = "Manage the credentials of a secured cluster.")
public final class CredentialCommand {
  /** The credential to change, and the options of every change. */
  static final class Target {
    @Parameters(paramLabel = "NAME", description = "The credential.")
    private String name = "";

    @Mixin private final ClientOptions client = new ClientOptions();
    @Mixin private final OutputOption output = new OutputOption();

    void applyChange(String status, Function<CredentialAdmin, ChangeResult> change) {
      try (PomeloClient connection = client.openClient()) {
        ChangeResult result = change.apply(connection.newAdminClient().getCredentials());
        List<Integer> nodeIds = result.unconfirmedNodeIds();
        output.printObject(new ChangeRow(name, status));
        if (!nodeIds.isEmpty()) {
          output
              .getErr()
              .println(
                  "warning: nodes "
                      + nodeIds
                      + " have not confirmed the change; they enforce it once they catch up");
        }
        if (!result.unconfirmedAddresses().isEmpty()) {
          output
              .getErr()
              .println(
                  "warning: the standby, fenced or removed nodes at "
                      + result.unconfirmedAddresses()
                      + " have not confirmed the change; a failover to a standby that lacks it undoes it until 'pomelo cluster standby rejoin'");
        }
      }
    }
  }

  /** Generates a secret, and stores it in the file of {@code --file}. */
  static final class SecretFile {
    @Option(
        names = "--file",
        paramLabel = "FILE",
        description = "The credentials file to create (default: NAME.credentials).")
    private @Nullable Path file;

    /** The secret is durable before the cluster gets it, so no failure can lose a valid one. */
    void applyNewSecret(
        Target target, String status, BiFunction<CredentialAdmin, Secret, ChangeResult> change)
        throws IOException {
      Limits.checkName("credential", target.name);
      Path path = Objects.requireNonNullElse(file, Path.of(target.name + ".credentials"));
      if (Files.exists(path)) {
        throw new CommandFailedException(path + " already exists; pass another --file");
      }
      Credentials own = target.client.findCredentials();
      if (own == null) {
        throw new CommandFailedException(
            "this command needs a secured cluster, and an administrator's --credentials");
      }
      Secret secret = Secret.generateRandom();
      PrivateFiles.replaceFile(path, own.withIdentity(target.name, secret).formatText());
      try {
        target.applyChange(status, admin -> change.apply(admin, secret));
      } catch (PomeloException e) {
        if (e instanceof RequestException failure
            && (failure.isOutcomeUnknown() || failure.isRetryable())) {
          target
              .output
              .getErr()
              .println("Kept " + path + ", because the change may have taken effect.");
        } else {
          Files.delete(path);
        }
        throw e;
      }
      target
          .output
          .getErr()
          .println("Wrote " + path + ", the only copy of the secret outside the cluster.");
    }
  }

  record ChangeRow(String name, String status) {}

  record CredentialRow(
      String name,
      Object permissions,
      long messageRate,
      long byteRate,
      long requestRate,
      long connections,
      boolean hasPreviousSecret) {
    CredentialRow(CredentialDescription credential, Object permissions) {
      this(
          credential.name(),
          permissions,
          credential.quotas().messagesPerSecond(),
          credential.quotas().bytesPerSecond(),
          credential.quotas().requestsPerSecond(),
          credential.quotas().connectionCount(),
          credential.hasPreviousSecret());
    }
  }

  @Command(
      name = "create",
      description = "Create a credential, and write the file that its clients need.")
  void createCredential(
      @Mixin Target target,
      @Mixin SecretFile file,
      @ArgGroup(exclusive = false, heading = PermissionOptions.HEADING)
          @Nullable PermissionOptions permissionOptions,
      @ArgGroup(exclusive = false, heading = QuotaOptions.HEADING)
          @Nullable QuotaOptions quotaOptions)
      throws IOException {
    List<Permission> permissions =
        permissionOptions == null ? List.of() : permissionOptions.listPermissions();
    Quotas quotas = quotaOptions == null ? Quotas.NONE : quotaOptions.toChange();
    file.applyNewSecret(
        target,
        "created",
        (admin, secret) -> admin.createCredential(target.name, secret, permissions, quotas));
  }

  @Command(
      name = "list",
      description = "List the credentials other than admin, without their secrets.")
  void listCredentials(@Mixin ClientOptions client, @Mixin OutputOption output) {
    try (PomeloClient connection = client.openClient()) {
      output.printRows(
          "credentials",
          connection.newAdminClient().getCredentials().listCredentials(),
          credential -> new CredentialRow(credential, formatPermissions(credential)),
          credential ->
              new CredentialRow(credential, String.join(" ", formatPermissions(credential))));
    }
  }

  @Command(name = "grant", description = "Add permissions to a credential.")
  void grantPermissions(
      @Mixin Target target,
      @ArgGroup(exclusive = false, multiplicity = "1", heading = PermissionOptions.HEADING)
          PermissionOptions options) {
    target.applyChange(
        "granted", admin -> admin.grantPermissions(target.name, options.listPermissions()));
  }

  @Command(
      name = "revoke",
      description = "Remove permissions from a credential, and make its clients reconnect.")
  void revokePermissions(
      @Mixin Target target,
      @ArgGroup(exclusive = false, multiplicity = "1", heading = PermissionOptions.HEADING)
          PermissionOptions options) {
    target.applyChange(
        "revoked", admin -> admin.revokePermissions(target.name, options.listPermissions()));
  }

  @Command(name = "quota", description = "Change the quotas of a credential.")
  void setQuotas(
      @Mixin Target target,
      @ArgGroup(exclusive = false, multiplicity = "1", heading = QuotaOptions.HEADING)
          QuotaOptions options) {
    target.applyChange("changed", admin -> admin.setQuotas(target.name, options.toChange()));
  }

  @Command(
      name = "rotate",
      description = "Write a new secret. The previous one works until 'credential retire'.")
  void rotateSecret(@Mixin Target target, @Mixin SecretFile file) throws IOException {
    file.applyNewSecret(
        target, "rotated", (admin, secret) -> admin.rotateSecret(target.name, secret));
  }

  @Command(
      name = "retire",
      description = "Remove the previous secret of a credential, and close its connections.")
  void retirePreviousSecret(@Mixin Target target, @Mixin ForceOption force) throws IOException {
    try (PomeloClient connection = target.client.openClient()) {
      CredentialAdmin admin = connection.newAdminClient().getCredentials();
      Stream.of(admin.listPreviousLogins(target.name), admin.listStandbyPreviousLogins(target.name))
          .flatMap(loginsByNode -> loginsByNode.entrySet().stream())
          .flatMap(entry -> describeLogins(entry.getKey(), entry.getValue()).stream())
          .forEach(target.output.getErr()::println);
    }
    force.requireConfirmation(
        "Disconnect the clients that use the previous secret of '" + target.name + "'?");
    target.applyChange("retired", admin -> admin.retirePreviousSecret(target.name));
  }

  @Command(name = "delete", description = "Delete a credential, and close its connections.")
  void deleteCredential(@Mixin Target target, @Mixin ForceOption force) throws IOException {
    force.requireConfirmation(
        "Delete credential '" + target.name + "' and disconnect its clients?");
    target.applyChange("deleted", admin -> admin.deleteCredential(target.name));
  }

  private static Optional<String> describeLogins(Object node, Optional<PreviousLogins> answer) {
    if (answer.isEmpty()) {
      return Optional.of("Node " + node + " has not listed its connections.");
    }
    return answer
        .filter(logins -> logins.count() > 0)
        .map(
            logins ->
                "Node %s has %d connections with the previous secret: %s"
                    .formatted(node, logins.count(), String.join(", ", logins.addresses())));
  }

  private static List<String> formatPermissions(CredentialDescription credential) {
    return credential.permissions().stream().map(Permission::toString).toList();
  }
}
