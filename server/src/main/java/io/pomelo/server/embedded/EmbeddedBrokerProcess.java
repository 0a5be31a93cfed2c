package io.pomelo.server.embedded;

import java.io.IOException;
import java.io.OutputStream;

/**
 * The child process of an application's test broker. It prints the node's addresses, and runs until
 * its standard input ends, so that it cannot outlive its parent.
 */
public final class EmbeddedBrokerProcess {
  private EmbeddedBrokerProcess() {}

  public static void main(String[] arguments) throws IOException {
    try (InProcessBroker broker = InProcessBroker.start()) {
      System.out.println("ready " + broker.getServers() + " " + broker.getRocketMqAddress());
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }
}
