package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.LimitOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.CancelResult;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.inspection.TimerCount;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo timer}: one method per subcommand. */
@Command(name = "timer", description = "List, count and cancel delayed messages.")
public final class TimerCommand {
  record Cancellation(String timerHandle, String status) {}

  record TimerRow(
      String due,
      String state,
      String topic,
      @Nullable String key,
      @Nullable String timerHandle,
      String body) {
    TimerRow(MessageDetails timer) {
      this(
          MessageViews.formatTime(timer.deliverAtMs()),
          MessageViews.formatState(timer),
          timer.topic(),
          MessageViews.convertEmptyToNull(timer.key()),
          timer.timerHandle(),
          MessageViews.abbreviateBody(timer));
    }
  }

  record CountRow(String start, String end, long count) {
    CountRow(TimerCount interval) {
      this(
          MessageViews.formatTime(interval.startMs()),
          MessageViews.formatTime(interval.endMs()),
          interval.count());
    }
  }

  @Command(
      name = "list",
      description = "List the delayed messages that have not fired, by due time.")
  void listTimers(
      @Mixin QueryOptions query,
      @Mixin LimitOption limit,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      MessageSearch search = client.newAdminClient().getMessages().findTimers(query.toQuery());
      List<MessageDetails> timers =
          limit.truncateRows(
              output.awaitResult("Searching", search.readPageAsync(limit.getFetchCount())));
      output.printRows("timers", timers, MessageViews::toJson, TimerRow::new);
    }
  }

  @Command(
      name = "count",
      description = "Count the pending timers by due time, without cancelled ones.")
  void countTimers(
      @Option(
              names = "--interval",
              paramLabel = "DURATION",
              defaultValue = "1m",
              description = "Length of each row's interval (default: ${DEFAULT-VALUE}).")
          Duration interval,
      @Mixin TimeRangeOptions timeRange,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      MessageQuery range = timeRange.toQuery();
      output.printRows(
          "intervals",
          client.newAdminClient().getMessages().countTimers(range.fromMs(), range.toMs(), interval),
          Function.identity(),
          CountRow::new);
    }
  }

  @Command(
      name = "cancel",
      description = "Cancel a delayed message. Exits with 1 if it has already fired.")
  int cancelTimer(
      @Parameters(
              paramLabel = "HANDLE",
              description = "The timer_handle of its send result, or from 'timer list'.")
          String timerHandle,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      CancelResult result = client.newProducer().cancelTimer(timerHandle);
      output.printObject(new Cancellation(timerHandle, result.name().toLowerCase(Locale.ROOT)));
      return result == CancelResult.CANCELLED ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
