package io.pomelo.client.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.pomelo.protocol.security.AuthenticateRequest;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/** How a client secures its connections, and as whom it authenticates. */
public record ConnectionSecurity(
    Supplier<SslContext> tlsContext, Supplier<AuthenticateRequest> request) {
  public static final String TLS_VERSION = "TLSv1.3";

  /** Configures TLS to accept only certificates of {@code authorities} that name the host. */
  public static SslContextBuilder configureClient(List<X509Certificate> authorities) {
    return SslContextBuilder.forClient()
        .protocols(TLS_VERSION)
        .endpointIdentificationAlgorithm("HTTPS")
        .trustManager(authorities);
  }

  /** Returns one or more certificates, or throws {@link IllegalArgumentException}. */
  public static List<X509Certificate> parseCertificates(String pem) {
    try {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IllegalArgumentException("expected a certificate in PEM format, found none");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IllegalArgumentException("a certificate is malformed: " + e.getMessage(), e);
    }
  }
}
