package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The name that the caller gives decides whether an input is new work. Its content does not. */
@Timeout(120)
class WriteNameTest extends WriteStory {
  @Test
  void aFileWithAnIncrementNeedsAName() throws Exception {
    Files.writeString(feed, "{\"op\": \"delete\", \"key\": \"k\"}\n".repeat(110_000) + line);
    for (Outcome outcome :
        List.of(
            origin.run("write", feed),
            origin.run("write", feed, "--again"),
            origin.run("write", feed, "--name", ""),
            origin.run("write", append(dir.resolve("small"), 1)))) {
      assertThat(outcome.code()).isOne();
      assertThat(outcome.err()).contains("nothing was saved", "--name");
    }
    assertThat(saved()).isZero();
  }

  @Test
  void standardInputNeedsOneOnlyIfItIsTooLongForOneWrite() throws Exception {
    assertThat(pipe(line.repeat(100_001))).contains("nothing was saved", "--name");
    assertThat(pipe(line, "--name", "")).contains("nothing was saved", "--name");
    pipe(line);
    pipe(line);
    assertThat(saved()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200_000})
  void linesThatEndInCarriageReturnsAreRefusedAsSuch(int count) throws Exception {
    String text = line.replace('\n', '\r').repeat(count);
    for (String end : List.of("", "\n")) {
      assertThat(load(Files.writeString(feed, text + end)).err())
          .contains("line 1", "carriage return", "nothing was saved");
    }
    assertThat(saved()).isZero();
  }

  @Test
  void theSameBytesDoNothingFromAnyPathOrAPipe() throws Exception {
    load(append(feed, 3));
    Outcome copy = load(Files.copy(feed, dir.resolve("copy")));
    assertThat(copy.code()).isZero();
    assertThat(copy.out()).contains("already saved");
    assertThat(pipe(line.repeat(3), "--name", name)).contains("already saved");
    assertThat(saved()).isEqualTo(3);
  }

  private List<String> increments(int count, int seed) {
    return new SplittableRandom(seed)
        .ints(count, 2, count < 100 ? 1000 : 12)
        .mapToObj(by -> line.strip().replace(": 1}", ": " + by + "}"))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Edited, shortened, reordered, grown and joined copies, and an unrelated file. */
  private List<List<String>> variants(int count) {
    String other = line.strip();
    Stream<Consumer<List<String>>> edits =
        Stream.of(
            lines -> lines.set(0, other),
            lines -> lines.set(count / 2, other),
            lines -> lines.set(count - 1, other),
            lines -> IntStream.range(0, count / 3).forEach(i -> lines.set(3 * i + 1, other)),
            lines -> lines.add(other),
            List::removeFirst,
            List::removeLast,
            lines -> lines.subList(0, count / 2).clear(),
            Collections::reverse,
            lines -> {
              lines.add(other);
              Collections.reverse(lines);
            },
            lines -> lines.addAll(0, increments(9 * count, 2)),
            lines -> Collections.copy(lines, increments(count, 3)));
    return edits
        .map(edit -> {
          List<String> lines = increments(count, 1);
          edit.accept(lines);
          return lines;
        })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 90, 3000})
  void otherBytesUnderAUsedNameAreRefusedHoweverTheyDiffer(int count) throws Exception {
    load(Files.write(feed, increments(count, 1)));
    for (List<String> lines : variants(count)) {
      Outcome outcome = load(Files.write(dir.resolve("other"), lines));
      assertThat(outcome.code()).isOne();
      assertThat(outcome.err()).contains("nothing was saved", "--name", "--resume", "--again");
    }
    assertThat(saved()).isEqualTo(count);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 90})
  void underAnotherNameTheyAreSavedHoweverAlike(int count) throws Exception {
    load(Files.write(feed, increments(count, 1)));
    for (List<String> lines : variants(count)) {
      long before = saved();
      origin.run("write", Files.write(feed, lines), "--name", name + before);
      assertThat(saved() - before).isEqualTo(lines.size());
    }
  }

  @Test
  void aResumeIsRefusedIfASavedLineHasChangedOrTheNameIsUnused() throws Exception {
    assertThat(load(append(feed, 90), "--resume").err()).contains("no load named");
    load(feed);
    var lines = new ArrayList<>(Collections.nCopies(100, line.strip()));
    lines.addAll(40, increments(2, 1));
    assertThat(load(Files.write(feed, lines), "--resume").err()).contains("does not start with");
    assertThat(saved()).isEqualTo(90);

    assertThat(load(feed, "--again").code()).isZero();
    assertThat(load(feed).out()).contains("already saved");
    assertThat(saved()).isEqualTo(192);
  }

  @Test
  void aNamedPipeIsFollowedOnce() throws Exception {
    assertThat(pipe(line, "--follow", "--name", name, "--resume")).contains("no load named");
    pipe(line.repeat(3), "--follow", "--name", name);
    assertThat(pipe(line.repeat(3), "--follow", "--name", name)).contains("--resume");
    assertThat(pipe(line.repeat(2), "--name", name)).contains("nothing was saved");
    for (String other : List.of(line.repeat(2), line.replace(": 1}", ": 2}").repeat(5))) {
      assertThat(pipe(other, "--follow", "--name", name, "--resume")).contains("does not start");
    }
    assertThat(saved()).isEqualTo(3);

    pipe(line.repeat(5), "--follow", "--name", name, "--resume");
    pipe(line, "--follow", "--name", name, "--again");
    assertThat(saved()).isEqualTo(6);
  }
}
