package io.pomelo.server.embedded;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The child process of an application's test broker. It prints the node's addresses, and runs until
 * its standard input ends, so that it cannot outlive its parent. It then deletes the directory of
 * its jars, which is its argument.
 */
public final class EmbeddedBrokerProcess {
  private EmbeddedBrokerProcess() {}

  public static void main(String[] arguments) throws IOException {
    try (InProcessBroker broker = InProcessBroker.start()) {
      System.out.println("ready " + broker.getServers() + " " + broker.getRocketMqAddress());
      System.in.transferTo(OutputStream.nullOutputStream());
    }
    // The parent may have exited. After a failure, it reads the log from this directory instead.
    try (Stream<Path> paths = Files.walk(Path.of(arguments[0]))) {
      paths.forEach(path -> path.toFile().deleteOnExit());
    }
  }
}
