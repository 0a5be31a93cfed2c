package io.pomelo.server.objectstore;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

class InterruptibleHttpClientTest {
  private static final class OverflowingClient implements SdkHttpClient, ExecutableHttpRequest {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      return this;
    }

    @Override
    public HttpExecuteResponse call() {
      throw new StackOverflowError();
    }

    @Override
    public void abort() {}

    @Override
    public void close() {}
  }

  @Test
  void stackOverflowIsAnIoFailureOnlyAfterAnInterrupt() {
    ExecutableHttpRequest request =
        new InterruptibleHttpClient(new OverflowingClient())
            .prepareRequest(HttpExecuteRequest.builder().build());
    assertThatThrownBy(request::call).isInstanceOf(StackOverflowError.class);

    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(request::call).isInstanceOf(IOException.class);
    } finally {
      Thread.interrupted();
    }
  }
}
