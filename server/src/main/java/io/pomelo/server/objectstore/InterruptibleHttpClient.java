package io.pomelo.server.objectstore;

import java.io.IOException;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Reports every interrupted request as an {@link IOException}, which the SDK retries.
 *
 * <p>The JDK closes a socket when a virtual thread's blocked write is interrupted. Closing a TLS
 * socket writes an alert, so with a full send buffer, the two recurse until the stack overflows.
 * The socket is closed while the stack unwinds.
 */
record InterruptibleHttpClient(SdkHttpClient delegate) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    ExecutableHttpRequest executable = delegate.prepareRequest(request);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        try {
          return executable.call();
        } catch (StackOverflowError e) {
          if (!Thread.currentThread().isInterrupted()) {
            throw e;
          }
          throw new IOException("the request was interrupted while its send buffer was full", e);
        }
      }

      @Override
      public void abort() {
        executable.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
