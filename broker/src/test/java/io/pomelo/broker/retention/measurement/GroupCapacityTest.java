package io.pomelo.broker.retention.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.machine.ReplicatedLog;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class GroupCapacityTest {
  private boolean isLeader = true;

  @Test
  void quotaCapacityOfAnEarlierTermRisesWithTheDisk() {
    GroupCapacity capacity = new GroupCapacity(createReplica(), 1000);
    capacity.recordSample(300, /* isShortOfSpace= */ false, 0);
    capacity.recordSample(300, /* isShortOfSpace= */ false, 2000);
    assertThat(capacity.getQuotaCapacityBytes()).isEqualTo(300);

    isLeader = false;
    capacity.recordSample(1000, /* isShortOfSpace= */ false, 4000);

    assertThat(capacity.getQuotaCapacityBytes()).isEqualTo(1000);
  }

  private ReplicatedLog createReplica() {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "isLeader" -> isLeader;
                  case "getMajorityCapacityBytes" -> 0L;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
