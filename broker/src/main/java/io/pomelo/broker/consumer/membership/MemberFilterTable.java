package io.pomelo.broker.consumer.membership;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest.MemberFilter;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The filters of the members of RocketMQ consumer groups. They are replicated, because a restarted
 * node serves pulls before it has had a heartbeat from every member. Only the leader knows their
 * leases, and a new one restarts them.
 */
public final class MemberFilterTable implements BrokerComponent {
  private static final String SECTION = "member-filters";
  private static final long LEASE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ExchangeFiltersRequest.LEASE_MS);
  private static final int MEMORY_BUDGET_DIVISOR = 64;

  /** The heap objects of an entry, beside the characters of its strings. */
  private static final int ENTRY_BYTES = 512;

  private record Entry(String consumerGroup, MemberFilter filter) {
    long estimateBytes() {
      return ENTRY_BYTES
          + (long) Character.BYTES
              * (consumerGroup.length()
                  + filter.topic().length()
                  + filter.type().length()
                  + filter.text().length());
    }
  }

  private final BrokerContext context;
  private final GroupState state;
  private final Map<String, Set<MemberFilter>> filtersByGroup = new TreeMap<>();

  /** In ascending order, and empty on a follower. */
  private final SequencedMap<Entry, Long> expiryNanosByEntry = new LinkedHashMap<>();

  private long usedBytes;

  public MemberFilterTable(BrokerContext context, Checkpoint checkpoint, GroupState state) {
    this.context = context;
    this.state = state;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      Wire.readList(section, ExchangeFiltersRequest::decode).forEach(this::changeFilters);
    }
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.EXCHANGE_FILTERS, ExchangeFiltersRequest::decode, this::handleExchange);
    context.dispatcher().registerCommandHandler(CommandType.CHANGE_FILTERS, this::applyChange);
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    List<ExchangeFiltersRequest> additions =
        filtersByGroup.entrySet().stream()
            .map(
                entry ->
                    new ExchangeFiltersRequest(
                        entry.getKey(), List.copyOf(entry.getValue()), List.of()))
            .toList();
    if (!additions.isEmpty()) {
      context.addSection(builder, SECTION, target -> Wire.writeList(target, additions));
    }
  }

  @Override
  public void onLeadershipGained() {
    filtersByGroup.forEach(
        (group, filters) -> filters.forEach(filter -> renewLease(new Entry(group, filter))));
  }

  @Override
  public void onLeadershipLost() {
    expiryNanosByEntry.clear();
  }

  @Override
  public void poll() {
    Map.Entry<Entry, Long> oldest = expiryNanosByEntry.firstEntry();
    if (oldest != null
        && context.clock().getMonotonicNanos() - oldest.getValue() >= 0
        && context.log().isLeader()) {
      Entry expired = expiryNanosByEntry.pollFirstEntry().getKey();
      context
          .proposer()
          .proposeCommand(
              CommandType.CHANGE_FILTERS,
              new ExchangeFiltersRequest(
                  expired.consumerGroup(), List.of(), List.of(expired.filter())));
    }
  }

  private void handleExchange(Request request, ExchangeFiltersRequest exchange) {
    state.checkFormatVersion(FrameType.EXCHANGE_FILTERS, FormatVersion.V3);
    String group = exchange.consumerGroup();
    Set<MemberFilter> stored = getFilters(group);
    long addedBytes = 0;
    for (MemberFilter filter : exchange.declared()) {
      Entry entry = new Entry(group, filter);
      if (stored.contains(filter)) {
        renewLease(entry);
      } else {
        addedBytes += entry.estimateBytes();
      }
    }
    if (addedBytes > 0) {
      Limits.checkLimit(
          "size of all RocketMQ consumers' filters",
          usedBytes + addedBytes,
          context.memory().getBudgetBytes() / MEMORY_BUDGET_DIVISOR,
          "bytes");
    }
    if (addedBytes > 0 || exchange.released().stream().anyMatch(stored::contains)) {
      context.proposer().proposeRequest(request, CommandType.CHANGE_FILTERS, exchange);
      return;
    }
    context
        .log()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed) {
                request.sendResponse(createResponse(group));
              } else {
                request.sendError(
                    ErrorCode.NOT_LEADER,
                    context.log().getLeaderId(),
                    "the node lost leadership before a majority confirmed the filters");
              }
            });
  }

  private boolean applyChange(Command command) {
    ExchangeFiltersRequest change = ExchangeFiltersRequest.decode(command.body());
    changeFilters(change);
    if (context.log().isLeader()) {
      change.declared().forEach(filter -> renewLease(new Entry(change.consumerGroup(), filter)));
    }
    command.sendResponse(createResponse(change.consumerGroup()));
    return true;
  }

  private void changeFilters(ExchangeFiltersRequest change) {
    String group = change.consumerGroup();
    Set<MemberFilter> filters = filtersByGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>());
    for (MemberFilter filter : change.released()) {
      Entry entry = new Entry(group, filter);
      usedBytes -= filters.remove(filter) ? entry.estimateBytes() : 0;
      expiryNanosByEntry.remove(entry);
    }
    for (MemberFilter filter : change.declared()) {
      usedBytes += filters.add(filter) ? new Entry(group, filter).estimateBytes() : 0;
    }
    if (filters.isEmpty()) {
      filtersByGroup.remove(group);
    }
  }

  private void renewLease(Entry entry) {
    expiryNanosByEntry.putLast(entry, context.clock().getMonotonicNanos() + LEASE_NANOS);
  }

  private Set<MemberFilter> getFilters(String group) {
    return filtersByGroup.getOrDefault(group, Set.of());
  }

  private Encodable createResponse(String group) {
    List<MemberFilter> filters = List.copyOf(getFilters(group));
    return target -> Wire.writeList(target, filters);
  }
}
