package io.pomelo.cli.admin;

import io.pomelo.cli.ClientOptions;
import io.pomelo.cli.OutputOption;
import io.pomelo.client.CancelResult;
import io.pomelo.client.PomeloClient;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code pomelo timer}: one method per subcommand. */
@Command(name = "timer", description = "Manage delayed messages.")
public final class TimerCommand {
  record Cancellation(String timerHandle, String status) {}

  @Command(
      name = "cancel",
      description = "Cancel a delayed message. Exits with 1 if it has already fired.")
  int cancelTimer(
      @Parameters(paramLabel = "HANDLE", description = "The timer_handle of its send result.")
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
