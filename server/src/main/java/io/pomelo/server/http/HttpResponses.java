package io.pomelo.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** Creates responses, all of which have the security headers. */
final class HttpResponses {
  /** Trusted types make the browser refuse every assignment of a string as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
          + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
          + "require-trusted-types-for 'script'; trusted-types 'none'";

  /** Defers loading Jackson's serializers, which scrapes and probes do not need. */
  private static final class MapperHolder {
    static final JsonMapper MAPPER =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .build();
  }

  private HttpResponses() {}

  static FullHttpResponse createResponse(String contentType, byte[] body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("cross-origin-resource-policy", "same-origin")
        .set("referrer-policy", "no-referrer")
        .set("x-content-type-options", "nosniff");
    return response;
  }

  static FullHttpResponse createJson(Object value) {
    return createResponse("application/json", MapperHolder.MAPPER.writeValueAsBytes(value));
  }

  static FullHttpResponse createText(HttpResponseStatus status, String line) {
    return createResponse("text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8))
        .setStatus(status);
  }
}
