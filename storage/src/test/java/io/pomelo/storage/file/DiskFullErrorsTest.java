package io.pomelo.storage.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFullErrorsTest {
  private static final Path FULL_DEVICE = Path.of("/dev/full");
  private static final Path LOCALEDEF = Path.of("/usr/bin/localedef");

  /** Prints the failure of a write that gets ENOSPC. */
  static final class FullDeviceWriter {
    private FullDeviceWriter() {}

    public static void main(String[] arguments) {
      try (FileHandle handle = new LocalFileSystem().open(FULL_DEVICE, OpenMode.WRITE)) {
        handle.writeFully(ByteBuffer.allocate(1), 0);
      } catch (IOException e) {
        System.out.println(e.getClass().getSimpleName() + ": " + e.getCause());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"de_DE, ISO-8859-1", "ru_RU, UTF-8"})
  void recognizesTranslatedError(String locale, String charset, @TempDir Path localeDirectory)
      throws IOException, InterruptedException {
    assumeThat(Files.exists(FULL_DEVICE) && Files.exists(LOCALEDEF)).isTrue();
    String localeName = locale + "." + charset;
    runProcess(
        new ProcessBuilder(
            LOCALEDEF.toString(),
            "-i",
            locale,
            "-f",
            charset,
            localeDirectory.resolve(localeName).toString()));
    ProcessBuilder writer =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDeviceWriter.class.getName());
    writer.environment().remove("LANGUAGE");
    writer.environment().put("LOCPATH", localeDirectory.toString());
    writer.environment().put("LC_ALL", localeName);

    String output = runProcess(writer);

    assertThat(output).contains("DiskFullException: ");
    assumeThat(output).as("the C library's translations").doesNotContain("No space left");
  }

  @Test
  void ignoresErrorTextInPath() {
    assertThat(DiskFullErrors.isDiskFull(new NoSuchFileException("/No space left on device/log")))
        .isFalse();
  }

  private static String runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    process.waitFor();
    return output;
  }
}
