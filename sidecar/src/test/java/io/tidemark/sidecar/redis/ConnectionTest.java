package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.client.FakeSubscriber;
import io.tidemark.net.MemoryBudget;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionTest {
  @ParameterizedTest
  @CsvSource({"4000000, 3000000, -TRYAGAIN", "1000000, 0, -ERR the pipeline is too long"})
  void aPipelineIsTooLongOnlyIfItCouldNeverFit(long total, long othersHold, String refusal) {
    var budget = new MemoryBudget(total);
    assertThat(budget.share().resize(othersHold)).isTrue();
    try (var table = new FakeSubscriber()) {
      var channel = new EmbeddedChannel(new Connection(new TableChoice(table, _ -> true), budget));
      channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
      channel.writeInbound(Unpooled.wrappedBuffer("PING\r\n".repeat(100_000).getBytes(UTF_8)));
      channel.advanceTimeBy(1, TimeUnit.MINUTES);
      channel.runPendingTasks();
      ByteBuf reply = channel.readOutbound();
      assertThat(reply.toString(UTF_8)).startsWith(refusal);
      reply.release();
      channel.finishAndReleaseAll();
    }
  }

  @Test
  void pipelinedReadsAreCountedOnce() {
    try (var table = new FakeSubscriber()) {
      table.publish(Map.of("other", Map.of()));
      var channel =
          new EmbeddedChannel(
              new Connection(new TableChoice(table, _ -> true), new MemoryBudget(4_000_000)));
      String read = "*3\r\n$4\r\nHGET\r\n$1\r\nk\r\n$1\r\na\r\n";
      channel.writeInbound(Unpooled.wrappedBuffer(read.repeat(100).getBytes(UTF_8)));
      channel.runPendingTasks();
      channel.finishAndReleaseAll();
      assertThat(table.reads().keys()).isEqualTo(100);
      assertThat(table.reads().misses()).isEqualTo(100);
    }
  }
}
