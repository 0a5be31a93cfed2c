package io.pomelo.bench.report;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the first few distinct error messages. Thread-safe. */
final class ErrorExamples {
  private static final int MAX_COUNT = 10;

  private final Set<String> messages = new LinkedHashSet<>();

  synchronized void addError(String message) {
    if (messages.size() < MAX_COUNT) {
      messages.add(message);
    }
  }

  synchronized List<String> getMessages() {
    return List.copyOf(messages);
  }
}
