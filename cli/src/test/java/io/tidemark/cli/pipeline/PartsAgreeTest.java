package io.tidemark.cli.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.cli.Outcome;
import io.tidemark.core.Features;
import io.tidemark.transfer.backup.StateExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that upload one build read their files alike, and are of one run of its job. */
class PartsAgreeTest {
  private static final Path PARQUET = Path.of("../formats/src/test/resources/parquet");

  @TempDir Path dir;
  private OneOrigin origin;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> StateExport.features(origin.http()).contains(Features.RELEASE_5_1));
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private CompletableFuture<Outcome> part(int number, Path file, String... flags) {
    var words = new ArrayList<Object>(List.of("publish", file, "--part", number + "/2"));
    words.addAll(List.of("--id=night", "--at=0", "--expect-rows=2", "--wait"));
    words.addAll(List.of(flags));
    return CompletableFuture.supplyAsync(
        () -> origin.run(words.toArray()), Thread::startVirtualThread);
  }

  private Path csv(String key) throws IOException {
    return Files.writeString(dir.resolve(key + ".csv"), "key,a,until\n" + key + ",1,4000000000\n");
  }

  /** Whichever comes second is refused. */
  private static String firstRefusal(
      CompletableFuture<Outcome> one, CompletableFuture<Outcome> two) {
    return one.applyToEither(two, Outcome::err).join();
  }

  @ParameterizedTest
  @CsvSource({"--expires-column, until", "--attempt, second"})
  void aPartWithAnotherOptionIsRefused(String flag, String value) throws IOException {
    assertThat(firstRefusal(part(1, csv("u")), part(2, csv("v"), flag, value)))
        .contains("another command with this --id has", flag, value);
  }

  @Test
  void soIsOneWithAnotherMeaningOfAColumn() {
    assertThat(
            firstRefusal(
                part(1, PARQUET.resolve("ids-integers.parquet")),
                part(2, PARQUET.resolve("ids-doubles.parquet"))))
        .contains("\"ids\"", "lists of ids", "lists of floats");
  }

  @Test
  void butAnOptionNeedNotFitEveryPartsFiles() throws IOException {
    Path lines = Files.writeString(dir.resolve("v.jsonl"), "{\"key\": \"v\", \"tags\": {}}\n");
    String[] flags = {"--expires-column=until", "--attempt=first"};
    assertThat(List.of(part(1, csv("u"), flags), part(2, lines, flags)))
        .allSatisfy(each -> assertThat(each.join().code()).as(each.join().err()).isZero());
    assertThat(origin.rows()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"ids, 0, ''", "misspelt, 1, check --prefix"})
  void aPrefixMustFitSomePart(String column, int code, String message) {
    String[] flags = {"--prefix=" + column + "=seg:", "--name-field=id"};
    assertThat(
            List.of(
                part(1, PARQUET.resolve("ids-integers.parquet"), flags),
                part(2, PARQUET.resolve("two-pairs.parquet"), flags)))
        .allSatisfy(each -> {
          assertThat(each.join().code()).as(each.join().err()).isEqualTo(code);
          assertThat(each.join().err()).contains(message);
        });
  }
}
