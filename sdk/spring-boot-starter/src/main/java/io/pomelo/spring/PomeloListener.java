package io.pomelo.spring;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a bean's method the handler of a consumer. The method returns {@code void}, and takes a
 * {@code ReceivedMessage}, a body as {@code String} or {@code byte[]}, or a {@code
 * List<ReceivedMessage>}. Returning acknowledges, and throwing causes a retry. Strings may contain
 * property placeholders.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface PomeloListener {
  /** The consumer group. */
  String group();

  String[] topics();

  /** A SQL92 condition on the tag and the properties, such as {@code TAGS = 'paid'}. */
  String filter() default "";

  /** Whether the messages of one key are handled serially and in order. */
  boolean ordered() default true;

  /** The limit of concurrent calls, or 0 for the client's default. */
  int concurrency() default 0;

  /** The number of failed calls that makes a dead letter, or 0 for the client's default. */
  int deadLetterAfter() default 0;
}
