package io.pomelo.client.admin;

import io.pomelo.client.CredentialAdmin;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.ChangeCredentialRequest.Action;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends credential changes to the controller, and waits for the nodes to apply them. */
final class ClusterCredentialAdmin implements CredentialAdmin {
  private static final Secret NO_SECRET = new Secret("");

  private final ClusterClient cluster;
  private final ClientRuntime runtime;
  private final ControllerRequests controller;
  private final NodeQueries queries;
  private final CredentialConfirmer confirmer;

  ClusterCredentialAdmin(ClusterClient cluster) {
    this.cluster = cluster;
    runtime = cluster.getRuntime();
    controller = new ControllerRequests(cluster);
    queries = new NodeQueries(cluster);
    confirmer = new CredentialConfirmer(cluster);
  }

  @Override
  public ChangeResult createCredential(
      String name, Secret secret, List<Permission> permissions, Quotas quotas) {
    return applyChange(Action.CREATE, name, secret, permissions, quotas);
  }

  @Override
  public List<CredentialDescription> listCredentials() {
    Call<List<CredentialDescription>> call =
        new Call<>(
            FrameType.LIST_CREDENTIALS,
            Encodable.EMPTY,
            body -> Wire.readList(body, CredentialDescription::decode));
    return ClientFuture.runBlocking(
        runtime,
        () ->
            cluster.<List<CredentialDescription>>submitOperation(
                callback -> controller.sendRequest(call, callback)));
  }

  @Override
  public ChangeResult grantPermissions(String name, List<Permission> permissions) {
    return applyChange(Action.GRANT, name, NO_SECRET, permissions, Quotas.NONE);
  }

  @Override
  public ChangeResult revokePermissions(String name, List<Permission> permissions) {
    return applyChange(Action.REVOKE, name, NO_SECRET, permissions, Quotas.NONE);
  }

  @Override
  public ChangeResult setQuotas(String name, Quotas quotas) {
    return applyChange(Action.SET_QUOTAS, name, NO_SECRET, List.of(), quotas);
  }

  @Override
  public ChangeResult rotateSecret(String name, Secret secret) {
    return applyChange(Action.ADD_SECRET, name, secret, List.of(), Quotas.NONE);
  }

  @Override
  public Map<Integer, Optional<PreviousLogins>> listPreviousLogins(String name) {
    NodeQueries.Query<Optional<PreviousLogins>> query = createLoginQuery(name);
    return runWithMetadata(metadata -> queries.queryNodes(metadata, query));
  }

  @Override
  public Map<String, Optional<PreviousLogins>> listStandbyPreviousLogins(String name) {
    NodeQueries.Query<Optional<PreviousLogins>> query = createLoginQuery(name);
    return runWithMetadata(
        metadata ->
            confirmer
                .fetchRemoteAddresses(metadata)
                .thenCompose(addresses -> queries.queryAddresses(addresses, query)));
  }

  private static NodeQueries.Query<Optional<PreviousLogins>> createLoginQuery(String name) {
    Limits.checkName("credential", name);
    Call<Optional<PreviousLogins>> call =
        new Call<>(
            FrameType.LIST_PREVIOUS_LOGINS,
            target -> Wire.writeString(target, name),
            body -> Optional.of(PreviousLogins.decode(body)));
    return (node, callback) ->
        node.sendRequest(
            call,
            Callback.of(callback::onResponse, failure -> callback.onResponse(Optional.empty())));
  }

  private <T> T runWithMetadata(Function<ClusterMetadata, CompletableFuture<T>> operation) {
    return ClientFuture.runBlocking(
        runtime,
        () ->
            cluster
                .<ClusterMetadata>submitOperation(
                    callback ->
                        cluster.getMetadataCache().loadAny(cluster.getRequestTimeout(), callback))
                .thenCompose(operation));
  }

  @Override
  public ChangeResult retirePreviousSecret(String name) {
    return applyChange(Action.REMOVE_PREVIOUS_SECRET, name, NO_SECRET, List.of(), Quotas.NONE);
  }

  @Override
  public ChangeResult deleteCredential(String name) {
    return applyChange(Action.DELETE, name, NO_SECRET, List.of(), Quotas.NONE);
  }

  private ChangeResult applyChange(
      Action action, String name, Secret secret, List<Permission> permissions, Quotas quotas) {
    Limits.checkName("credential", name);
    List<Permission> copy = List.copyOf(permissions);
    return ClientFuture.runBlocking(
        runtime,
        () ->
            controller
                .changeMetadata(
                    FrameType.CHANGE_CREDENTIAL,
                    operationId ->
                        new ChangeCredentialRequest(
                            operationId, action, name, secret, copy, quotas))
                .thenCompose(confirmer::awaitNodes));
  }
}
