package io.pomelo.rocketmq.admin;

import io.netty.util.NetUtil;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Describes the clients that are connected to this node. */
public final class ConnectionAdminService {
  private record ConnectionDescription(String clientId, String clientAddr, int version) {}

  private final SessionRegistry sessions;

  public ConnectionAdminService(SessionRegistry sessions) {
    this.sessions = sessions;
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerSynchronousHandler(
        RequestCode.GET_CONSUMER_CONNECTION_LIST, request -> describeConsumers(request.getGroup()));
    dispatcher.registerSynchronousHandler(
        RequestCode.GET_PRODUCER_CONNECTION_LIST,
        request ->
            RemotingResponse.ofJson(
                Map.of(
                    "connectionSet",
                    describeConnections(sessions.listProducers(request.getGroup())))));
    dispatcher.registerHandler(RequestCode.GET_CONSUMER_RUNNING_INFO, this::relayToConsumer);
  }

  private RemotingResponse describeConsumers(String group) {
    List<ClientSession> members = sessions.listConsumers(group);
    if (members.isEmpty()) {
      throw new RemotingException(
          ResponseCode.CONSUMER_NOT_ONLINE,
          "consumer group '" + group + "' has no member on this node");
    }
    ConsumerData consumer = members.getLast().getConsumer(group);
    return RemotingResponse.ofJson(
        Map.of(
            "connectionSet",
            describeConnections(members),
            "subscriptionTable",
            consumer.subscriptionTable(),
            "consumeType",
            consumer.consumeType(),
            "messageModel",
            consumer.messageModel(),
            "consumeFromWhere",
            consumer.consumeFromWhere()));
  }

  private static List<ConnectionDescription> describeConnections(List<ClientSession> members) {
    return members.stream()
        .map(
            member ->
                new ConnectionDescription(
                    member.getClientId(),
                    NetUtil.toSocketAddressString(member.getConnection().getRemoteAddress()),
                    member.getVersion()))
        .toList();
  }

  private CompletableFuture<RemotingResponse> relayToConsumer(RemotingRequest request) {
    String group = request.getGroup();
    String clientId = request.getString("clientId");
    ClientSession member =
        sessions.listConsumers(group).stream()
            .filter(candidate -> candidate.getClientId().equals(clientId))
            .findFirst()
            .orElseThrow(
                () ->
                    new RemotingException(
                        ResponseCode.CONSUMER_NOT_ONLINE,
                        "consumer group '%s' has no member '%s' on this node"
                            .formatted(group, clientId)));
    return member
        .getConnection()
        .sendRequest(
            request.getCode().getCode(),
            Map.of(
                "consumerGroup",
                group,
                "clientId",
                clientId,
                "jstackEnable",
                request.getString("jstackEnable", "false")));
  }
}
