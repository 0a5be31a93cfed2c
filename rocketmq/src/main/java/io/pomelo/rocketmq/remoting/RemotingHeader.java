package io.pomelo.rocketmq.remoting;

import java.util.Map;

/**
 * The header of a request or response.
 *
 * @param version the sender's release, as an ordinal of RocketMQ's {@code MQVersion}
 * @param opaque the request id, which a Java client draws from one counter per process
 */
public record RemotingHeader(
    int code, int version, int opaque, int flags, String remark, Map<String, String> fields) {
  public static final int RESPONSE_FLAG = 1;
  public static final int ONE_WAY_FLAG = 2;

  public static final int VERSION_4_9_3 = 399;
  public static final int VERSION_4_9_5 = 403;
  public static final int VERSION_5_0_0 = 413;

  /** The version that the adapter reports. */
  public static final int VERSION_5_5_1 = 515;

  public boolean isResponse() {
    return (flags & RESPONSE_FLAG) != 0;
  }

  public boolean isOneWay() {
    return (flags & ONE_WAY_FLAG) != 0;
  }
}
