package io.tidemark.rig.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Shards;
import io.tidemark.rig.history.Event.Holds;
import io.tidemark.rig.history.Trace;

/** The keys that a subscriber must answer for, by the manual's formula. */
public record Holding(long slice, long slices) {
  static Holding of(Trace subscriber) {
    return subscriber.all(Holds.class).stream()
        .map(told -> new Holding(told.slice(), told.slices()))
        .findFirst()
        .orElse(new Holding(0, 1));
  }

  public boolean has(String key) {
    return (Shards.KEY_HASHER.hashBytesToLong(key.getBytes(UTF_8)) >>> 58) * slices / 64 == slice;
  }
}
