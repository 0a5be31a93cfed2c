package io.pomelo.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.pomelo.client.Credentials;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.security.NodeSecurity;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides who may use the HTTP port. */
final class AccessGuard {
  /** The values of Sec-Fetch-Site for the console's own requests, and for typed URLs. */
  private static final Set<String> TRUSTED_SITES = Set.of("same-origin", "none");

  private static final Pattern PORT_AND_BRACKETS = Pattern.compile("^\\[|]?(:\\d*)?$");

  private static final String BASIC_SCHEME = "Basic ";

  private final NodeConfig config;
  private final @Nullable NodeSecurity security;

  AccessGuard(NodeConfig config, @Nullable NodeSecurity security) {
    this.config = config;
    this.security = security;
  }

  /** Returns the sender's credentials if they permit monitoring, or null on an unsecured node. */
  @Nullable Credentials authorizeRequest(HttpRequest request) {
    if (security == null) {
      return null;
    }
    String[] fields =
        decodeBasicToken(request.headers().get(HttpHeaderNames.AUTHORIZATION, "")).split(":", 2);
    if (fields.length < 2) {
      throw new HttpException(
          HttpResponseStatus.UNAUTHORIZED,
          "expected HTTP Basic authentication with a credential's name and secret");
    }
    security.authenticate(fields[0], fields[1]).checkPermission(Privilege.MONITOR);
    return security.createCredentials(fields[0], fields[1]);
  }

  /** Returns an empty string for another scheme or a malformed token. */
  private static String decodeBasicToken(String authorization) {
    if (!authorization.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
      return "";
    }
    try {
      return new String(
          Base64.getDecoder().decode(authorization.substring(BASIC_SCHEME.length()).strip()),
          UTF_8);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  /**
   * Refuses what another web site makes an operator's browser send. A site can link to the console,
   * but can neither start a query, nor read a loopback node by rebinding its own name to it.
   */
  void checkOrigin(HttpRequest request, String path) {
    String authority = request.headers().get(HttpHeaderNames.HOST, "");
    String host = PORT_AND_BRACKETS.matcher(authority).replaceAll("").toLowerCase(Locale.ROOT);
    if (security == null
        && HostPort.isLoopback(config.listenHost())
        && !HostPort.isLoopback(host)
        && !host.equals(config.clientAddress().host())) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "the Host header is '"
              + authority
              + "', but must name localhost, a loopback address or the advertised-host");
    }
    String site = request.headers().get("sec-fetch-site", "none");
    if (!TRUSTED_SITES.contains(site) && !path.equals("/")) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "Sec-Fetch-Site is '" + site + "', but other origins may request only /");
    }
  }
}
