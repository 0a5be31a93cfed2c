package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.ResumedHistories;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.storage.CallerExecutors;
import io.pomelo.storage.file.MemoryFileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialVersionFileTest {
  @ParameterizedTest
  @ValueSource(ints = {CommandType.UPDATE_METADATA, CommandType.RESUME_MOVED_QUEUES})
  void loggedChangeOutdatesTheCredentialsOfTheCheckpoint(int commandType) {
    CredentialTable logged = new CredentialTable(9, List.of());
    ByteBuf body = Unpooled.buffer();
    if (commandType == CommandType.RESUME_MOVED_QUEUES) {
      new ResumedHistories(List.of(), List.of()).encode(body);
    }
    new MetadataUpdate(
            new UUID(0, 1),
            5,
            9,
            0,
            null,
            logged,
            List.of(),
            List.of(),
            List.of(),
            null,
            null,
            null,
            List.of(),
            null,
            null)
        .encode(body);
    CredentialVersionFile file =
        new CredentialVersionFile(
            Path.of("/data"), new MemoryFileSystem(), new CallerExecutors().getExecutors());

    file.scanLog(
        (visitorsByType, completion) -> {
          visitorsByType.getOrDefault(commandType, _ -> {}).accept(body);
          completion.accept(true);
        });

    assertThat(file.tryAdoptVersion(new CredentialTable(5, List.of()), /* isCurrent= */ false))
        .as("whether the checkpoint's credentials are enforced")
        .isFalse();
    assertThat(file.tryAdoptVersion(logged, /* isCurrent= */ false)).isTrue();
  }
}
