package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The open resources of one kind that closing the client must close first. Thread-safe. */
public final class ResourceRegistry {
  /** Something that closes asynchronously. Closing it twice is harmless. */
  @FunctionalInterface
  public interface Resource {
    CompletableFuture<?> closeAsync();
  }

  private final ClientRuntime runtime;
  private final Set<Resource> resources = new LinkedHashSet<>();
  private boolean closed;

  ResourceRegistry(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Adds {@code resource}, or throws {@link IllegalStateException} if the client is closed. */
  public synchronized void addResource(Resource resource) {
    if (closed) {
      throw new IllegalStateException("the client is closed");
    }
    resources.add(resource);
  }

  public synchronized void removeResource(Resource resource) {
    resources.remove(resource);
  }

  CompletableFuture<Void> closeResources() {
    List<CompletableFuture<?>> closures = new ArrayList<>();
    markClosed().forEach(resource -> closures.add(resource.closeAsync()));
    return ClientFuture.afterAll(runtime, closures);
  }

  private synchronized List<Resource> markClosed() {
    closed = true;
    return List.copyOf(resources);
  }
}
