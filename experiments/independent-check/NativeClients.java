import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

final class NativeClients {
  /** Uses TLS and the credentials file in POMELO_CREDENTIALS, if that is set. */
  static PomeloClient createClient(String servers) {
    String file = System.getenv("POMELO_CREDENTIALS");
    try {
      return PomeloClient.builder().servers(servers)
          .credentials(file == null ? null : Credentials.readFile(Path.of(file))).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
