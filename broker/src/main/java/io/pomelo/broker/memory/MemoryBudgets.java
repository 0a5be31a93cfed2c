package io.pomelo.broker.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.memory.ReportBudgetRequest;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Replicates the memory budget of each node in the group, and gives the smallest to the {@link
 * MemoryAccounting}. A stopped node keeps its last budget, since it must replay what happens
 * meanwhile.
 */
public final class MemoryBudgets implements BrokerComponent {
  private static final String SECTION = "memory-budgets";
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final BrokerContext context;
  private final Map<Integer, ReportBudgetRequest> reportsByNodeId = new TreeMap<>();
  private long nextReportNanos;

  public MemoryBudgets(BrokerContext context, Checkpoint checkpoint) {
    this.context = context;
    nextReportNanos = context.clock().getMonotonicNanos();
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      Wire.readList(section, ReportBudgetRequest::decode).forEach(this::addReport);
    }
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.REPORT_BUDGET, ReportBudgetRequest::decode, this::handleReport);
    context.dispatcher().registerCommandHandler(CommandType.SET_MEMORY_BUDGET, this::applyReport);
  }

  /** On a follower, tells the leader the budget of this node until the log has it. */
  public void sendReport(int nodeId, NodeRequestSender sender) {
    long nowNanos = context.clock().getMonotonicNanos();
    if (nowNanos - nextReportNanos < 0) {
      return;
    }
    nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    int leaderId = context.log().getLeaderId();
    if (leaderId >= 0 && leaderId != nodeId && needsReport(nodeId)) {
      sender.sendRequest(
          leaderId,
          FrameType.REPORT_BUDGET,
          createReport(nodeId),
          NodeRequestSender.IGNORE_OUTCOME);
    }
  }

  @Override
  public void onLeadershipGained() {
    proposeOwnBudget();
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    if (formatVersion == FormatVersion.V2) {
      proposeOwnBudget();
    }
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    MemoryAccounting memoryAccounting = context.memory();
    for (MemoryUse use : MemoryUse.values()) {
      samples.add(
          new MetricSample(
              Metric.STATE_MEMORY_BYTES,
              use.getLabel(),
              (double) memoryAccounting.getUsedBytes(use)));
      if (memoryAccounting.hasBudget()) {
        samples.add(
            new MetricSample(
                Metric.STATE_MEMORY_LIMIT_BYTES,
                use.getLabel(),
                (double) memoryAccounting.getLimitBytes(use)));
      }
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!reportsByNodeId.isEmpty()) {
      context.addSection(
          builder, SECTION, target -> Wire.writeList(target, reportsByNodeId.values()));
    }
  }

  private void proposeOwnBudget() {
    int nodeId = context.log().getLeaderId();
    if (context.log().isLeader() && needsReport(nodeId)) {
      context.proposer().proposeCommand(CommandType.SET_MEMORY_BUDGET, createReport(nodeId));
    }
  }

  private boolean needsReport(int nodeId) {
    return isSupported() && !createReport(nodeId).equals(reportsByNodeId.get(nodeId));
  }

  private boolean isSupported() {
    return context.log().getFormatVersion() >= FormatVersion.V2;
  }

  private ReportBudgetRequest createReport(int nodeId) {
    return new ReportBudgetRequest(nodeId, context.options().getStateBudgetBytes());
  }

  private void handleReport(Request request, ReportBudgetRequest report) {
    if (!isSupported()) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST, "the group's format version has no memory budgets");
    }
    context.proposer().proposeRequest(request, CommandType.SET_MEMORY_BUDGET, report);
  }

  private boolean applyReport(Command command) {
    addReport(ReportBudgetRequest.decode(command.body()));
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  private void addReport(ReportBudgetRequest report) {
    reportsByNodeId.put(report.nodeId(), report);
    context
        .memory()
        .setBudgetBytes(
            reportsByNodeId.values().stream()
                .mapToLong(ReportBudgetRequest::budgetBytes)
                .min()
                .orElseThrow());
  }
}
