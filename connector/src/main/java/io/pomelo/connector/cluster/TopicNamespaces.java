package io.pomelo.connector.cluster;

import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each topic and consumer group to the first namespace that uses it, and refuses all
 * others. Names have no namespace part, because a prefix would separate the clients of earlier
 * releases from their messages and offsets. A client without a namespace is not restricted.
 */
public final class TopicNamespaces {
  /** That of a consumer group, and of its dead letters, is stored with its retry topic. */
  public static final String ATTRIBUTE = "namespace";

  /** An operator's value that admits every namespace. */
  private static final String SHARED = "*";

  /** The clients of all namespaces send their traces there. */
  private static final String SYSTEM_TOPIC_PREFIX = "RMQ_SYS_";

  private record Claim(String topic, String namespace) {}

  private final Gateway gateway;
  private final Map<Claim, List<CompletableFuture<Boolean>>> waitersByClaim = new HashMap<>();

  public TopicNamespaces(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Returns the topic whose attribute applies to {@code topic}. */
  public static String getAttributeTopic(String topic) {
    String group = TopicNames.findConsumerGroup(topic);
    return group == null ? topic : TopicNames.getRetryTopic(group);
  }

  /** Returns false if the cached metadata assigns {@code topic} to another namespace. */
  public boolean isPermitted(String namespace, String topic) {
    if (namespace.isEmpty()) {
      return true;
    }
    String owner = findOwner(topic);
    return owner == null || owner.equals(namespace) || owner.equals(SHARED);
  }

  /** Throws INVALID_ARGUMENT unless {@link #isPermitted}. */
  public void checkNamespace(String namespace, String topic) {
    if (!isPermitted(namespace, topic)) {
      String group = TopicNames.findConsumerGroup(topic);
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "%s belongs to namespace '%s', not '%s'; use another name, or change the owner with 'pomelo topic alter %s --namespace'"
              .formatted(
                  group == null ? "topic '" + topic + "'" : "consumer group '" + group + "'",
                  findOwner(topic),
                  namespace,
                  getAttributeTopic(topic)));
    }
  }

  /**
   * Assigns an existing topic without an owner to {@code namespace} if {@code principal} may use
   * it, and then applies {@link #checkNamespace}. The futures of one topic and namespace complete
   * in call order.
   */
  public CompletableFuture<?> claimTopic(Principal principal, String namespace, String topic) {
    if (namespace.isEmpty() || topic.startsWith(SYSTEM_TOPIC_PREFIX)) {
      return CompletableFuture.allOf();
    }
    Limits.checkLimit("namespace length", namespace.length(), Limits.MAX_NAME_LENGTH, "characters");
    if (namespace.equals(SHARED)) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "the namespace '*' is reserved");
    }
    Claim claim = new Claim(getAttributeTopic(topic), namespace);
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    if (waitersByClaim.containsKey(claim)) {
      waitersByClaim.get(claim).add(waiter);
    } else if (findOwner(topic) != null || !mayClaim(principal, topic)) {
      waiter.complete(true);
    } else {
      waitersByClaim.put(claim, new ArrayList<>(List.of(waiter)));
      var _ = storeClaim(claim).whenComplete((_, failure) -> completeWaiters(claim, failure));
    }
    return waiter.thenRun(() -> checkNamespace(namespace, topic));
  }

  /** Returns whether {@link #claimTopic} would ask the controller for an owner. */
  public boolean isClaimable(Principal principal, String topic) {
    return findOwner(topic) == null
        && !topic.startsWith(SYSTEM_TOPIC_PREFIX)
        && mayClaim(principal, topic);
  }

  /** Like {@link #claimTopic}, for a consumer group. It creates the retry topic. */
  public CompletableFuture<?> claimGroup(Principal principal, String namespace, String group) {
    String topic = TopicNames.getRetryTopic(group);
    if (namespace.isEmpty() || getMetadata().findTopic(topic) != null) {
      return claimTopic(principal, namespace, topic);
    }
    Limits.checkName("consumer group", group);
    return gateway
        .createMissingTopic(topic, 1)
        .thenCompose(_ -> claimTopic(principal, namespace, topic));
  }

  private static boolean mayClaim(Principal principal, String topic) {
    String group = TopicNames.findConsumerGroup(topic);
    return group == null
        ? principal.isPermitted(Privilege.PRODUCE, topic)
            || principal.isPermitted(Privilege.CONSUME, topic)
        : principal.isPermitted(Privilege.CONSUMER_GROUP, group);
  }

  private CompletableFuture<Void> storeClaim(Claim claim) {
    return gateway
        .loadMetadataWithTopic(claim.topic())
        .thenCompose(
            metadata ->
                metadata.findTopic(claim.topic()) == null
                    ? CompletableFuture.allOf()
                    : new ControllerRequests(gateway.getCluster())
                        .changeMetadata(
                            FrameType.ALTER_TOPIC,
                            id ->
                                AlterTopicRequest.ofMissingAttributes(
                                    id, claim.topic(), Map.of(ATTRIBUTE, claim.namespace())))
                        .thenRun(() -> {}));
  }

  private void completeWaiters(Claim claim, @Nullable Throwable failure) {
    List<CompletableFuture<Boolean>> waiters = waitersByClaim.getOrDefault(claim, List.of());
    waitersByClaim.remove(claim);
    for (CompletableFuture<Boolean> waiter : waiters) {
      if (failure == null) {
        waiter.complete(true);
      } else {
        waiter.completeExceptionally(failure);
      }
    }
  }

  private @Nullable String findOwner(String topic) {
    return getMetadata().getAttributes().getValues(getAttributeTopic(topic)).get(ATTRIBUTE);
  }

  private ClusterMetadata getMetadata() {
    return gateway.getCluster().getMetadataCache().getMetadata();
  }
}
