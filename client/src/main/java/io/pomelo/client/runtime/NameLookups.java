package io.pomelo.client.runtime;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.resolver.DefaultHostsFileEntriesResolver;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsServerAddressStreamProvider;
import io.netty.resolver.dns.DnsServerAddressStreamProviders;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Blocking lookups of a host name. They return no address if they fail. */
final class NameLookups {
  private NameLookups() {}

  static List<InetAddress> lookUpCached(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** Reads the hosts file and asks the system's name servers. An IP address needs neither. */
  static List<InetAddress> lookUpUncached(String host) {
    return NetUtil.createByteArrayFromIpAddressString(host) != null
        ? List.of()
        : lookUpUncached(host, DnsServerAddressStreamProviders.platformDefault());
  }

  static List<InetAddress> lookUpUncached(String host, DnsServerAddressStreamProvider nameServers) {
    EventLoopGroup eventLoops = NettyRuntime.createEventLoops(1);
    try (DnsNameResolver resolver =
        new DnsNameResolverBuilder(eventLoops.next())
            .datagramChannelType(NioDatagramChannel.class)
            .hostsFileEntriesResolver(new DefaultHostsFileEntriesResolver())
            .nameServerProvider(nameServers)
            .build()) {
      Future<List<InetAddress>> addresses = resolver.resolveAll(host).awaitUninterruptibly();
      return addresses.isSuccess() ? addresses.getNow() : List.of();
    } finally {
      NettyRuntime.stopEventLoops(eventLoops);
    }
  }
}
