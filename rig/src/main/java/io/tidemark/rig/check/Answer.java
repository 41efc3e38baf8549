package io.tidemark.rig.check;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.ViewTime;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.State;
import io.tidemark.rig.model.TimedState;
import java.util.stream.Stream;

/**
 * A row or a whole table that a subscriber gave out, with the state that it claimed.
 *
 * @param key the row's number in the workload, or {@link #TABLE}
 */
record Answer(
    Trace subscriber,
    long askedMicros,
    long answeredMicros,
    State state,
    long time,
    int key,
    long hash) {
  static final int TABLE = -1;

  static Stream<Answer> of(Trace subscriber) {
    var answers = Stream.<Answer>builder();
    long time = 0;
    for (Event event : subscriber.events()) {
      switch (event) {
        case ViewTime view -> time = view.seconds();
        case Read read ->
            answers.add(
                new Answer(
                    subscriber,
                    read.micros(),
                    read.micros() + read.tookMicros(),
                    new State(read.version(), read.position()),
                    time,
                    (int) read.key(),
                    read.hash()));
        case Contents all ->
            answers.add(
                new Answer(
                    subscriber,
                    all.micros(),
                    all.micros() + all.tookMicros(),
                    new State(all.version(), all.position()),
                    time,
                    TABLE,
                    all.hash()));
        default -> {}
      }
    }
    return answers.build();
  }

  TimedState view() {
    return new TimedState(state, time);
  }

  boolean isTable() {
    return key == TABLE;
  }
}
