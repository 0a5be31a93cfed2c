package io.pomelo.broker.move;

import io.pomelo.broker.core.Command;
import java.util.function.Consumer;

/** Registers the commands of moves, which all need the same checks and accounting. */
@FunctionalInterface
interface CommandRegistry {
  /** {@code handler} runs once per command, when indexes and schedule queues have capacity. */
  void registerCommand(int commandType, Consumer<Command> handler);
}
