package io.tidemark.rig.check;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.Model;
import io.tidemark.rig.model.RowHash;
import io.tidemark.rig.model.TimedState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** An answer that the model does not give in the state that the answer claimed. */
public final class Mismatch {
  private final Answer answer;
  private final String problem;

  private Mismatch(Answer answer, String problem) {
    this.answer = answer;
    this.problem = problem;
  }

  Answer answer() {
    return answer;
  }

  String describe(Evidence evidence) {
    return evidence.place(answer.subscriber().name(), answer.askedMicros())
        + ": "
        + answer.state()
        + " "
        + problem;
  }

  /** Compares every answer in the history, replaying each key only once. */
  static List<Mismatch> find(History history, Model model) {
    return history.subscribers().stream()
        .collect(Collectors.groupingBy(Holding::of))
        .entrySet()
        .stream()
        .flatMap(alike -> find(alike.getValue(), alike.getKey(), model).stream())
        .sorted(Comparator.comparingLong(mismatch -> mismatch.answer.askedMicros()))
        .toList();
  }

  private static List<Mismatch> find(List<Trace> subscribers, Holding held, Model model) {
    Map<Integer, List<Answer>> byKey =
        subscribers.stream()
            .flatMap(Answer::of)
            .filter(answer -> !model.log().isUnread(answer.state().position()))
            .collect(Collectors.groupingBy(Answer::key));
    return byKey.entrySet().parallelStream()
        .flatMap(entry -> compare(model, held, entry.getKey(), entry.getValue()).stream())
        .toList();
  }

  private static List<Mismatch> compare(Model model, Holding held, int key, List<Answer> answers) {
    List<TimedState> states =
        answers.stream()
            .map(Answer::view)
            .distinct()
            .filter(view -> model.exists(view.state()))
            .sorted()
            .toList();
    long[] expected =
        key == Answer.TABLE
            ? model.tableHashes(states, each -> held.has(model.workload().key(each)))
            : LongStream.of(model.hashes(key, states)).map(RowHash::shortened).toArray();
    if (key != Answer.TABLE && !held.has(model.workload().key(key))) {
      Arrays.fill(expected, Event.NOT_HELD);
    }
    var mismatches = new ArrayList<Mismatch>();
    for (Answer answer : answers) {
      int index = Collections.binarySearch(states, answer.view());
      if (index < 0) {
        mismatches.add(
            new Mismatch(answer, "is not a published version at the end of a saved write"));
      } else if (expected[index] != answer.hash()) {
        String what =
            answer.isTable()
                ? "contents"
                : "row for " + model.workload().key(key) + " (key " + key + ")";
        mismatches.add(new Mismatch(answer, "has the wrong " + what));
      }
    }
    return mismatches;
  }
}
