package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.PomeloException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSettingTest {
  private static final UUID ID = new UUID(1, 2);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      replacement-delay   | 90 S                 | 90s
      Replacement-Delay   | NEVER                | never
      replacement-paused-until | 2027-01-31T23:00+01:00 | 2027-01-31T22:00:00Z
      split-delay         | 0 ms                 | 0s
      rebuild-rate        | 64mib/s              | 64MiB
      max-missing-percent | 007                  | 7
      spare-reuse         | Any-Group            | any-group
      leader-zone         | EU-West              | eu-west
      leader-zone         | none                 | ''
      log-level           | WARN , raft = Debug  | warn,raft=debug
      """)
  void valueIsNormalized(String key, String text, String expected) {
    assertThat(ClusterSetting.fromKey(key).normalizeValue(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      replacement-delay           | 10      | replacement-delay: duration '10' must be
      spare-reuse                 | true    | must be same-group or any-group
      replacement-delay           | 500ms   | must be from 1s to 366d
      replacement-paused-until    | 22:00   | must be a time with its offset
      max-concurrent-replacements | 0       | must be an integer from 1 to 1000
      rebuild-rate                | 1KiB    | must be from 1MiB to 1TiB
      log-level                   | verbose | 'verbose' must be LEVEL or PACKAGE=LEVEL
      log-level                   | info,   | '' must be LEVEL or PACKAGE=LEVEL
      memory-budget               | 1GiB    | unknown setting 'memory-budget'; the settings are
      """)
  void invalidValueIsRefusedWithItsCause(String key, String text, String message) {
    assertThatThrownBy(
            () ->
                ClusterMetadata.EMPTY.changeSettings(
                    new ChangeSettingsRequest(ID, Map.of(key, text))))
        .isInstanceOf(PomeloException.class)
        .hasMessageContaining(message);
  }

  @Test
  void changesReachACopyAndAnEmptyValueRestoresTheDefault() {
    ClusterMetadata initial =
        ClusterMetadata.createInitial(
            ID, List.of(new NodeMetadata(0, 0, "a:1", "a:2")), List.of(0));
    ClusterMetadata changed =
        initial
            .changeSettings(
                new ChangeSettingsRequest(
                    ID, Map.of("replacement-delay", "10s", "log-level", "debug")))
            .changeSettings(new ChangeSettingsRequest(ID, Map.of("replacement-delay", "")));

    SettingTable copy =
        initial.applyUpdate(changed.getUpdateSince(initial.getVersion())).getSettings();

    assertThat(copy.getValue(ClusterSetting.REPLACEMENT_DELAY)).isEqualTo("5m");
    assertThat(copy.getValue(ClusterSetting.LOG_LEVEL)).isEqualTo("debug");
  }
}
