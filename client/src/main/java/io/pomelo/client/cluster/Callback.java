package io.pomelo.client.cluster;

import java.util.function.Consumer;

/** Receives the outcome of a request: exactly one call, on the event loop. */
public interface Callback<T> {
  void onResponse(T response);

  void onFailure(RequestException failure);

  static <T> Callback<T> of(
      Consumer<T> responseHandler, Consumer<RequestException> failureHandler) {
    return new Callback<T>() {
      @Override
      public void onResponse(T response) {
        responseHandler.accept(response);
      }

      @Override
      public void onFailure(RequestException failure) {
        failureHandler.accept(failure);
      }
    };
  }
}
