package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final String AUTHORITY =
      """
      -----BEGIN CERTIFICATE-----
      MIIBczCCARmgAwIBAgIUH15jQuRQvIxJYqLR3vZg1w7h3T4wCgYIKoZIzj0EAwIw
      DzENMAsGA1UEAwwEdGVzdDAeFw0yNzAxMDgwODE1NDNaFw0yNzAxMDkwODE1NDNa
      MA8xDTALBgNVBAMMBHRlc3QwWTATBgcqhkjOPQIBBggqhkjOPQMBBwNCAAQAwntq
      nq1vElBjQKPtiMbtc8GS8CkrQgVW+PXszgaZJpXKh6K6RcByoLoHwkTJxcJZ/eXh
      ryrBfET2BQjswSToo1MwUTAdBgNVHQ4EFgQUwk+wtjZ8cVenb7vYexngtLe/qw4w
      HwYDVR0jBBgwFoAUwk+wtjZ8cVenb7vYexngtLe/qw4wDwYDVR0TAQH/BAUwAwEB
      /zAKBggqhkjOPQQDAgNIADBFAiEA8vu89yuJJ+tYhRSLsFeTI5epvZLSL+MA5m5p
      JZkHWoECIC3vDwm8C1QA1Ls5uwJe1er35UDonQ4x6PtHiyFtIUNs
      -----END CERTIFICATE-----
      """;

  @TempDir Path directory;

  @Test
  void readsAFileWithByteOrderMarkCrlfAndBlankLines() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("file"),
            ("\uFEFFname = shop\n\n# rotated\nsecret=" + SECRET + " \n" + AUTHORITY + "\n")
                .replace("\n", "\r\n"));

    Credentials credentials = Credentials.readFile(file);

    assertThat(credentials.formatText())
        .isEqualTo("name=shop\nsecret=" + SECRET + "\n" + AUTHORITY);
    assertThat(credentials + " " + credentials.getSecret()).doesNotContain(SECRET);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      name=shop;secret=SECRET              | BEGIN CERTIFICATE
      name=shop;SECRET;AUTHORITY           | one line 'secret=...'
      name=a;name=b;secret=SECRET;AUTHORITY | found 2
      name=;secret=SECRET;AUTHORITY        | name must have 1 to 128 characters
      name=shop;secret=SECRET;-----BEGIN CERTIFICATE----- | certificate
      """)
  void namesTheCauseWithoutTheSecret(String lines, String expectedMessage) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("file"),
            lines.replace(';', '\n').replace("SECRET", SECRET).replace("AUTHORITY", AUTHORITY));

    assertThatThrownBy(() -> Credentials.readFile(file))
        .hasMessageContaining(file.toString())
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining(SECRET);
  }
}
