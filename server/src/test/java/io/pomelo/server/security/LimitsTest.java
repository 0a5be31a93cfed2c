package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.protocol.ManualClock;
import io.pomelo.server.config.SecurityOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
  private final ConnectionLimits limits =
      new ConnectionLimits(new SecurityOptions(null, 2, 4, Duration.ofMinutes(1)));

  @Test
  void closedConnectionFreesItsPermit() {
    EmbeddedChannel first = createChannel(1);
    EmbeddedChannel excess = createChannel(1);
    assertThat(limits.admitChannel(first)).isTrue();
    assertThat(limits.admitChannel(createChannel(1))).isTrue();
    assertThat(limits.admitChannel(excess)).isFalse();
    assertThat(excess.isOpen()).isFalse();

    var _ = first.close();

    assertThat(limits.admitChannel(createChannel(1))).isTrue();
  }

  @Test
  void connectionsLeaveDescriptorsForFiles() {
    ConnectionLimits lowLimits = new ConnectionLimits(SecurityOptions.DEFAULT, () -> 4096);

    assertThat(
            IntStream.range(0, 3100).filter(_ -> lowLimits.admitChannel(createChannel(1))).count())
        .isEqualTo(3072);
  }

  @Test
  void relayedClientHoldsTwoDescriptorsUntilItCloses() {
    ConnectionLimits lowLimits = new ConnectionLimits(SecurityOptions.DEFAULT, () -> 6);
    EmbeddedChannel relayed = createChannel(1);
    EmbeddedChannel refused = createChannel(1);
    assertThat(lowLimits.admitChannel(relayed) && lowLimits.admitRelay(relayed)).isTrue();
    assertThat(lowLimits.admitChannel(refused)).isTrue();

    assertThat(lowLimits.admitChannel(createChannel(1))).isFalse();
    assertThat(lowLimits.admitRelay(refused)).isFalse();
    assertThat(refused.isOpen()).isFalse();

    var _ = relayed.close();
    assertThat(IntStream.range(0, 4).filter(_ -> lowLimits.admitChannel(createChannel(1))))
        .hasSize(3);
  }

  @Test
  void trafficInEitherDirectionPreventsTheIdleTimeout() {
    EmbeddedChannel channel = createChannel(1);
    limits.admitChannel(channel);
    channel.writeInbound("request");
    advanceSeconds(channel, 60);
    channel.writeOutbound("push");
    advanceSeconds(channel, 60);
    assertThat(channel.isOpen()).isTrue();

    advanceSeconds(channel, 60);

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void oneAddressCannotTakeAllUnauthenticatedConnections() {
    UnauthenticatedChannels channels = new UnauthenticatedChannels(4);

    assertThat(
            IntStream.of(1, 1, 2, 3, 4, 5)
                .mapToObj(host -> channels.admitChannel(createChannel(host))))
        .containsExactly(true, false, true, true, true, false);
  }

  @Test
  void onlyAnUnauthenticatedConnectionTimesOut() {
    UnauthenticatedChannels channels = new UnauthenticatedChannels(4);
    EmbeddedChannel authenticated = createChannel(1);
    EmbeddedChannel silent = createChannel(1);
    channels.admitChannel(authenticated);
    channels.removeChannel(authenticated);
    assertThat(channels.admitChannel(silent)).isTrue();

    advanceSeconds(authenticated, 10);
    advanceSeconds(silent, 10);

    assertThat(authenticated.isOpen()).isTrue();
    assertThat(silent.isOpen()).isFalse();
    assertThat(channels.admitChannel(createChannel(1))).isTrue();
  }

  @Test
  void bucketAllowsOneSecondOfBurstAndRepaysAnOverdraft() {
    ManualClock clock = new ManualClock();
    Quota bucket = new Quota(clock, 100);
    clock.advanceMs(60_000);
    bucket.takeTokens(99);
    assertThat(bucket.allowsCharge(201)).isTrue();

    bucket.takeTokens(201);

    clock.advanceMs(990);
    assertThat(bucket.allowsCharge(1)).isFalse();
    clock.advanceMs(30);
    assertThat(bucket.allowsCharge(1)).isTrue();
    clock.advanceMs(1970);
    assertThat(bucket.allowsCharge(201)).isFalse();
    clock.advanceMs(30);
    assertThat(bucket.allowsCharge(201)).isTrue();
  }

  private static EmbeddedChannel createChannel(int hostNumber) {
    EmbeddedChannel channel =
        new EmbeddedChannel(DefaultChannelId.newInstance()) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral("127.0.0." + hostNumber), 1);
          }
        };
    channel.freezeTime();
    return channel;
  }

  private static void advanceSeconds(EmbeddedChannel channel, long seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}
