package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** AUTHENTICATE: the first request after the TLS handshake. The response is empty. */
public record AuthenticateRequest(String name, Secret secret) implements Encodable {
  /** The request of a node, which its certificate identifies. */
  public static final AuthenticateRequest NODE = new AuthenticateRequest("", new Secret(""));

  public static AuthenticateRequest decode(ByteBuf source) {
    return new AuthenticateRequest(Wire.readString(source), Secret.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, name);
    secret.encode(target);
  }
}
