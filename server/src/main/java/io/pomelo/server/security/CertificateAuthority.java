package io.pomelo.server.security;

import io.netty.util.NetUtil;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.TextFiles;
import io.pomelo.server.support.DurableFiles;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own authority, which signs ECDSA P-256 certificates for its nodes. */
final class CertificateAuthority {
  private static final String KEY_FILE = "ca.key";
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** Below the 825 days above which some browsers reject a server certificate. */
  private static final Duration NODE_VALIDITY = Duration.ofDays(2 * 365);

  /** Lets a host whose clock is behind accept a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(1);

  private final String trustedPem;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(String trustedPem, PrivateKey key) throws GeneralSecurityException {
    this.trustedPem = trustedPem;
    this.certificate = findCertificate(trustedPem, key);
    this.key = key;
  }

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  static void createFiles(Path directory) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Principal subject = new X500Principal("CN=Pomelo cluster authority " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        beginCertificate(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    PrivateFiles.restrictDirectory(directory);
    PrivateFiles.replaceFile(
        directory.resolve(SecurityFiles.AUTHORITY_FILE),
        signCertificate(builder, keys.getPrivate()));
    PrivateFiles.replaceFile(directory.resolve(KEY_FILE), formatKey(keys));
  }

  /** Returns a certificate that no authority vouches for, followed by its key, in PEM format. */
  static String issueSelfSignedCertificate() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Principal subject = new X500Principal("CN=Pomelo node without security");
    return signCertificate(
            beginCertificate(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY),
            keys.getPrivate())
        + formatKey(keys);
  }

  static CertificateAuthority readFiles(Path directory) throws IOException {
    Path keyFile = directory.resolve(KEY_FILE);
    try (PEMParser parser = new PEMParser(new StringReader(TextFiles.readText(keyFile)))) {
      if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
        throw new ConfigurationException(keyFile + " is not an unencrypted PKCS #8 key");
      }
      return new CertificateAuthority(
          TextFiles.readText(directory.resolve(SecurityFiles.AUTHORITY_FILE)),
          new JcaPEMKeyConverter().getPrivateKey(keyInfo));
    } catch (GeneralSecurityException e) {
      throw new ConfigurationException("cannot use " + keyFile + ": " + e.getMessage(), e);
    }
  }

  /** Takes one step of a rotation. Each ends with one rename, and may be repeated. */
  static void rotateFiles(Path directory, RotationStep step)
      throws IOException, GeneralSecurityException {
    Path nextDirectory = directory.resolve("next");
    Path trustedFile = directory.resolve(SecurityFiles.AUTHORITY_FILE);
    CertificateAuthority current = readFiles(directory);
    switch (step) {
      case ADD -> {
        if (!existsIn(nextDirectory)) {
          createFiles(nextDirectory);
        }
        if (!current.isTrusted(readFiles(nextDirectory))) {
          PrivateFiles.replaceFile(
              trustedFile, current.trustedPem + readFiles(nextDirectory).trustedPem);
        }
      }
      case SWITCH -> {
        if (existsIn(nextDirectory) && current.isTrusted(readFiles(nextDirectory))) {
          DurableFiles.renameFile(nextDirectory.resolve(KEY_FILE), directory.resolve(KEY_FILE));
        } else if (existsIn(nextDirectory) || Files.notExists(nextDirectory)) {
          throw new ConfigurationException(
              "there is no next authority; run --rotate-authority add first");
        }
      }
      case RETIRE -> {
        if (existsIn(nextDirectory)) {
          throw new ConfigurationException(
              "the old authority is still in use; run --rotate-authority switch first");
        }
        PrivateFiles.replaceFile(
            trustedFile, formatPem("CERTIFICATE", current.certificate.getEncoded()));
        new LocalFileSystem().deleteRecursively(nextDirectory);
      }
    }
  }

  private boolean isTrusted(CertificateAuthority other) {
    return ConnectionSecurity.parseCertificates(trustedPem).contains(other.certificate);
  }

  /** Returns the certificate that verifies a signature of {@code key}. */
  private static X509Certificate findCertificate(String trustedPem, PrivateKey key)
      throws GeneralSecurityException {
    Signature signer = Signature.getInstance(SIGNATURE_ALGORITHM);
    signer.initSign(key);
    byte[] signature = signer.sign();
    for (X509Certificate candidate : ConnectionSecurity.parseCertificates(trustedPem)) {
      if (candidate.getPublicKey() instanceof ECPublicKey publicKey) {
        signer.initVerify(publicKey);
        if (signer.verify(signature)) {
          return candidate;
        }
      }
    }
    throw new GeneralSecurityException(
        "no certificate in " + SecurityFiles.AUTHORITY_FILE + " matches it");
  }

  /** Returns this authority's certificate, and any others in its file. */
  String getTrustedPem() {
    return trustedPem;
  }

  /** Returns a new certificate for a TLS client and server, followed by its key, in PEM format. */
  String issueCertificate(String subject, String host)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        beginCertificate(
                certificate.getSubjectX500Principal(),
                new X500Principal(subject),
                keys.getPublic(),
                NODE_VALIDITY)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(Extension.subjectAlternativeName, false, listHostNames(host));
    return signCertificate(builder, key) + formatKey(keys);
  }

  /** Returns whether this authority has issued {@code candidate} for {@code host}. */
  boolean hasIssued(X509Certificate candidate, String host) throws GeneralSecurityException {
    return candidate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())
        && listHostNames(host)
            .equals(
                GeneralNames.fromExtensions(
                    new JcaX509CertificateHolder(candidate).getExtensions(),
                    Extension.subjectAlternativeName));
  }

  /** The loopback names serve commands and health checks on the node's own host. */
  private static GeneralNames listHostNames(String host) {
    return new GeneralNames(
        Stream.of(ClusterKeys.toCertificateName(host), "localhost", NodeConfig.DEFAULT_HOST)
            .distinct()
            .map(
                name ->
                    new GeneralName(
                        NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder beginCertificate(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(128, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, GeneralSecurityException {
    try {
      return formatPem(
          "CERTIFICATE",
          builder
              .build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(signingKey))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e.getMessage(), e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String formatKey(KeyPair keys) throws IOException {
    return formatPem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
