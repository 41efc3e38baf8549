package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.Change;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds whose groups are divided among table servers, which get their tasks as bytes. */
class DividedBuildTest {
  private TestOrigin origin;
  private final Model table = Model.empty();

  @BeforeEach
  void firstTable(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch.resolve("origin"));
    origin.servers.divideAmong(5);
    IntStream.range(0, 2_000).forEach(key -> table.row("u" + key).put("v", "first" + key));
    publish(0);
  }

  @AfterEach
  void nothingIsLeftOnTheServers() {
    // A server that cannot be told of a build's end gives it up after 20 s with no word.
    await()
        .atMost(Duration.ofSeconds(origin.servers.down.isEmpty() ? 10 : 30))
        .until(() -> origin.chunks.openWriters.get() == 0);
    origin.close();
  }

  private PublishResult publish(long at) throws IOException {
    return origin.publish(
        table, TestOrigin.request(Stamp.at(at), Set.of(Guess.CONTENT, Guess.OLDER)));
  }

  private void assertLive(Model rows) {
    assertThat(origin.table(origin.history().live().orElseThrow().number()).digest())
        .isEqualTo(rows.digest());
  }

  @Test
  void theSharesAddUpForADeltaARewriteAndARollback() throws IOException {
    Model read = table.copy();
    IntStream.range(0, 100).forEach(key -> table.row("u" + key).put("w", "x"));
    assertThat(origin.publishChanges(read, table, 0).changed()).isEqualTo(100);
    assertLive(table);
    Model second = table.copy();

    table.rows().values().forEach(row -> row.put("v", "rewritten"));
    table.rows().remove("u7");
    PublishResult rewrite = publish(0);
    assertThat(List.of(rewrite.changed(), rewrite.removed())).containsExactly(1_999L, 1L);
    assertLive(table);

    origin.write(Change.delete("u8"));
    second.rows().remove("u8");
    new Publisher(origin.site).rebuild(4, new Terms("", 2, false, false), Consent.ASSUMED);
    assertLive(second);
  }

  @Test
  void oneAuditSeesAllShares() {
    origin.write(
        IntStream.range(0, 1_000)
            .mapToObj(key -> Change.setTags("u" + key, Map.of("s", "set" + key)))
            .toArray(Change[]::new));
    IntStream.range(0, 1_000).forEach(key -> table.row("u" + key).put("s", "set" + key));
    assertThatThrownBy(() -> publish(400))
        .isInstanceOf(WrongStampException.class)
        .hasMessageContaining("1000");
  }

  @Test
  void aServerThatIsLostFailsTheAttemptAndTheNextDoesWithoutIt() throws IOException {
    Model first = table.copy();
    table.rows().values().forEach(row -> row.put("v", "rewritten"));
    origin.meanwhile = () -> origin.servers.down.add("server-3");
    assertThatThrownBy(() -> publish(0))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("the table server server-3");
    assertLive(first);

    assertThat(publish(0).version()).isEqualTo(2);
    assertLive(table);
  }
}
