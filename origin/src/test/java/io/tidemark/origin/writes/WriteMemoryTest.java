package io.tidemark.origin.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteMemoryTest {
  private static final long MIB = 1 << 20;
  private final WriteMemory memory = new WriteMemory(1200 * MIB);

  private static long flood(WriteMemory.Part table) {
    long taken = 0;
    while (table.queues().share().add(MIB)) {
      taken++;
    }
    return taken;
  }

  @Test
  void manyFloodedTablesStayWithinOneBudgetAndLeaveRoomForAQuietOne() {
    var tables = Stream.generate(memory::newPart).limit(20).toList();
    long[] taken = tables.stream().mapToLong(WriteMemoryTest::flood).toArray();

    assertThat(taken).startsWith(99, 99);
    assertThat(LongStream.of(taken).sum()).isLessThan(225);
    assertThat(memory.newPart().queues().share().add(10_000)).isTrue();

    tables.forEach(WriteMemory.Part::close);
    assertThat(flood(memory.newPart())).isEqualTo(99);
  }
}
