package io.pomelo.cli.common;

import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ProducerOptions;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --server} and {@code --timeout} options, as a mixin that opens a client. */
public final class ClientOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Mixin private final ServerOption server = new ServerOption();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Time limit of each send or request, retries included (default: 10s).")
  private Duration timeout = ProducerOptions.DEFAULT.sendTimeout();

  public Duration getTimeout() {
    return timeout;
  }

  public @Nullable Credentials findCredentials() {
    return server.findCredentials();
  }

  public PomeloClient openClient() {
    try {
      return PomeloClient.builder()
          .servers(server.getServers())
          .credentials(findCredentials())
          .requestTimeout(timeout)
          .build();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(
          Objects.requireNonNull(command).commandLine(), e.getMessage(), e);
    }
  }
}
