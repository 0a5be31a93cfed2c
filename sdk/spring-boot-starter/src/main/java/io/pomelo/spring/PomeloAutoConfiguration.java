package io.pomelo.spring;

import io.micrometer.core.instrument.MeterRegistry;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TransactionProducer;
import io.pomelo.micrometer.PomeloMetrics;
import java.io.IOException;
import java.util.Optional;
import javax.sql.DataSource;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;

/** Creates a client, a producer, the consumers of {@link PomeloListener} methods, and metrics. */
@AutoConfiguration(
    afterName = {
      "org.springframework.boot.actuate.autoconfigure.metrics.CompositeMeterRegistryAutoConfiguration",
      "org.springframework.boot.micrometer.metrics.autoconfigure.CompositeMeterRegistryAutoConfiguration"
    })
@EnableConfigurationProperties(PomeloProperties.class)
public final class PomeloAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  PomeloClient pomeloClient(PomeloProperties properties) throws IOException {
    PomeloClient client = properties.createClient();
    try {
      if (!properties.connectTopics().isEmpty()) {
        client.connect(properties.connectTopics().toArray(String[]::new));
      }
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  @Bean
  @ConditionalOnMissingBean
  Producer pomeloProducer(
      PomeloClient client, PomeloProperties properties, Optional<PomeloMetrics> metrics) {
    Producer producer = client.newProducer(properties.createProducerOptions());
    return metrics.map(monitor -> monitor.monitorProducer(producer)).orElse(producer);
  }

  @Bean
  ListenerContainer pomeloListeners(
      ConfigurableListableBeanFactory beans, PomeloClient client, Optional<PomeloMetrics> metrics) {
    return new ListenerContainer(beans, client, metrics.orElse(null));
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnBean(type = "io.micrometer.core.instrument.MeterRegistry")
  static final class MetricsConfiguration {
    @Bean
    @ConditionalOnMissingBean
    PomeloMetrics pomeloMetrics(MeterRegistry registry) {
      return new PomeloMetrics(registry);
    }
  }

  /** An application with several databases creates its own {@link PomeloTransactions}. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.jdbc.datasource.ConnectionHolder")
  static final class CommitTrackerConfiguration {
    @Bean
    static CommitTracker pomeloCommitTracker() {
      return new CommitTracker();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnProperty("pomelo.producer-group")
  static final class TransactionConfiguration {
    /** Never lazy, because it answers the checks of transactions that other instances left open. */
    @Bean
    @Lazy(false)
    @ConditionalOnMissingBean
    PomeloTransactions pomeloTransactions(
        PomeloClient client,
        PomeloProperties properties,
        DataSource database,
        Optional<PomeloMetrics> metrics) {
      return new PomeloTransactions(
          database,
          checker -> {
            TransactionProducer producer =
                client.newTransactionProducer(
                    properties.producerGroup(), checker, properties.createProducerOptions());
            return metrics.map(monitor -> monitor.monitorProducer(producer)).orElse(producer);
          });
    }
  }
}
