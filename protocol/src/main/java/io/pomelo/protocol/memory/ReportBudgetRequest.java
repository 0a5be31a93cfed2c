package io.pomelo.protocol.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** REPORT_BUDGET: a replica tells its leader its memory budget. The response is empty. */
public record ReportBudgetRequest(int nodeId, long budgetBytes) implements Encodable {
  public ReportBudgetRequest {
    if (budgetBytes <= 0) {
      throw Wire.newMalformedException("memory budget " + budgetBytes + " is not positive");
    }
  }

  public static ReportBudgetRequest decode(ByteBuf source) {
    return new ReportBudgetRequest(source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(nodeId).writeLong(budgetBytes);
  }
}
