package io.tidemark.replica;

import static io.tidemark.core.version.VersionState.HALTED;
import static io.tidemark.core.version.VersionState.LIVE;
import static io.tidemark.core.version.VersionState.QUEUED;
import static io.tidemark.core.version.VersionState.RETIRED;
import static io.tidemark.core.version.VersionState.ROLLED_BACK;
import static io.tidemark.core.version.VersionState.ROLLING;
import static io.tidemark.core.version.VersionState.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import io.tidemark.replica.Verdict.Evidence;
import io.tidemark.replica.Verdict.Note;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole truth table, for version 5. */
class VerdictTest {
  /** The table's columns. */
  private static final List<Catalog> CATALOGS =
      Arrays.asList(
          null, // a: none of its history
          catalog(0, LIVE), // b: it has not come as far
          catalog(0, LIVE, ROLLING, QUEUED), // c
          catalog(0, RETIRED, LIVE, ROLLING), // d: the host's wave has not begun
          catalog(1, RETIRED, LIVE, ROLLING), // e: it has
          catalog(0, RETIRED, ROLLED_BACK, ROLLING), // f: a rollback, before its wave
          catalog(0, RETIRED, RETIRED, LIVE), // g
          catalog(1, RETIRED, RETIRED, LIVE, ROLLING), // h: the next has reached the host
          catalog(0, RETIRED, RETIRED, RETIRED, LIVE), // i
          catalog(0, RETIRED, LIVE, HALTED), // j
          catalog(0, RETIRED, RETIRED, WITHDRAWN, LIVE), // k
          catalog(0, RETIRED, RETIRED, ROLLED_BACK, ROLLING), // l: still live
          catalog(0, RETIRED, RETIRED, ROLLED_BACK, LIVE)); // m

  @ParameterizedTest(name = "confirmed: {0}, last served: {1}, noted as: {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          #confirmed | served | noted as  | a b c d e f g h i j k l m
          false | 4        | coming sound | S S R K S S S S S K K K K
          false | 5        | coming sound | S S S S S S S S S K K K K
          false | 6        | sound        | S S S S S S S S S K K K K
          false | 6        | coming       | K K K K K K K K K K K K K
          false | 4 5 6    | undone       | K K K K K K K K K K K K K
          false | missing  | coming       | S S R K S S S K K K K K K
          false | unusable | coming       | K K K K K K K K K K K K K
          true  | 4        | coming sound | S S R K S S S S S K K K K
          true  | 5        | coming sound | S S S S S S S S S K K K K
          true  | 6        | sound        | S S S S S S S S S K K K K
          true  | 6        | coming       | K K S S S S S S S K K K K
          true  | 4        | undone       | K K R K S S S S S K K K K
          true  | 5 6      | undone       | K K S S S S S S S K K K K
          true  | missing  | coming       | S S R K S S S S S K K K K
          true  | unusable | coming       | K K R K S S S S S K K K K
          """)
  void truthTable(boolean confirmed, String served, String notedAs, String expected) {
    List<Note> notes =
        Arrays.stream(VersionState.values())
            .filter(state -> notedAs.contains(group(state)))
            .flatMap(state -> Arrays.stream(served.split(" ")).map(last -> note(last, state)))
            .toList();
    assertThat(notes)
        .isNotEmpty()
        .allSatisfy(note -> {
          assertThat(row(confirmed, note, false)).isEqualTo(expected);
          assertThat(row(confirmed, note, true)).as("once vetoed").matches("[R ]+");
        });
  }

  @ParameterizedTest
  @CsvSource({"SERVE, true, true", "KEEP, false, true", "REFUSE, false, false"})
  void onlyAHostThatServesAVersionKeepsIt(Verdict verdict, boolean starts, boolean keeps) {
    assertThat(verdict.permits(false)).isEqualTo(starts);
    assertThat(verdict.permits(true)).isEqualTo(keeps);
  }

  private static String row(boolean confirmed, Note note, boolean vetoed) {
    return CATALOGS.stream()
        .map(catalog -> Verdict.of(5, new Evidence("host", catalog, confirmed, note, vetoed)))
        .map(verdict -> verdict.name().substring(0, 1))
        .collect(Collectors.joining(" "));
  }

  private static String group(VersionState state) {
    return switch (state) {
      case UNKNOWN, QUEUED, ROLLING -> "coming";
      case LIVE, RETIRED -> "sound";
      case HALTED, WITHDRAWN, ROLLED_BACK -> "undone";
    };
  }

  private static Note note(String served, VersionState state) {
    return switch (served) {
      case "missing" -> Note.MISSING;
      case "unusable" -> Note.UNUSABLE;
      default ->
          new Note(Note.Kind.WHOLE, Long.parseLong(served), VersionStates.of(Map.of(5L, state)));
    };
  }

  /** With the states of the versions from 3 on. */
  private static Catalog catalog(double share, VersionState... fromThird) {
    VersionStates states = VersionStates.NONE;
    Catalog.Rollout rollout = null;
    long live = 0;
    long number = 3;
    for (VersionState state : fromThird) {
      states = states.then(number, number, state);
      live = state == LIVE || state == ROLLED_BACK ? number : live;
      rollout = state == ROLLING ? new Catalog.Rollout(number, List.of(), share) : rollout;
      number++;
    }
    return new Catalog(new UUID(1, 2), 1, List.of(), List.of(), live, rollout, 0, 0, states);
  }
}
