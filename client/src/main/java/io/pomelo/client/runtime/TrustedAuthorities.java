package io.pomelo.client.runtime;

import io.netty.handler.ssl.SslContext;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's TLS context, which follows a source of certificates so that a cluster can replace its
 * authority without a restart of the application. Thread-safe.
 */
public final class TrustedAuthorities implements Supplier<SslContext> {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrustedAuthorities.class);
  private static final long RELOAD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Callable<List<X509Certificate>> source;
  private List<X509Certificate> authorities;
  private SslContext context;
  private long loadTimeNanos = System.nanoTime();

  public TrustedAuthorities(
      List<X509Certificate> authorities, Callable<List<X509Certificate>> source)
      throws SSLException {
    this.source = source;
    this.authorities = authorities;
    context = ConnectionSecurity.configureClient(authorities).build();
  }

  /** Returns the context for a new connection, and reads the source at most once a second. */
  @Override
  public synchronized SslContext get() {
    if (System.nanoTime() - loadTimeNanos >= RELOAD_INTERVAL_NANOS) {
      loadTimeNanos = System.nanoTime();
      try {
        List<X509Certificate> current = source.call();
        if (!current.equals(authorities)) {
          context = ConnectionSecurity.configureClient(current).build();
          authorities = current;
        }
      } catch (Exception e) {
        LOGGER.warn("Keeping the previous authorities: {}", e.toString());
      }
    }
    return context;
  }
}
