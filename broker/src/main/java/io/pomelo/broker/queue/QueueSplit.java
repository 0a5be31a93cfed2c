package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import java.util.List;

/**
 * The division of one queue by a metadata update.
 *
 * @param parent the queue before the update. It keeps its id and {@code keptRange}
 * @param children the new queues of this group, which take the rest of its range
 */
public record QueueSplit(QueueMetadata parent, HashRange keptRange, List<QueueMetadata> children) {}
