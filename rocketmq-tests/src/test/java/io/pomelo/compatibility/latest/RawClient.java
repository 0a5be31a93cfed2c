package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.compatibility.TestCluster;
import io.pomelo.server.config.HostPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.rocketmq.common.MQVersion;
import org.apache.rocketmq.remoting.protocol.RemotingCommand;
import org.apache.rocketmq.remoting.protocol.RequestCode;

/** One connection to one node, on which a test orders requests itself. It uses RocketMQ's codec. */
final class RawClient implements AutoCloseable {
  private static final int MAX_LOCK_ATTEMPTS = 6;

  private static final int READ_TIMEOUT_MS = 60_000;

  private final Socket socket;
  private final DataInputStream input;
  private final Deque<RemotingCommand> serverRequests = new ArrayDeque<>();
  private final Map<Integer, byte[]> responseBodiesByCode = new HashMap<>();

  RawClient(int nodeId) throws IOException {
    this(HostPort.parse(TestCluster.getAddress(nodeId)));
  }

  RawClient(HostPort address) throws IOException {
    socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(READ_TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
    setResponseBody(RequestCode.GET_CONSUMER_RUNNING_INFO, new byte[0]);
  }

  static RemotingCommand createRequest(int code, Map<String, ?> fields, String body) {
    RemotingCommand request = RemotingCommand.createRequestCommand(code, null);
    request.setVersion(MQVersion.CURRENT_VERSION);
    fields.forEach((name, value) -> request.addExtField(name, value.toString()));
    request.setBody(body.getBytes(UTF_8));
    return request;
  }

  RemotingCommand invokeRequest(int code, Map<String, ?> fields, String body) throws Exception {
    return invokeRequest(createRequest(code, fields, body));
  }

  RemotingCommand invokeRequest(RemotingCommand request) throws Exception {
    writeRequest(request);
    return readResponse();
  }

  /** Repeats the request, as the stock client does, while the node gives it up after 850 ms. */
  RemotingCommand requestLocks(String body) throws Exception {
    RemotingCommand response;
    int attemptCount = 0;
    do {
      response = invokeRequest(RequestCode.LOCK_BATCH_MQ, Map.of(), body);
    } while (++attemptCount < MAX_LOCK_ATTEMPTS
        && String.valueOf(response.getRemark()).contains("has not confirmed its locks"));
    return response;
  }

  void writeRequest(RemotingCommand request) throws IOException {
    ByteBuffer frame = request.encode();
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    writeBytes(bytes);
  }

  void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  RemotingCommand readResponse() throws Exception {
    RemotingCommand command = readCommand();
    for (; !command.isResponseType(); command = readCommand()) {
      serverRequests.add(command);
    }
    return command;
  }

  RemotingCommand readServerRequest() throws Exception {
    return serverRequests.isEmpty() ? readCommand() : serverRequests.remove();
  }

  /** Returns the number of unread requests that preceded the last response. */
  int getServerRequestCount() {
    return serverRequests.size();
  }

  /** Sends a response, as a stock client does when the node probes it. */
  void answerProbe() throws IOException {
    writeRequest(RemotingCommand.createResponseCommand(0, ""));
  }

  /** Answers the node's requests with {@code code} while this client reads. */
  void setResponseBody(int code, byte[] body) {
    responseBodiesByCode.put(code, body);
  }

  void removeResponseBody(int code) {
    responseBodiesByCode.remove(code);
  }

  boolean isClosedByServer() throws IOException {
    return input.read() < 0;
  }

  /** Returns the next frame, even if it is a probe. */
  RemotingCommand readFrame() throws Exception {
    return RemotingCommand.decode(input.readNBytes(input.readInt()));
  }

  void answerRequest(RemotingCommand request) throws IOException {
    RemotingCommand response = RemotingCommand.createResponseCommand(0, "");
    response.setOpaque(request.getOpaque());
    response.setBody(responseBodiesByCode.get(request.getCode()));
    writeRequest(response);
  }

  private RemotingCommand readCommand() throws Exception {
    RemotingCommand command = readFrame();
    if (!command.isResponseType() && responseBodiesByCode.containsKey(command.getCode())) {
      answerRequest(command);
      return readCommand();
    }
    // The node probes a silent host with this request.
    return !command.isResponseType()
            && command.getCode() == RequestCode.GET_CONSUMER_STATUS_FROM_CLIENT
        ? readCommand()
        : command;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
