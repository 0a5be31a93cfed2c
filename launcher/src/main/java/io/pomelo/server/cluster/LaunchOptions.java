package io.pomelo.server.cluster;

import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.NodeJvmOptions;
import io.pomelo.server.support.DurableFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/**
 * How a local node's JVM is started. Stored beside its configuration, so a restart repeats it.
 *
 * @param cpuList the CPUs to pin the process to, in taskset's list format; empty for no pinning
 */
record LaunchOptions(String cpuList, List<String> jvmOptions) {
  /** Set by {@code bin/pomelo}. */
  private static final String AOT_CACHE_PROPERTY = "pomelo.aotCache";

  /** One more option for all nodes that this JVM starts. A node's own options override it. */
  private static final String NODE_OPTION_PROPERTY = "pomelo.nodeJvmOption";

  private static final String CPU_LIST_KEY = "cpu-list";
  private static final String JVM_OPTIONS_KEY = "jvm-options";

  static LaunchOptions readFile(Path file) throws IOException {
    Properties properties = new Properties();
    if (Files.exists(file)) {
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
    }
    return new LaunchOptions(
        properties.getProperty(CPU_LIST_KEY, ""),
        properties.getProperty(JVM_OPTIONS_KEY, "").lines().toList());
  }

  void writeFile(Path file) throws IOException {
    Properties properties = new Properties();
    properties.setProperty(CPU_LIST_KEY, cpuList);
    properties.setProperty(JVM_OPTIONS_KEY, String.join("\n", jvmOptions));
    StringWriter text = new StringWriter();
    properties.store(text, null);
    DurableFiles.replaceFile(file, text.toString());
  }

  /** Returns the command line up to the main class. */
  List<String> buildJavaCommand(NodeConfig config) throws IOException {
    List<String> command = new ArrayList<>();
    if (!cpuList.isEmpty()) {
      Collections.addAll(command, "taskset", "--cpu-list", cpuList);
    }
    Collections.addAll(
        command,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Dio.netty.leakDetection.level=disabled",
        "-Dsun.net.inetaddr.ttl=2");
    command.addAll(NodeJvmOptions.listOptions(config));
    String aotCache = System.getProperty(AOT_CACHE_PROPERTY);
    if (aotCache != null) {
      Collections.addAll(command, "-XX:AOTCache=" + aotCache, "-Xlog:aot*=off");
    }
    Optional.ofNullable(System.getProperty(NODE_OPTION_PROPERTY)).ifPresent(command::add);
    command.addAll(jvmOptions);
    return command;
  }
}
