package io.pomelo.server.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.support.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS configuration, which follows its files so that a renewal needs no restart. Netty
 * uses BoringSSL where its library loads, and otherwise the JDK.
 */
final class TlsContexts implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsContexts.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);

  /** gRPC clients require ALPN, and Remoting clients do not use it. */
  static final ApplicationProtocolConfig OPTIONAL_HTTP2 =
      new ApplicationProtocolConfig(
          ApplicationProtocolConfig.Protocol.ALPN,
          ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
          ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_2);

  record Generation(
      SecurityFiles files,
      SslContext clientPort,
      SslContext peerPort,
      SslContext httpPort,
      SslContext outbound) {}

  private final Path directory;
  private final Consumer<SecurityFiles> loadListener;
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("security-files").daemon().factory());
  private volatile Generation current;
  private String lastFailure = "";

  TlsContexts(Path directory, Consumer<SecurityFiles> loadListener) throws IOException {
    this.directory = directory;
    this.loadListener = loadListener;
    current = loadGeneration(SecurityFiles.readDirectory(directory));
  }

  Generation getCurrent() {
    return current;
  }

  void startReloading() {
    logCertificate();
    long intervalMs = RELOAD_INTERVAL.toMillis();
    var _ =
        reloader.scheduleWithFixedDelay(
            this::reloadChangedFiles, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    var _ = reloader.scheduleWithFixedDelay(this::warnBeforeExpiry, 0, 1, TimeUnit.DAYS);
  }

  private Generation loadGeneration(SecurityFiles files) {
    if (files.getExpiryTime().isBefore(Instant.now())) {
      throw new ConfigurationException(
          "the certificate in "
              + directory
              + " expired at "
              + files.getExpiryTime()
              + "; renew it with 'pomelo cluster secure'");
    }
    try {
      Generation generation =
          new Generation(
              files,
              files
                  .configureServer(ClientAuth.OPTIONAL)
                  .applicationProtocolConfig(OPTIONAL_HTTP2)
                  .build(),
              files.configureServer(ClientAuth.REQUIRE).build(),
              files.configureServer(ClientAuth.NONE).build(),
              files.configureClient().build());
      loadListener.accept(files);
      return generation;
    } catch (SSLException | IllegalArgumentException e) {
      throw new ConfigurationException(
          "cannot use the key and certificates in " + directory + ": " + e.getMessage(), e);
    }
  }

  private void reloadChangedFiles() {
    try {
      SecurityFiles files = SecurityFiles.readDirectory(directory);
      if (!files.equals(current.files())) {
        current = loadGeneration(files);
        logCertificate();
      }
      lastFailure = "";
    } catch (IOException | ConfigurationException e) {
      String failure = Failures.describeFailure(e);
      if (!failure.equals(lastFailure)) {
        lastFailure = failure;
        LOGGER.warn("Keeping the previous security files: {}", failure);
      }
    }
  }

  private void logCertificate() {
    LOGGER.info(
        "Loaded {} into {}; the certificate expires at {}",
        directory,
        OpenSsl.isAvailable() ? OpenSsl.versionString() : "the JDK's TLS provider",
        current.files().getExpiryTime());
  }

  private void warnBeforeExpiry() {
    if (current.files().needsRenewal()) {
      LOGGER.warn(
          "The node's certificate expires at {}; renew it with 'pomelo cluster secure'",
          current.files().getExpiryTime());
    }
  }

  @Override
  public void close() {
    reloader.shutdown();
  }
}
