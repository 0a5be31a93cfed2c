package io.pomelo.storage.log;

import java.util.List;
import java.util.function.ToLongFunction;

/** Searches a list by a primitive key, without allocation. */
final class BinarySearch {
  private BinarySearch() {}

  /**
   * Returns the index of the last element whose key is at most {@code key}, or -1. Keys never
   * decrease.
   */
  static <T> int findFloorIndex(List<T> elements, ToLongFunction<T> keyFunction, long key) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keyFunction.applyAsLong(elements.get(middle)) <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
