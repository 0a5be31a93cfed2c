package io.pomelo.protocol;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the result of a test method that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    requireFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  static void requireFailure(Invocation<Void> invocation, ExpectedFailure expected) {
    try {
      invocation.proceed();
    } catch (TestAbortedException failedAssumption) {
      throw failedAssumption;
    } catch (Throwable failure) {
      if (Pattern.compile(expected.message(), Pattern.DOTALL).matcher(failure.toString()).find()) {
        throw new TestAbortedException("expected failure: " + expected.bug(), failure);
      }
      throw new AssertionError(
          "the failure does not match '%s' of bug %s".formatted(expected.message(), expected.bug()),
          failure);
    }
    throw new AssertionError(
        "the test of bug %s passed; remove its @ExpectedFailure".formatted(expected.bug()));
  }
}
