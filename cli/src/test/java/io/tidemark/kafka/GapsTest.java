package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.TableName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The consumer has read a replica that is compacted further than the leader. */
class GapsTest {
  private static final long PRODUCER = 7;
  private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);

  private static MemoryRecords inTransaction(long offset) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, PRODUCER, (short) 0, 0, 0, RECORD);
  }

  private static MemoryRecords marker(long offset, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, PRODUCER, (short) 0, new EndTransactionMarker(type, 0));
  }

  /** An aborted record and a committed one, each with its marker, and then a plain one. */
  private static PartitionData leadersLog() {
    ByteBuffer bytes = ByteBuffer.allocate(1_000);
    List.of(
            inTransaction(0),
            marker(1, ControlRecordType.ABORT),
            inTransaction(2),
            marker(3, ControlRecordType.COMMIT),
            MemoryRecords.withRecords(4, Compression.NONE, RECORD))
        .forEach(batch -> bytes.put(batch.buffer()));
    return new PartitionData()
        .setRecords(MemoryRecords.readableRecords(bytes.flip()))
        .setAbortedTransactions(List.of(new AbortedTransaction().setProducerId(PRODUCER)));
  }

  @Test
  void onlyMarkersAndAbortedRecordsExplainAGap() {
    assertThat(Gaps.dropped(_ -> leadersLog(), -1, List.of(), 1)).isEmpty();
    assertThat(Gaps.dropped(_ -> leadersLog(), 2, List.of(), 3)).isEmpty();
    for (long offset : List.of(2L, 4L)) {
      assertThatThrownBy(() -> Gaps.dropped(_ -> leadersLog(), offset - 1, List.of(), offset))
          .isInstanceOf(RetriableException.class)
          .hasMessageContaining("offset " + offset);
    }
  }

  @Test
  void aBatchThatCompactionHasEmptiedIsALossUnlessItWasAborted() {
    ByteBuffer bytes = ByteBuffer.allocate(1_000);
    DefaultRecordBatch.writeEmptyHeader(
        bytes,
        RecordBatch.MAGIC_VALUE_V2,
        PRODUCER,
        (short) 0,
        0,
        1,
        3,
        0,
        TimestampType.CREATE_TIME,
        0,
        true,
        false);
    var log = new PartitionData().setRecords(MemoryRecords.readableRecords(bytes.flip()));
    assertThat(Gaps.dropped(_ -> log, -1, List.of(), 3)).containsExactly(new Gaps.Range(0, 3));

    log.setAbortedTransactions(
        List.of(new AbortedTransaction().setProducerId(PRODUCER).setFirstOffset(1)));
    assertThat(Gaps.dropped(_ -> log, -1, List.of(), 3)).containsExactly(new Gaps.Range(0, 0));
  }

  @Test
  void theConsumerIsGivenNoRack(@TempDir Path dir) throws IOException {
    Path config = Files.writeString(dir.resolve("config"), "client.rack=b\nclient.id=own");
    var setup = new ClientSetup("127.0.0.1:1", null, config, List.of());

    assertThat(setup.prepare("tags", TableName.DEFAULT))
        .containsKey("client.id")
        .doesNotContainKey("client.rack");
  }
}
