package io.pomelo.server.security;

import io.netty.util.NetUtil;
import io.pomelo.client.Credentials;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.security.StoredCredential;
import io.pomelo.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SNIHostName;

/**
 * The secrets of a cluster directory that stay with its operator: the authority and the admin
 * credentials. The nodes' security directories are derived from them.
 */
public record ClusterKeys(Path clusterDirectory) {
  public Path getAdminFile() {
    return clusterDirectory.resolve("admin.credentials");
  }

  public Path getAuthorityDirectory() {
    return clusterDirectory.resolve("authority");
  }

  public boolean hasAuthority() {
    return CertificateAuthority.existsIn(getAuthorityDirectory());
  }

  /** Returns whether a file names an authority, whose key may be kept elsewhere. */
  public boolean hasTrustedCertificate() {
    return Files.exists(getAdminFile()) || hasAuthorityCertificate();
  }

  public boolean hasAuthorityCertificate() {
    return Files.exists(getAuthorityDirectory().resolve(SecurityFiles.AUTHORITY_FILE));
  }

  /** Creates the authority and the admin secret if they are missing, and writes the admin file. */
  public void createKeys(boolean rotateAdminSecret) throws IOException {
    try {
      if (!hasAuthority()) {
        CertificateAuthority.createFiles(getAuthorityDirectory());
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create an authority: " + e.getMessage(), e);
    }
    Secret secret =
        rotateAdminSecret || Files.notExists(getAdminFile())
            ? Secret.generateRandom()
            : Credentials.readFile(getAdminFile()).getSecret();
    String trustedPem = CertificateAuthority.readFiles(getAuthorityDirectory()).getTrustedPem();
    PrivateFiles.replaceFile(
        getAdminFile(),
        new Credentials(StoredCredential.ADMIN_NAME, secret.value(), trustedPem).formatText());
  }

  /** Returns the name that TLS clients expect for {@code host}, or throws if they accept none. */
  public static String toCertificateName(String host) {
    String name = host.replaceFirst("\\.$", "");
    try {
      return NetUtil.isValidIpV6Address(name) ? name : new SNIHostName(name).getAsciiName();
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "host '"
              + host
              + "' cannot have a TLS certificate; use an IP address, or a name of letters, digits, dots and inner hyphens",
          e);
    }
  }

  /** Changes only the authority's files; the other files are then derived from them as usual. */
  public void rotateAuthority(RotationStep step) throws IOException {
    if (!hasAuthority()) {
      throw new ConfigurationException(
          getAuthorityDirectory() + " has no key; run this where the cluster was secured");
    }
    try {
      CertificateAuthority.rotateFiles(getAuthorityDirectory(), step);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot rotate the authority: " + e.getMessage(), e);
    }
  }

  /** Makes an application's credentials file trust exactly the cluster's current authorities. */
  public void updateCredentialsFile(Path file) throws IOException {
    Credentials credentials = Credentials.readFile(file);
    PrivateFiles.replaceFile(
        file,
        Credentials.readFile(getAdminFile())
            .withIdentity(credentials.getName(), credentials.getSecret())
            .formatText());
  }

  /**
   * Brings a node's security directory up to date, and returns whether that changed it. Its
   * certificate is kept unless it expires soon, or has another host or issuer.
   */
  public boolean updateNodeFiles(Path securityDirectory, int nodeId, String host)
      throws IOException {
    CertificateAuthority authority = CertificateAuthority.readFiles(getAuthorityDirectory());
    SecurityFiles current =
        SecurityFiles.hasNodeKey(securityDirectory)
            ? SecurityFiles.readDirectory(securityDirectory)
            : null;
    try {
      String nodePem =
          current != null
                  && !current.needsRenewal()
                  && authority.hasIssued(current.getNodeCertificate(), host)
              ? current.nodePem()
              : authority.issueCertificate(
                  "CN=node-" + nodeId + "," + NodeCertificates.SUBJECT_ATTRIBUTE, host);
      SecurityFiles updated =
          new SecurityFiles(
              authority.getTrustedPem(),
              nodePem,
              Credentials.readFile(getAdminFile()).getSecret().computeHash());
      if (updated.equals(current)) {
        return false;
      }
      updated.writeDirectory(securityDirectory);
      return true;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "cannot issue the certificate of node " + nodeId + ": " + e.getMessage(), e);
    }
  }
}
