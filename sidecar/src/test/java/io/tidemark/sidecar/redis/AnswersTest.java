package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.client.FakeSubscriber;
import io.tidemark.net.MemoryBudget;
import io.tidemark.store.NotReadyException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The commands between two releases are one transaction, so the table can move in its middle. */
class AnswersTest {
  private final FakeSubscriber table = new FakeSubscriber();
  private final ReplyBuffer replies =
      new ReplyBuffer(UnpooledByteBufAllocator.DEFAULT, new MemoryBudget(1 << 20));
  private final Answers answers = new Answers(new TableChoice(table, _ -> true), replies);

  @AfterEach
  void stop() {
    answers.release();
    table.close();
  }

  private String ask(String... command) {
    List<byte[]> words = Stream.of(command).map(word -> word.getBytes(UTF_8)).toList();
    answers.answer(RedisCommand.of(words), words);
    var channel = new EmbeddedChannel();
    replies.send(channel);
    ByteBuf reply = channel.readOutbound();
    try {
      return reply.toString(UTF_8);
    } finally {
      reply.release();
    }
  }

  @Test
  void aTransactionThatInfoCalledLoadingReadsNoRowThoughTheTableArrivesMeanwhile() {
    String loading = ask("INFO");
    assertThat(loading).contains("version:unknown", "loading:1");
    table.publish(Map.of("a", Map.of("seen", "1")));

    assertThat(ask("INFO")).isEqualTo(loading);
    assertThatThrownBy(() -> ask("HGET", "a", "seen")).isInstanceOf(NotReadyException.class);

    answers.release();
    assertThat(ask("INFO")).contains("version:1\r\n", "loading:0");
    assertThat(ask("HGET", "a", "seen")).isEqualTo("$1\r\n1\r\n");
  }

  @Test
  void infoDescribesTheViewThatItsTransactionHasRead() {
    table.publish(Map.of("a", Map.of()));
    assertThat(ask("EXISTS", "a")).isEqualTo(":1\r\n");
    table.publish(Map.of());

    assertThat(ask("INFO")).contains("version:1\r\n");
  }
}
