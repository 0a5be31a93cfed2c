package io.pomelo.migration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Properties;
import org.junit.jupiter.api.Test;

class HalfMessagesTest {
  @Test
  void refusesABrokerOnlyIfItWritesHalfMessagesToRocksDb() {
    Properties settings = new Properties();
    HalfMessages.checkBroker("a", settings);
    settings.setProperty("transRocksDBEnable", "true");
    settings.setProperty("transWriteOriginTransHalfEnable", "true");
    HalfMessages.checkBroker("a", settings);

    settings.setProperty("transWriteOriginTransHalfEnable", "false");

    assertThatThrownBy(() -> HalfMessages.checkBroker("a", settings))
        .isInstanceOf(MigrationException.class)
        .hasMessageContainingAll("'a'", "transWriteOriginTransHalfEnable=true");
  }
}
