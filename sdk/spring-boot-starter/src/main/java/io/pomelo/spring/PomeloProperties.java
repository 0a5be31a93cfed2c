package io.pomelo.spring;

import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ProducerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/** The {@code pomelo.*} properties. A null value keeps the client's default. */
@ConfigurationProperties("pomelo")
record PomeloProperties(
    @DefaultValue List<String> servers,
    @Nullable String credentials,
    @Nullable Duration requestTimeout,
    boolean compression,
    @DefaultValue List<String> connectTopics,
    @Nullable Duration sendTimeout,
    @Nullable DataSize sendBuffer,
    @DefaultValue("") String producerGroup) {

  PomeloClient createClient() throws IOException {
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("pomelo.servers must contain at least one HOST:PORT");
    }
    PomeloClient.Builder builder =
        PomeloClient.builder().servers(servers.toArray(String[]::new)).compression(compression);
    if (credentials != null) {
      builder.credentials(Credentials.readFile(Path.of(credentials)));
    }
    if (requestTimeout != null) {
      builder.requestTimeout(requestTimeout);
    }
    return builder.build();
  }

  ProducerOptions createProducerOptions() {
    ProducerOptions options = ProducerOptions.DEFAULT;
    if (sendTimeout != null) {
      options = options.withSendTimeout(sendTimeout);
    }
    return sendBuffer == null ? options : options.withBufferBytes(sendBuffer.toBytes());
  }
}
