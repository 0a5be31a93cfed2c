import java.nio.file.Path;
import java.util.*;
import java.util.stream.Collectors;
import jdk.jfr.consumer.*;

/** Summarizes the nodes' flight recordings. See README.md. */
public class Timeline {
  record Event(double startMs, double durationMs, String thread, String name, List<String> frames) {}

  /** The index, from the bottom of a stack, of the frame that names a command or a component's step. */
  static final int COMPONENT_DEPTH = 8;

  static final List<Event> samples = new ArrayList<>();
  static final List<Event> operations = new ArrayList<>();
  static final List<Event> runs = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    long originMs = Long.parseLong(arguments[1]);
    double fromS = Double.parseDouble(arguments[3]);
    double toS = Double.parseDouble(arguments[4]);
    for (String path : arguments[0].split(",")) {
      try (RecordingFile file = new RecordingFile(Path.of(path))) {
        while (file.hasMoreEvents()) {
          RecordedEvent event = file.readEvent();
          double startMs = event.getStartTime().toEpochMilli() - originMs + event.getStartTime().getNano() % 1_000_000 / 1e6;
          if (startMs >= fromS * 1000 && startMs < toS * 1000) {
            addEvent(event, startMs);
          }
        }
      }
      if (arguments[2].equals("digest")) {
        samples.sort(Comparator.comparingDouble(Event::startMs));
        runs.addAll(findRuns("replica"));
        samples.clear();
      }
    }
    operations.sort(Comparator.comparingDouble(Event::startMs));
    samples.sort(Comparator.comparingDouble(Event::startMs));
    String filter = arguments.length > 5 ? arguments[5] : "";
    switch (arguments[2]) {
      case "slow" -> operations.stream()
          .filter(event -> event.durationMs() >= Double.parseDouble(filter))
          .forEach(event -> System.out.printf("%.3f %.1f ms %s %s%n",
              event.startMs() / 1e3, event.durationMs(), event.thread(), event.name()));
      case "files" -> printFiles(toS - fromS);
      case "methods" -> printMethods(filter);
      case "runs" -> findRuns(filter).forEach(run -> System.out.printf("%.3f %.0f ms %s%n", run.startMs() / 1e3, run.durationMs(), run.name()));
      case "digest" -> printDigest();
      default -> throw new IllegalArgumentException("unknown report " + arguments[2]);
    }
  }

  static void addEvent(RecordedEvent event, double startMs) {
    double durationMs = event.getDuration().toNanos() / 1e6;
    String type = event.getEventType().getName();
    RecordedThread thread = event.hasField("sampledThread") ? event.getThread("sampledThread") : event.getThread();
    String threadName = thread == null ? "" : String.valueOf(thread.getJavaName()).replaceAll("[-0-9]+$", "");
    switch (type) {
      case "jdk.ExecutionSample" -> samples.add(new Event(startMs, 0, threadName, "",
          event.getStackTrace().getFrames().stream().map(RecordedFrame::getMethod)
              .filter(method -> method.getType().getName().startsWith("io.pomelo") && !method.isHidden())
              .map(method -> method.getType().getName().replaceAll(".*\\.", "") + "." + method.getName()).toList()));
      case "jdk.MethodTrace" -> operations.add(new Event(startMs, durationMs, threadName,
          threadName.replace("broker-", "") + " " + event.<RecordedMethod>getValue("method").getName(), List.of()));
      case "jdk.FileForce" -> operations.add(new Event(startMs, durationMs, threadName,
          type.substring(8) + " " + String.valueOf(event.getString("path")).replaceAll(".*/node-\\d+/", "").replaceAll("[0-9a-f]*[0-9][0-9a-f]*", ""),
          List.of()));
      case "jdk.GarbageCollection" -> operations.add(new Event(startMs, event.getDuration("longestPause").toNanos() / 1e6,
          "", "GC " + event.getString("name") + " " + event.getString("cause"), List.of()));
      default -> operations.add(new Event(startMs, durationMs, threadName, type, List.of()));
    }
  }

  static void printFiles(double seconds) {
    operations.stream().collect(Collectors.groupingBy(Event::name, TreeMap::new, Collectors.toList())).forEach((name, events) -> {
      double[] durations = events.stream().mapToDouble(Event::durationMs).sorted().toArray();
      System.out.printf("%-50s %7.1f/s %5.1f ms/s p50 %.2f p99 %.1f max %.1f ms%n", name, events.size() / seconds, Arrays.stream(durations).sum() / seconds,
          durations[durations.length / 2], durations[durations.length * 99 / 100], durations[durations.length - 1]);
    });
  }

  static void printMethods(String threadName) {
    Map<String, Integer> counts = new HashMap<>();
    samples.stream().filter(sample -> sample.thread().contains(threadName))
        .forEach(sample -> new HashSet<>(sample.frames()).forEach(frame -> counts.merge(frame, 1, Integer::sum)));
    counts.entrySet().stream().sorted(Map.Entry.<String, Integer>comparingByValue().reversed()).limit(70)
        .forEach(entry -> System.out.println(entry.getValue() + " " + entry.getKey()));
  }

  /** Returns each series of at least 4 consecutive samples, with the deepest frame that they share. */
  static List<Event> findRuns(String threadName) {
    List<Event> found = new ArrayList<>();
    List<Event> events = samples.stream().filter(sample -> sample.thread().contains(threadName)).toList();
    for (int first = 0, end; first < events.size(); first = end) {
      List<String> shared = events.get(first).frames().reversed();
      for (end = first + 1; end < events.size() && events.get(end).startMs() - events.get(end - 1).startMs() < 8; end++) {
        List<String> frames = events.get(end).frames().reversed();
        int depth = 0;
        while (depth < Math.min(shared.size(), frames.size()) && shared.get(depth).equals(frames.get(depth))) {
          depth++;
        }
        if (depth <= COMPONENT_DEPTH) {
          break;
        }
        shared = shared.subList(0, depth);
      }
      if (end - first >= 4) {
        found.add(new Event(events.get(first).startMs(), events.get(end - 1).startMs() - events.get(first).startMs(), threadName,
            shared.get(Math.min(shared.size() - 1, COMPONENT_DEPTH)) + ">" + shared.getLast(), shared));
      }
    }
    return found;
  }

  /** Attributes each period with a log write or sync of 8 ms to a pause, or to the operation that became slow first. */
  static void printDigest() {
    List<Event> slow = operations.stream().filter(event -> event.durationMs() >= 8).toList();
    List<Event> stalls = new ArrayList<>();
    for (int first = 0, end; first < slow.size(); first = end) {
      double endMs = slow.get(first).startMs();
      for (end = first; end < slow.size() && slow.get(end).startMs() <= endMs; end++) {
        endMs = Math.max(endMs, slow.get(end).startMs() + slow.get(end).durationMs());
      }
      List<Event> group = slow.subList(first, end);
      long logCount = group.stream().filter(event -> event.thread().equals("broker-log")).count();
      String cause = group.stream().map(Event::name).filter(name -> name.startsWith("GC")).findAny().orElse(group.getFirst().name());
      if (logCount > 0) {
        stalls.add(new Event(0, endMs - group.getFirst().startMs(), "", cause.replaceAll("data/broker/(state-/)?| G1 .*", "") + (logCount >= 3 ? "*" : ""), List.of()));
      }
    }
    printTotals("log stalls", stalls, 6);
    printTotals("pauses", operations.stream().filter(event -> event.name().startsWith("GC")).toList(), 1);
    printTotals("replica", runs.stream().map(run -> new Event(0, run.durationMs(), "", run.name().replaceAll(">.*", ""), List.of())).toList(), 4);
  }

  /** Prints the count, the total and the maximum duration for the names with the highest totals. */
  static void printTotals(String title, List<Event> events, int maxCount) {
    System.out.println(title + ": " + events.stream().collect(Collectors.groupingBy(Event::name, Collectors.summarizingDouble(Event::durationMs)))
        .entrySet().stream().sorted(Comparator.comparingDouble(entry -> -entry.getValue().getSum())).limit(maxCount)
        .map(entry -> "%s %d/%.0f/%.0f".formatted(entry.getKey().replaceAll(" G1 .*", ""), entry.getValue().getCount(), entry.getValue().getSum(), entry.getValue().getMax()))
        .collect(Collectors.joining("; ")));
  }
}
