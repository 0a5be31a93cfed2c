package io.pomelo.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Recognizes the certificates of nodes by their subject, so that an authority that also signs other
 * certificates does not make their holders nodes.
 */
final class NodeCertificates {
  static final String SUBJECT_ATTRIBUTE = "OU=pomelo-node";

  private NodeCertificates() {}

  static boolean isNodeCertificate(X509Certificate certificate) {
    // In RFC 2253 form, a comma inside a value follows a backslash.
    return List.of(certificate.getSubjectX500Principal().getName().split("(?<!\\\\),", -1))
        .contains(SUBJECT_ATTRIBUTE);
  }

  /** Call this after the handshake, which has verified the signature of any certificate. */
  static boolean isConnectedToNode(Channel channel) {
    try {
      return channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates()[0]
              instanceof X509Certificate certificate
          && isNodeCertificate(certificate);
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }
}
