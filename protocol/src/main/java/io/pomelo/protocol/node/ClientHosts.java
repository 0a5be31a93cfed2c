package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import java.net.InetSocketAddress;
import java.util.Set;

/**
 * The hosts that have a connection to a node's RocketMQ port: the body of REPORT_CLIENT_HOSTS, and
 * the response to GET_CLIENT_HOSTS.
 *
 * @param responsiveIds the hosts from which the node has just received data
 * @param silentIds the hosts that do not answer its probes
 */
public record ClientHosts(Set<Long> responsiveIds, Set<Long> silentIds) implements Encodable {
  public static final ClientHosts NONE = new ClientHosts(Set.of(), Set.of());

  public static long computeHostId(InetSocketAddress client) {
    return KeyHash.hashKey(client.getAddress().getAddress());
  }

  public static ClientHosts decode(ByteBuf source) {
    return new ClientHosts(readIds(source), readIds(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, responsiveIds, ByteBuf::writeLong);
    Wire.writeList(target, silentIds, ByteBuf::writeLong);
  }

  private static Set<Long> readIds(ByteBuf source) {
    return Set.copyOf(Wire.readList(source, ByteBuf::readLong));
  }
}
