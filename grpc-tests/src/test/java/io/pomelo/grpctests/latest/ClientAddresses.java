package io.pomelo.grpctests.latest;

import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.server.cluster.LocalCluster;
import java.util.List;
import java.util.stream.Collectors;

/** The comma-separated addresses with which native and RocketMQ clients are configured. */
record ClientAddresses(String servers, String rocketMqAddresses) {
  static ClientAddresses of(List<LocalCluster> regions) {
    return new ClientAddresses(
        regions.stream().map(LocalCluster::getServers).collect(Collectors.joining(",")),
        regions.stream().map(GrpcTarget::listAddresses).collect(Collectors.joining(",")));
  }
}
