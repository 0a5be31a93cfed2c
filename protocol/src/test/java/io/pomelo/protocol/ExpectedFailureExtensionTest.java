package io.pomelo.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @Test
  void statedFailureSkipsTheTest() throws Exception {
    assertThat(runMarkedTest(() -> fail("offset 17 is missing")))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void otherFailureFailsTheTest() throws Exception {
    assertThat(runMarkedTest(() -> fail("connection refused")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("does not match");
  }

  @Test
  void passFailsTheTest() throws Exception {
    assertThat(runMarkedTest(() -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("remove its @ExpectedFailure");
  }

  @ExpectedFailure(bug = "example", message = "offset \\d+ is missing")
  private Throwable runMarkedTest(Invocation<Void> test) throws NoSuchMethodException {
    ExpectedFailure expected =
        getClass()
            .getDeclaredMethod("runMarkedTest", Invocation.class)
            .getAnnotation(ExpectedFailure.class);
    return catchThrowable(() -> ExpectedFailureExtension.requireFailure(test, expected));
  }
}
