package io.pomelo.storage.queue;

import java.util.Arrays;

/** A value for each dense id, and their minimum, in a tournament tree that allocates nothing. */
final class MinimumTree {
  static final long NO_VALUE = Long.MAX_VALUE;

  /** Node {@code i} is the minimum of {@code 2i} and {@code 2i + 1}; the upper half are leaves. */
  private long[] nodes = {NO_VALUE, NO_VALUE};

  long getMinimum() {
    return nodes[1];
  }

  int findMinimumId() {
    int node = 1;
    while (node < getLeafCount()) {
      node = nodes[2 * node] == nodes[node] ? 2 * node : 2 * node + 1;
    }
    return node - getLeafCount();
  }

  long getValue(int id) {
    return id < getLeafCount() ? nodes[getLeafCount() + id] : NO_VALUE;
  }

  void setValue(int id, long value) {
    if (value == NO_VALUE && id >= getLeafCount()) {
      return;
    }
    while (id >= getLeafCount()) {
      doubleCapacity();
    }
    long minimum = value;
    for (int node = getLeafCount() + id; node > 0 && nodes[node] != minimum; node /= 2) {
      nodes[node] = minimum;
      minimum = Math.min(minimum, nodes[node ^ 1]);
    }
  }

  /** Makes the root's left child the root, while the right one has no value. */
  void trimCapacity() {
    while (getLeafCount() > 1 && nodes[3] == NO_VALUE) {
      long[] halved = new long[getLeafCount()];
      for (int width = 1; width < halved.length; width *= 2) {
        System.arraycopy(nodes, 2 * width, halved, width, width);
      }
      nodes = halved;
    }
  }

  private int getLeafCount() {
    return nodes.length / 2;
  }

  /** Makes the tree the left child of a new root. */
  private void doubleCapacity() {
    long[] grown = new long[2 * nodes.length];
    Arrays.fill(grown, NO_VALUE);
    for (int width = 1; width < nodes.length; width *= 2) {
      System.arraycopy(nodes, width, grown, 2 * width, width);
    }
    grown[1] = nodes[1];
    nodes = grown;
  }
}
