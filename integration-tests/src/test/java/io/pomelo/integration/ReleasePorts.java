package io.pomelo.integration;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives one test class at a time the fixed ports of {@link ReleaseArchive}. The classes run in
 * several JVMs, so this is a file lock.
 */
final class ReleasePorts implements BeforeAllCallback {
  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    FileChannel channel =
        FileChannel.open(
            Path.of("target", "release-ports.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    // The store closes the channel after the class.
    context.getStore(ExtensionContext.Namespace.create(ReleasePorts.class)).put("lock", channel);
    channel.lock();
  }
}
