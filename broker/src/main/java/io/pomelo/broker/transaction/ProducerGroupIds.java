package io.pomelo.broker.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/**
 * Reference-counted ids for the producer groups of open transactions, so that a row can name one.
 */
final class ProducerGroupIds {
  private final List<String> names = new ArrayList<>();
  private final Map<String, Integer> idsByName = new HashMap<>();
  private final IntArrayList referenceCounts = new IntArrayList();
  private final IntArrayList freeIds = new IntArrayList();

  /** Returns a copy that supports only {@link #getName}. */
  ProducerGroupIds takeSnapshot() {
    ProducerGroupIds snapshot = new ProducerGroupIds();
    snapshot.names.addAll(names);
    return snapshot;
  }

  String getName(int id) {
    return names.get(id);
  }

  int acquireId(String name) {
    Integer knownId = idsByName.get(name);
    int id = knownId != null ? knownId : addName(name);
    referenceCounts.setInt(id, referenceCounts.getInt(id) + 1);
    return id;
  }

  void releaseId(int id) {
    referenceCounts.setInt(id, referenceCounts.getInt(id) - 1);
    if (referenceCounts.getInt(id) == 0) {
      idsByName.remove(names.get(id));
      freeIds.pushInt(id);
    }
  }

  private int addName(String name) {
    if (freeIds.isEmpty()) {
      freeIds.pushInt(names.size());
      names.add(name);
      referenceCounts.addInt(0);
    }
    int id = freeIds.popInt();
    names.set(id, name);
    idsByName.put(name, id);
    return id;
  }
}
