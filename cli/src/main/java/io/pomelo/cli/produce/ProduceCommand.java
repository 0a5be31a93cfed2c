package io.pomelo.cli.produce;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.OutputFormat;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.ShutdownHook;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.TopicNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo produce}. One thread reads and sends, while the main thread prints the results. */
@Command(
    name = "produce",
    description = "Send JSON Lines from standard input, and print one result per line.",
    footer = {
      "",
      "Fields of a line: body; optionally key, tag, properties, delay_ms or deliver_at_ms, and",
      "transaction (commit, rollback or open). Example:",
      "  echo '{\"key\":\"order-1\",\"body\":\"paid\"}' | pomelo produce orders"
    })
public final class ProduceCommand implements Callable<Integer> {
  static final class SingleMessageOptions {
    @Option(
        names = "--body",
        required = true,
        paramLabel = "TEXT",
        description = "Send one message instead of reading standard input.")
    private String body = "";

    @Option(names = "--key", paramLabel = "KEY", description = "Order key of that message.")
    private String key = "";

    @Option(names = "--tag", paramLabel = "TAG", description = "Tag of that message.")
    private String tag = "";

    @Option(names = "--delay", paramLabel = "DURATION", description = "Delay of that message.")
    private Duration delay = Duration.ZERO;

    InputLine toInputLine(String topic) {
      return new InputLine(
          Message.builder(topic).body(body).key(key).tag(tag).delay(delay).build(), null);
    }
  }

  @Parameters(paramLabel = "TOPIC")
  private String topic = "";

  @Option(
      names = "--producer-group",
      paramLabel = "NAME",
      description = "Producer group of the lines that have a transaction field.")
  private @Nullable String producerGroup;

  @ArgGroup(exclusive = false)
  private @Nullable SingleMessageOptions singleMessage;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final OutputOption output = new OutputOption(OutputFormat.JSON);

  @Override
  public Integer call() throws InterruptedException {
    TopicNames.checkName(topic);
    try (PomeloClient client = clientOptions.openClient()) {
      LineSender sender = new LineSender(openProducer(client));
      ResultPrinter printer = new ResultPrinter(output.getOut(), output.isJson());
      InputGate gate = new InputGate(sender, printer);
      CompletableFuture<Void> printing = new CompletableFuture<>();
      try (ShutdownHook _ = new ShutdownHook(() -> finishSentLines(gate, printing))) {
        CompletableFuture<Void> input =
            CompletableFuture.runAsync(
                () -> sendInput(gate), Thread.ofPlatform().name("produce-input").daemon()::start);
        try {
          printer.printResults(gate::beginClose);
        } finally {
          printing.complete(null);
        }
        input.join();
      }
      printer.checkAllAcknowledged();
      return ExitCode.OK;
    }
  }

  /** This command has no database to answer checks from, so it leaves them to other producers. */
  private Producer openProducer(PomeloClient client) {
    ProducerOptions options =
        ProducerOptions.DEFAULT.withSendTimeout(clientOptions.getTimeout()).withCheckConcurrency(0);
    return producerGroup == null
        ? client.newProducer(options)
        : client.newTransactionProducer(producerGroup, _ -> TransactionState.UNKNOWN, options);
  }

  /**
   * A line needs a send and a decision. The wait is bounded, because standard output may be
   * blocked.
   */
  private void finishSentLines(InputGate gate, CompletableFuture<Void> printing) {
    gate.beginClose();
    printing
        .completeOnTimeout(null, 2 * clientOptions.getTimeout().toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void sendInput(InputGate gate) {
    try {
      SingleMessageOptions message = singleMessage;
      if (message != null) {
        gate.trySendLine(1, () -> message.toInputLine(topic));
        return;
      }
      LineReader reader = new LineReader(System.in, InputLineParser.MAX_LINE_BYTES);
      InputLineParser parser = new InputLineParser(topic);
      while (reader.readNextLine()) {
        if (!gate.trySendLine(reader.getLineNumber(), () -> parser.parseLine(reader.getLine()))) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read standard input: " + e.getMessage(), e);
    } finally {
      gate.close();
    }
  }
}
