package io.pomelo.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.GeneralSecurityException;

/**
 * TLS for a node without security, because some of RocketMQ's gRPC clients always use it. They do
 * not verify certificates, so this one is generated for the first such client and never stored.
 */
public final class SelfSignedTls {
  private static final SslContext CONTEXT = createContext();
  private static final TlsFailureHandler FAILURE_HANDLER = new TlsFailureHandler();

  /** The first call generates the certificate. */
  public SelfSignedTls() {}

  public void addServerTls(Channel channel) {
    channel.pipeline().addLast(CONTEXT.newHandler(channel.alloc()), FAILURE_HANDLER);
  }

  private static SslContext createContext() {
    try {
      return SecurityFiles.beginServerContext(CertificateAuthority.issueSelfSignedCertificate())
          .applicationProtocolConfig(TlsContexts.OPTIONAL_HTTP2)
          .build();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a self-signed certificate", e);
    }
  }
}
