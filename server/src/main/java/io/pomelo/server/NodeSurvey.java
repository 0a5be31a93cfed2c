package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeHealthRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Asks nodes for their zones and format versions, which are not part of the metadata. */
final class NodeSurvey {
  /** After this many calls, a silent node no longer delays the caller. */
  private static final int MAX_ATTEMPTS = 20;

  record Answer(String zone, int maxFormatVersion) {}

  private final NodeRequestSender sender;
  private Map<Integer, Answer> answersByNodeId = new HashMap<>();
  private int attemptCount;

  NodeSurvey(NodeRequestSender sender) {
    this.sender = sender;
  }

  /**
   * Returns the answers by node id, or nothing while the caller should try again. Each answer is
   * returned once, because a node may restart with another release.
   */
  Optional<Map<Integer, Answer>> collectAnswers(List<NodeMetadata> nodes) {
    Map<Integer, Answer> answers = answersByNodeId;
    List<Integer> missingIds =
        nodes.stream().map(NodeMetadata::nodeId).filter(id -> !answers.containsKey(id)).toList();
    if (missingIds.isEmpty() || ++attemptCount > MAX_ATTEMPTS) {
      discardAnswers();
      return Optional.of(answers);
    }
    missingIds.forEach(nodeId -> requestAnswer(nodeId, answers));
    return Optional.empty();
  }

  /** Also discards the answers that have yet to arrive. */
  void discardAnswers() {
    answersByNodeId = new HashMap<>();
    attemptCount = 0;
  }

  private void requestAnswer(int nodeId, Map<Integer, Answer> answers) {
    sender.sendRequest(
        nodeId,
        FrameType.GET_NODE_HEALTH,
        new NodeHealthRequest(FormatVersion.CURRENT),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            NodeHealth report = NodeHealth.decode(body);
            answers.put(
                nodeId, new Answer(report.zone(), report.status().version().maxFormatVersion()));
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next call repeats the request.
          }
        });
  }
}
