package io.pomelo.broker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A decoded delivery entry.
 *
 * @param body null for a gap
 */
public record TestEntry(int queueId, long startOffset, long endOffset, @Nullable String body) {
  public static TestEntry ofRecord(int queueId, long offset, String body) {
    return new TestEntry(queueId, offset, offset + 1, body);
  }

  public static TestEntry ofGap(int queueId, long startOffset, long endOffset) {
    return new TestEntry(queueId, startOffset, endOffset, null);
  }

  /** Decodes all entries, and verifies the checksums of their records. */
  public static List<TestEntry> decodeEntries(ByteBuf source) {
    List<TestEntry> decoded = new ArrayList<>();
    DeliveryEntries entries = new DeliveryEntries(source);
    while (entries.readNext()) {
      String body = entries.isRecord() ? decodeBody(source, entries.getRecordIndex()) : null;
      decoded.add(
          new TestEntry(
              entries.getQueueId(), entries.getStartOffset(), entries.getEndOffset(), body));
    }
    return decoded;
  }

  public static List<TestEntry> fetchEntries(BrokerFixture fixture, FetchRequest request) {
    return fixture
        .executeRequest(new RecordingConnection(), FrameType.FETCH, request)
        .decodeBody(TestEntry::decodeEntries);
  }

  private static String decodeBody(ByteBuf source, int index) {
    assertThat(MessageRecord.isIntact(source, index, MessageRecord.getSize(source, index)))
        .isTrue();
    return new String(MessageRecord.getBody(source, index), UTF_8);
  }
}
