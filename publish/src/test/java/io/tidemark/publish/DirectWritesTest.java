package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warehouse job, which reads only the feed, beside writes by hand and an hourly job. */
class DirectWritesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Model warehouse = Model.empty();

  /** What the live table must be. */
  private Model table;

  private TestOrigin origin;

  @BeforeEach
  void firstNight(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch);
    IntStream.range(0, 2_000)
        .forEach(key -> warehouse.row("u" + key).put("v", "" + random.nextLong()));
    table = warehouse.copy();
    assertThat(night().notice()).isNull();
  }

  @AfterEach
  void close() {
    origin.close();
  }

  @Test
  void aWriteToAnotherRowOrTagHoldsNoHourlyBuildBack() throws IOException {
    for (int key = 1; key < 40; key++) {
      byHand(Change.setTags("u" + key, Map.of("vip", "1")));
    }
    hourly(model -> List.of("u1", "u50").forEach(key -> model.row(key).put("v", "hourly")));
    hourly(model -> model.rows().remove("u51"));
    for (String night : List.of("second", "third")) {
      for (String key : List.of("u1", "u50", "u51")) {
        List.of(warehouse, table).forEach(model -> model.row(key).put("v", night));
      }
      night();
      assertLive();
    }
  }

  @Test
  void whatAnHourlyBuildDidToAnEarlierWriteStaysNightAfterNight() throws IOException {
    byHand(Change.setTags("u1", Map.of("vip", "bad")));
    byHand(Change.increment("u2", "n", 1_000));
    byHand(Change.delete("u3"));
    byHand(Change.put("junk", Map.of("a", "1")));
    byHand(Change.setTags("more junk", Map.of("a", "1")));
    hourly(model -> {
      model.row("u1").putAll(Map.of("vip", "mended", "v", "hourly"));
      model.row("u2").remove("n");
      model.row("u3").put("v", "back");
      model.rows().keySet().removeAll(Set.of("junk", "more junk"));
    });
    for (String night : List.of("second", "third")) {
      List.of(warehouse, table).forEach(model -> model.row("u1").put("v", night));
      night();
      assertLive();
    }
  }

  @ParameterizedTest(name = "the feed makes it anew, and the job leaves it out: {0}")
  @ValueSource(booleans = {false, true})
  void suchARowStaysGoneOnceTheFeedHasDeletedIt(boolean anew) throws IOException {
    byHand(Change.setTags("ann", Map.of("vip", "bad")));
    hourly(model -> model.row("ann").put("vip", "mended"));
    origin.write(List.of(origin.log.from("feed", List.of(Change.delete("ann")), random)));
    if (anew) {
      origin.write(
          List.of(origin.log.from("feed", List.of(Change.increment("ann", "n", 1)), random)));
    }
    table.rows().remove("ann");
    night();
    assertLive();
  }

  @Test
  void aWriteAfterTheHourlyBuildIsAppliedToTheJobsValue() throws IOException {
    byHand(Change.setTags("u1", Map.of("vip", "1")));
    hourly(model -> model.row("u2").put("n", "100"));
    byHand(Change.increment("u2", "n", 1));
    warehouse.row("u2").put("n", "5");
    table.row("u2").put("n", "6");
    night();
    assertLive();
  }

  @Test
  void aBuildThatCannotTellWhatWasCorrectedIsRefused() throws IOException {
    byHand(Change.setTags("u1", Map.of("vip", "bad")));
    hourly(model -> model.row("u1").remove("vip"));
    origin.lost = origin.history().live().orElseThrow().terms().edits().manifest()::equals;
    assertThatThrownBy(this::night).hasMessageContainingAll("version 2", "--force=older");
    night(Guess.OLDER);
  }

  @Test
  void writesThatTheLogHasDroppedAreGivenUpOnce() throws IOException {
    var watch = new DirectWrites(origin.site);
    byHand(Change.setTags("u1", Map.of("vip", "1")));
    long position = origin.log.head();
    feed();
    byHand(Change.setTags("u2", Map.of("vip", "1")));
    rewriteAll();
    assertThat(night().notice()).contains("position " + position, "--force=former");
    watch.review();
    assertThat(watch.warning()).contains("version 2", "position " + position);

    origin.log.after = position;
    assertThatThrownBy(this::night).hasMessageContainingAll("is gone", "--force=former");
    night(Guess.FORMER);
    table.row("u1").remove("vip");
    assertLive();
    night();
    assertLive();

    rewriteAll();
    night();
    origin.log.after = position + 2;
    assertThatThrownBy(this::night).hasMessageContaining("--force=former");
    assertThat(night(Guess.FORMER).notice()).isNull();
    watch.review();
    assertThat(watch.warning()).isNull();
  }

  @ParameterizedTest(name = "a valid one lies between them: {0}")
  @ValueSource(booleans = {false, true})
  void thoseThatWereRevertedAreNeededByNoNight(boolean valid) throws IOException {
    var watch = new DirectWrites(origin.site);
    var junk = Write.of(List.of(Change.setTags("u1", Map.of("vip", "junk")))).by("etl");
    long before = origin.log.head();
    origin.write(List.of(junk));
    if (valid) {
      byHand(Change.setTags("u2", Map.of("vip", "1")));
    }
    origin.write(List.of(junk));
    long last = origin.log.head();
    var changes = new Reverted("etl", Set.of(), before, last, false);
    origin.publish(Model.empty(), TestOrigin.changedOnly(last, Guess.ALL).reverting(changes));
    rewriteAll();

    assertThat(night().notice() != null).isEqualTo(valid);
    watch.review();
    assertThat(watch.warning() != null).isEqualTo(valid);
    origin.log.after = last;
    if (valid) {
      assertThatThrownBy(this::night).hasMessageContaining("--force=former");
    } else {
      night();
      night();
      assertLive();
    }
  }

  @Test
  void aRollbackBringsThemBackAndTheFlagIsNeededAgain() throws IOException {
    byHand(Change.setTags("u1", Map.of("vip", "1")));
    long position = origin.log.head();
    rewriteAll();
    night();
    origin.log.after = position;
    night(Guess.FORMER);
    new Publisher(origin.site).rebuild(4, new Terms("", 2, false, false), Consent.ASSUMED);
    assertThatThrownBy(this::night).hasMessageContaining("--force=former");
  }

  @Test
  void aCopyOfAnotherClustersTableGivesNoneUp() {
    byHand(Change.setTags("u1", Map.of("vip", "1")));
    origin.log.after = origin.log.head();
    var copy = PublishRequest.trusted("", 0, feed(), List.of("line"), null, false, 0);
    assertThatThrownBy(() -> origin.publish(warehouse, copy)).hasMessageContaining("is gone");
  }

  private PublishResult night(Guess... forced) throws IOException {
    return origin.publish(warehouse, TestOrigin.request(new Stamp(0, feed()), Set.of(forced)));
  }

  /** So that the next version is a snapshot, which needs none of the earlier log. */
  private void rewriteAll() {
    warehouse
        .rows()
        .forEach((key, row) -> {
          row.put("v", "" + random.nextLong());
          table.row(key).putAll(row);
        });
  }

  private Map<String, Long> feed() {
    origin.write(List.of(origin.log.from("feed", List.of(Change.delete("nobody")), random)));
    return Map.copyOf(origin.log.sources);
  }

  private void byHand(Change change) {
    origin.write(List.of(Write.of(List.of(change))));
    table = table.between(origin.log.changes, origin.log.head() - 1, origin.log.head());
  }

  private void hourly(Consumer<Model> job) throws IOException {
    Model read = table.copy();
    job.accept(table);
    origin.publishChanges(read, table, origin.log.head());
  }

  private void assertLive() {
    assertThat(origin.table(origin.history().next() - 1).digest()).isEqualTo(table.digest());
  }
}
