package io.tidemark.rig.check;

import io.tidemark.rig.history.Event.Contents;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.model.State;
import java.util.stream.Stream;

/**
 * A row or a whole table that a subscriber gave out, with the state that it claimed.
 *
 * @param key the row's number in the workload, or {@link #TABLE}
 */
record Answer(
    Trace subscriber, long askedMicros, long answeredMicros, State state, int key, long hash) {
  static final int TABLE = -1;

  static Stream<Answer> of(Trace subscriber) {
    return subscriber.events().stream()
        .flatMap(event ->
            switch (event) {
              case Read read ->
                  Stream.of(
                      new Answer(
                          subscriber,
                          read.micros(),
                          read.micros() + read.tookMicros(),
                          new State(read.version(), read.position()),
                          (int) read.key(),
                          read.hash()));
              case Contents all ->
                  Stream.of(
                      new Answer(
                          subscriber,
                          all.micros(),
                          all.micros() + all.tookMicros(),
                          new State(all.version(), all.position()),
                          TABLE,
                          all.hash()));
              default -> Stream.empty();
            });
  }

  boolean isTable() {
    return key == TABLE;
  }
}
