package io.pomelo.simulation.fault;

import io.pomelo.simulation.network.Host;
import java.util.ArrayList;
import java.util.List;

/** The actions that end a fault with several parts. */
public final class UndoList implements Runnable {
  private final List<Runnable> actions = new ArrayList<>();

  UndoList addAction(Runnable action) {
    actions.add(action);
    return this;
  }

  /** Blocks what {@code sources} send to {@code targets}, until this list runs. */
  UndoList blockDirection(List<Host> sources, List<Host> targets) {
    sources.forEach(source -> targets.forEach(target -> addAction(source.blockTarget(target))));
    return this;
  }

  public UndoList blockBothDirections(List<Host> firstSide, List<Host> secondSide) {
    return blockDirection(firstSide, secondSide).blockDirection(secondSide, firstSide);
  }

  @Override
  public void run() {
    actions.forEach(Runnable::run);
    actions.clear();
  }
}
