package io.pomelo.bench.report;

/** The figures of one second. Its latencies are rounded up, by at most 7%. */
public record SecondReport(
    int startS,
    double acknowledgedPerS,
    double deliveredPerS,
    long failedSendCount,
    long lag,
    Percentiles sendAckMs,
    Percentiles deliveryMs,
    Percentiles timerLatenessMs) {}
