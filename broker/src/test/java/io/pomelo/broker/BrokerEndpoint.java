package io.pomelo.broker;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;

/** A leading broker, as a test client sees it. */
public interface BrokerEndpoint {
  /** Sends a request, runs the broker and returns the response. */
  RecordingConnection.Frame executeRequest(
      RecordingConnection connection, FrameType type, Encodable body);

  long getWallTimeMs();
}
