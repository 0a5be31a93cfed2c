package io.pomelo.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test runs, and is reported as skipped if it fails for the
 * stated reason. It fails the build if it passes, or if it fails for another reason.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The NAME in {@code journal/bugs/NAME.md}. */
  String bug();

  /** A regular expression that must be found in the failure's class name and message. */
  String message();
}
