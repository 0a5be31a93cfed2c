package io.pomelo.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.client.runtime.TrustedAuthorities;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.Secret;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a client of a secured cluster needs: a credential's name and secret, and the certificates of
 * the authorities that sign the nodes' certificates. Thread-safe; clients may share an instance.
 */
public final class Credentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(Credentials.class);
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final int MAX_FIELD_LENGTH = 128;
  private static final String CERTIFICATE_START = "-----BEGIN CERTIFICATE-----";

  private final AuthenticateRequest request;
  private final String authorityPem;
  private final List<X509Certificate> authorities;
  private @Nullable TrustedAuthorities tlsContext;
  private @Nullable AuthenticateRequest reloadedRequest;

  /** The file that these credentials were read from. */
  private volatile @Nullable Path file;

  /**
   * Creates credentials from their parts, such as the values of a secret store.
   *
   * @param authorityPem one or more certificates in PEM format
   * @throws IllegalArgumentException if a part is empty, too long or malformed
   */
  public Credentials(String name, String secret, String authorityPem) {
    this.request =
        new AuthenticateRequest(checkField("name", name), new Secret(checkField("secret", secret)));
    this.authorityPem =
        authorityPem
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .collect(Collectors.joining("\n", "", "\n"));
    this.authorities = ConnectionSecurity.parseCertificates(this.authorityPem);
  }

  /**
   * Reads a file that {@code pomelo credential create} or {@code pomelo cluster init} has written.
   * A client reads the secret and the authorities in it again for later connections.
   *
   * @throws IOException if the file is unreadable or malformed; the message never quotes it
   */
  public static Credentials readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException("credentials file " + file + " is a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      Credentials credentials = parse(new String(input.readNBytes(MAX_FILE_BYTES), UTF_8));
      // A pipe cannot be read again.
      credentials.file = Files.isRegularFile(file) ? file : null;
      return credentials;
    } catch (IllegalArgumentException e) {
      throw new IOException("credentials file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Parses the lines {@code name=NAME} and {@code secret=SECRET}, followed by PEM certificates. */
  public static Credentials parse(String text) {
    int certificateIndex = text.indexOf(CERTIFICATE_START);
    if (certificateIndex < 0) {
      throw new IllegalArgumentException("expected a line '" + CERTIFICATE_START + "'");
    }
    String fields = text.substring(0, certificateIndex).replace("\uFEFF", "");
    return new Credentials(
        getField(fields, "name"), getField(fields, "secret"), text.substring(certificateIndex));
  }

  public String getName() {
    return request.name();
  }

  public Secret getSecret() {
    return request.secret();
  }

  /** Returns the credentials of another name in the same cluster. */
  public Credentials withIdentity(String name, Secret secret) {
    return new Credentials(name, secret.value(), authorityPem);
  }

  /** Returns the text that {@link #parse} reads, which contains the secret. */
  public String formatText() {
    return "name=" + getName() + "\nsecret=" + getSecret().value() + "\n" + authorityPem;
  }

  public List<X509Certificate> getAuthorities() {
    return authorities;
  }

  /** Initializes TLS on the calling thread, which keeps that delay out of the first request. */
  synchronized ConnectionSecurity createConnectionSecurity() {
    if (tlsContext == null) {
      try {
        Path source = file;
        tlsContext =
            new TrustedAuthorities(
                authorities, () -> source == null ? authorities : readFile(source).authorities);
      } catch (SSLException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new ConnectionSecurity(tlsContext, this::reloadRequest);
  }

  /** Uses no cache, because a refused connection ends the consumers. The name cannot change. */
  private synchronized AuthenticateRequest reloadRequest() {
    Path source = file;
    if (source != null) {
      try {
        AuthenticateRequest current = readFile(source).request;
        if (current.name().equals(getName())) {
          reloadedRequest = current;
        } else {
          LOGGER.warn(
              "Keeping the previous secret: {} is not of credential '{}'", source, getName());
        }
      } catch (IOException e) {
        LOGGER.debug("Keeping the previous secret: {}", e.toString());
      }
    }
    return Objects.requireNonNullElse(reloadedRequest, request);
  }

  @Override
  public String toString() {
    return "Credentials[" + getName() + "]";
  }

  private static String getField(String text, String key) {
    List<String> values =
        Pattern.compile("(?im)^\\h*" + key + "\\h*=(.*)$")
            .matcher(text)
            .results()
            .map(match -> match.group(1).strip())
            .toList();
    if (values.size() != 1) {
      throw new IllegalArgumentException(
          "expected one line '" + key + "=...' before the certificates, found " + values.size());
    }
    return values.get(0);
  }

  private static String checkField(String key, String value) {
    if (value.isEmpty() || value.length() > MAX_FIELD_LENGTH) {
      throw new IllegalArgumentException(
          key + " must have 1 to " + MAX_FIELD_LENGTH + " characters, not " + value.length());
    }
    return value;
  }
}
