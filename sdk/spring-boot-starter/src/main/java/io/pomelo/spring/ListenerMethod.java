package io.pomelo.spring;

import io.pomelo.client.MessageHandler;
import io.pomelo.client.ReceivedMessage;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.ResolvableType;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.scheduling.annotation.Async;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Calls a {@link PomeloListener} method through its bean's proxy. */
final class ListenerMethod {
  private static final Map<Class<?>, Function<ReceivedMessage, Object>> CONVERTERS =
      Map.of(
          ReceivedMessage.class, message -> message,
          String.class, ReceivedMessage::getBodyAsString,
          byte[].class, ReceivedMessage::getBody);

  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerMethod.class);
  private static final boolean HAS_SPRING_JDBC =
      ClassUtils.isPresent(
          "org.springframework.jdbc.datasource.ConnectionHolder",
          ListenerMethod.class.getClassLoader());

  private final Supplier<Object> proxy;
  private final Method method;

  /** Whether the method has run a transaction that could not be checked before its commit. */
  private volatile boolean requiresSingleMessages;

  /** {@code proxy} returns the final form of {@code bean}, which may still be in creation. */
  ListenerMethod(Object bean, Method method, Supplier<Object> proxy) {
    if (method.getParameterCount() != 1
        || !(takesBatch(method) || CONVERTERS.containsKey(method.getParameterTypes()[0]))) {
      throw new IllegalStateException(
          method + " must take one ReceivedMessage, List<ReceivedMessage>, String or byte[]");
    }
    if (method.getReturnType() != void.class
        || AnnotatedElementUtils.hasAnnotation(method, Async.class)
        || AnnotatedElementUtils.hasAnnotation(AopUtils.getTargetClass(bean), Async.class)) {
      throw new IllegalStateException(
          method + " must return void and must not be @Async, because returning acknowledges");
    }
    this.proxy = proxy;
    this.method = AopUtils.selectInvocableMethod(method, bean.getClass());
    ReflectionUtils.makeAccessible(this.method);
  }

  static boolean takesBatch(Method method) {
    ResolvableType type = ResolvableType.forMethodParameter(method, 0);
    return type.resolve() == List.class && type.resolveGeneric() == ReceivedMessage.class;
  }

  MessageHandler createHandler() {
    Function<ReceivedMessage, Object> converter =
        Objects.requireNonNull(CONVERTERS.get(method.getParameterTypes()[0]));
    return message -> invokeAndDetectAbort(converter.apply(message), /* hasSingleMessage= */ true);
  }

  void invokeWithBatch(List<ReceivedMessage> messages) throws Exception {
    if (!HAS_SPRING_JDBC || messages.size() == 1) {
      invokeAndDetectAbort(messages, messages.size() == 1);
    } else if (requiresSingleMessages) {
      for (ReceivedMessage message : messages) {
        invokeAndDetectAbort(Collections.singletonList(message), /* hasSingleMessage= */ true);
      }
    } else {
      invokeAndCheckTransactions(messages);
    }
  }

  private void invokeAndCheckTransactions(List<ReceivedMessage> messages) throws Exception {
    BatchTransactions batch = BatchTransactions.beginBatch();
    try (batch) {
      invokeAndDetectAbort(messages, /* hasSingleMessage= */ false);
    }
    if (batch.hasUncheckedTransaction()) {
      requiresSingleMessages = true;
      String reason =
          method
              + " uses a transaction that no JDBC or JPA transaction manager bean has begun, so a rollback of a batch cannot be detected; it gets single messages from now on";
      LOGGER.warn(reason);
      throw new IllegalStateException(reason);
    }
  }

  /**
   * A method may ignore the failed statement of a duplicate. If that aborts its transaction, the
   * other messages must be retried, but a single one must still be acknowledged.
   */
  private void invokeAndDetectAbort(Object argument, boolean hasSingleMessage) throws Exception {
    AbortDetector detector = AbortDetector.beginCall(hasSingleMessage);
    try (detector) {
      invokeWith(argument);
    }
    Optional<SQLException> abortCause = detector.findAbortCause();
    if (abortCause.isPresent()) {
      throw new IllegalStateException(
          method
              + " has returned after a failed statement, and the database may have rolled back its transaction",
          abortCause.get());
    }
  }

  private void invokeWith(Object argument) throws Exception {
    try {
      method.invoke(proxy.get(), argument);
    } catch (InvocationTargetException e) {
      ReflectionUtils.rethrowException(e.getTargetException());
    }
  }
}
