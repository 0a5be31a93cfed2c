package io.pomelo.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ExclusionProbeTest {
  private record Query(long knownVersion, NodeRequestSender.Callback callback) {}

  private final ManualClock clock = new ManualClock();
  private final List<Query> queries = new ArrayList<>();
  private final BootstrapPlan plan =
      new BootstrapPlan(
          new UUID(1, 2),
          List.of(new NodeDescriptor(0, 0, new UUID(3, 4), "a:7400", "a:7401")),
          List.of(0));
  private final ClusterMetadata initial = plan.createInitialMetadata();
  private final Topology extended =
      Topology.createInitial(
          List.of(initial.getNodes().getFirst(), new NodeMetadata(3, 1, "b:7400", "b:7401")),
          List.of(0));
  private final ClusterMetadata applied =
      initial.changeTopology(extended.nodes(), extended.groups(), List.of(0));
  private final ExclusionProbe probe = createProbe(1);

  @Test
  void foundingGroupNeitherAsksNorWaits() {
    ExclusionProbe foundingProbe = createProbe(0);
    foundingProbe.poll();

    assertThat(queries).isEmpty();
    assertThat(foundingProbe.isPending()).isFalse();
    assertThat(foundingProbe.isExclusionRefuted()).isTrue();
  }

  @Test
  void silentGroupDelaysTheStartByThreeSeconds() {
    probe.poll();
    clock.advanceMs(2999);
    assertThat(probe.isPending()).isTrue();

    clock.advanceMs(1);

    assertThat(probe.isPending()).isFalse();
  }

  @Test
  void stoppedGroupNeitherDelaysTheStartNorEndsAnExclusion() {
    probe.poll();

    queries
        .getLast()
        .callback()
        .onFailure(ErrorCode.CONNECTION_FAILED, new ErrorResponse(ErrorResponse.NO_LEADER, ""));

    assertThat(probe.isPending()).isFalse();
    assertThat(probe.isExclusionRefuted()).isFalse();
  }

  @Test
  void onlyALaterGenerationWithoutTheGroupExcludesIt() {
    ClusterMetadata restored = initial.skipToVersion(RestoreGeneration.getFirstValue(2));

    assertThat(isExcludedByAnswer(initial)).as("lagging node").isFalse();
    assertThat(isExcludedByAnswer(applied.skipToVersion(RestoreGeneration.getFirstValue(1))))
        .isFalse();
    assertThat(isExcludedByAnswer(restored)).isTrue();
    assertThat(isExcludedByAnswer(restored)).as("empty response").isTrue();
    assertThat(isExcludedByAnswer(initial)).as("second restore").isFalse();
  }

  private boolean isExcludedByAnswer(ClusterMetadata metadata) {
    clock.advanceMs(1000);
    probe.poll();
    Query query = queries.removeLast();
    ByteBuf body = Unpooled.buffer();
    metadata.getUpdateSince(query.knownVersion()).encode(body);
    query.callback().onResponse(body);
    assertThat(probe.isExclusionRefuted()).isNotEqualTo(probe.isExcluded());
    return probe.isExcluded();
  }

  private ExclusionProbe createProbe(int groupId) {
    return new ExclusionProbe(
        groupId,
        () -> plan.mergeTopology(applied.getTopology()),
        () -> applied,
        (_, _, body, callback) ->
            queries.add(new Query(((GetMetadataRequest) body).knownVersion(), callback)),
        clock);
  }
}
