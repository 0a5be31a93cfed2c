package io.pomelo.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with an error status. */
final class HttpException extends RuntimeException {
  private final HttpResponseStatus status;

  HttpException(HttpResponseStatus status, String message) {
    super(message);
    this.status = status;
  }

  HttpResponseStatus getStatus() {
    return status;
  }
}
