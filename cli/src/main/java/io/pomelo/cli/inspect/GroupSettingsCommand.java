package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo consumer-group configure}. */
@Command(
    name = "configure",
    description = "Show or change the settings that a group's RocketMQ gRPC consumers receive.")
final class GroupSettingsCommand implements Runnable {
  record SettingsView(
      String consumerGroup,
      boolean fifo,
      @Nullable Integer maxAttempts,
      List<Long> retryDelaysMs) {}

  @Parameters(paramLabel = "GROUP")
  private String group = "";

  @Option(
      names = "--fifo",
      negatable = true,
      description =
          "Deliver a key's next message only after the previous one is acknowledged. A change resets the other settings.")
  private @Nullable Boolean isFifo;

  @Option(
      names = "--max-attempts",
      paramLabel = "N",
      description =
          "Dead-letter a message after N failed deliveries; 0 for never (default: 17, and never with --fifo).")
  private @Nullable Integer maxAttempts;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public void run() {
    Limits.checkName("consumer group", group);
    try (PomeloClient client = clientOptions.openClient()) {
      AdminClient admin = client.newAdminClient();
      ClusterMetadata metadata = admin.describeCluster();
      GroupSettings current = GroupSettings.read(metadata, group);
      GroupSettings settings = applyOptions(current);
      if (!settings.equals(current)) {
        Map<String, String> attributes = settings.toAttributes();
        String retryTopic = TopicNames.getRetryTopic(group);
        if (metadata.findTopic(retryTopic) == null) {
          admin.createTopic(retryTopic, metadata.getGroups().size());
        }
        admin.changeTopicAttributes(retryTopic, attributes);
      }
      output.printObject(
          new SettingsView(
              group,
              settings.isFifo(),
              settings.maxAttempts() == GroupSettings.UNLIMITED_ATTEMPTS
                  ? null
                  : settings.maxAttempts(),
              settings.retryDelaysMs()));
    }
  }

  private GroupSettings applyOptions(GroupSettings current) {
    GroupSettings base =
        isFifo == null || isFifo == current.isFifo() ? current : GroupSettings.getDefault(isFifo);
    return maxAttempts == null
        ? base
        : new GroupSettings(
            base.isFifo(),
            maxAttempts == 0 ? GroupSettings.UNLIMITED_ATTEMPTS : maxAttempts,
            base.retryDelaysMs());
  }
}
