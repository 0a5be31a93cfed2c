package io.pomelo.grpc.consumer;

import io.pomelo.client.consumer.ConsumerFactory;
import io.pomelo.connector.cluster.Gateway;

/** What all {@link TopicConsumer}s of a node share. */
record ConsumerEnvironment(
    Gateway gateway,
    ConsumerFactory factory,
    MemberBudget budget,
    BodyLoader loader,
    PeerNodes peers,
    AttemptCounts attempts,
    FailureCopier copier) {}
