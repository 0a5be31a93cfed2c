package io.pomelo.server.embedded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a Java runtime that can run a node. */
final class JavaFinder {
  private static final int MIN_VERSION = 25;
  private static final Pattern VERSION = Pattern.compile("JAVA_VERSION=\"(\\d+)");
  private static final String PACKAGE_RUNTIME = "/opt/pomelo/runtime";

  private JavaFinder() {}

  static Path findJavaCommand() throws IOException {
    String configured = System.getenv("POMELO_JAVA_HOME");
    List<Path> candidates = configured == null ? listDefaultHomes() : List.of(Path.of(configured));
    for (Path home : candidates) {
      Path release = home.resolve("release");
      Matcher version =
          VERSION.matcher(Files.isRegularFile(release) ? Files.readString(release) : "");
      if (version.find() && Integer.parseInt(version.group(1)) >= MIN_VERSION) {
        return home.resolve("bin/java");
      }
    }
    throw new IOException(
        "no Java %d or later in %s; set POMELO_JAVA_HOME to one, such as the package's runtime directory"
            .formatted(MIN_VERSION, candidates));
  }

  /** Package managers install all JDKs in one directory. */
  private static List<Path> listDefaultHomes() throws IOException {
    Path current = Path.of(System.getProperty("java.home"));
    List<Path> homes = new ArrayList<>(List.of(current, Path.of(PACKAGE_RUNTIME)));
    try (Stream<Path> siblings = Files.list(current.resolve("..").normalize())) {
      siblings.sorted().forEach(homes::add);
    }
    return homes;
  }
}
