package io.pomelo.spring;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.PomeloClient;
import io.pomelo.micrometer.PomeloMetrics;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;

/** Runs one consumer for each {@link PomeloListener} method while the application runs. */
final class ListenerContainer implements SmartLifecycle {
  private final ConfigurableListableBeanFactory beans;
  private final PomeloClient client;
  private final @Nullable PomeloMetrics metrics;
  private final List<Consumer> consumers = new ArrayList<>();

  ListenerContainer(
      ConfigurableListableBeanFactory beans, PomeloClient client, @Nullable PomeloMetrics metrics) {
    this.beans = beans;
    this.client = client;
    this.metrics = metrics;
  }

  @Override
  public synchronized void start() {
    for (String name : beans.getBeanDefinitionNames()) {
      Class<?> type = AutoProxyUtils.determineTargetClass(beans, name);
      if (type != null && !ScopedProxyUtils.isScopedTarget(name)) {
        MethodIntrospector.selectMethods(type, ListenerContainer::findListener)
            .forEach(
                (method, listener) ->
                    consumers.add(startConsumer(beans.getBean(name), method, listener)));
      }
    }
  }

  /** The consumers finish their running calls concurrently, before any bean is destroyed. */
  @Override
  public synchronized void stop() {
    for (Consumer consumer : consumers) {
      var unused = consumer.closeAsync();
    }
    consumers.forEach(Consumer::close);
    consumers.clear();
  }

  @Override
  public synchronized boolean isRunning() {
    return !consumers.isEmpty();
  }

  private static @Nullable PomeloListener findListener(Method method) {
    return AnnotatedElementUtils.findMergedAnnotation(method, PomeloListener.class);
  }

  private Consumer startConsumer(Object bean, Method method, PomeloListener listener) {
    ListenerMethod target = new ListenerMethod(bean, method);
    String group = resolvePlaceholders(listener.group());
    ConsumerBuilder builder = configureConsumer(client.newConsumer(group), listener);
    if (ListenerMethod.takesBatch(method)) {
      BatchHandler handler = target::invokeWith;
      return builder.startBatch(
          metrics == null ? handler : metrics.monitorBatchHandler(group, handler));
    }
    MessageHandler handler = target.createHandler();
    return builder.start(metrics == null ? handler : metrics.monitorHandler(group, handler));
  }

  private ConsumerBuilder configureConsumer(ConsumerBuilder builder, PomeloListener listener) {
    for (String topic : listener.topics()) {
      if (listener.filter().isEmpty()) {
        builder.topics(resolvePlaceholders(topic));
      } else {
        builder.filteredTopic(resolvePlaceholders(topic), resolvePlaceholders(listener.filter()));
      }
    }
    if (listener.concurrency() != 0) {
      builder.concurrency(listener.concurrency());
    }
    if (listener.deadLetterAfter() != 0) {
      builder.deadLetterAfter(listener.deadLetterAfter());
    }
    return listener.ordered() ? builder.ordered() : builder.unordered();
  }

  private String resolvePlaceholders(String text) {
    return Objects.requireNonNull(beans.resolveEmbeddedValue(text), text);
  }
}
