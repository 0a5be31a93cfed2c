package io.pomelo.client.filter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Finds which of several patterns a text contains, in one pass (Aho-Corasick). Thread-safe.
 *
 * <p>A state is a prefix of a pattern. States are numbered breadth-first from the empty prefix, so
 * a state's children are consecutive and sorted, and the trie takes 10 bytes for each character.
 */
final class SubstringMatcher {
  private static final int ROOT = 0;

  /** The sorted patterns from {@code start} to {@code end} share a prefix of {@code length}. */
  private record Prefix(int start, int end, int length) {}

  private final char[] lastCharacters;
  private final int[] firstChildren;

  /** The state of the longest proper suffix that is also a prefix of a pattern. */
  private final int[] suffixStates;

  SubstringMatcher(Collection<String> patterns) {
    List<String> sorted = patterns.stream().sorted().toList();
    int maxStateCount = 1 + sorted.stream().mapToInt(String::length).sum();
    lastCharacters = new char[maxStateCount];
    firstChildren = new int[maxStateCount + 1];
    suffixStates = new int[maxStateCount];
    List<Prefix> prefixes = new ArrayList<>(List.of(new Prefix(0, sorted.size(), 0)));
    for (int state = ROOT; state < prefixes.size(); state++) {
      firstChildren[state] = prefixes.size();
      addChildren(state, prefixes, sorted);
    }
    firstChildren[prefixes.size()] = prefixes.size();
  }

  /** Returns the bit of {@link #findPatterns} that stands for one of the patterns. */
  int getPatternId(String pattern) {
    return pattern
        .chars()
        .reduce(ROOT, (state, character) -> findNextState(state, (char) character));
  }

  BitSet findPatterns(String text) {
    BitSet foundStates = new BitSet();
    foundStates.set(ROOT);
    int state = ROOT;
    for (int i = 0; i < text.length(); i++) {
      state = findNextState(state, text.charAt(i));
      for (int suffix = state; !foundStates.get(suffix); suffix = suffixStates[suffix]) {
        foundStates.set(suffix);
      }
    }
    return foundStates;
  }

  private void addChildren(int state, List<Prefix> prefixes, List<String> patterns) {
    Prefix prefix = prefixes.get(state);
    int start = prefix.start();
    while (start < prefix.end() && patterns.get(start).length() == prefix.length()) {
      start++;
    }
    while (start < prefix.end()) {
      char character = patterns.get(start).charAt(prefix.length());
      int end = start + 1;
      while (end < prefix.end() && patterns.get(end).charAt(prefix.length()) == character) {
        end++;
      }
      lastCharacters[prefixes.size()] = character;
      // A suffix is shorter than this state, so its children are complete.
      suffixStates[prefixes.size()] =
          state == ROOT ? ROOT : findNextState(suffixStates[state], character);
      prefixes.add(new Prefix(start, end, prefix.length() + 1));
      start = end;
    }
  }

  private int findNextState(int startState, char character) {
    for (int state = startState; ; state = suffixStates[state]) {
      int child =
          Arrays.binarySearch(
              lastCharacters, firstChildren[state], firstChildren[state + 1], character);
      if (child >= 0 || state == ROOT) {
        return Math.max(child, ROOT);
      }
    }
  }
}
