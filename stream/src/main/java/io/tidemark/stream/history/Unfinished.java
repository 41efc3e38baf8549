package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.LogRoom;
import io.tidemark.core.io.Loop;
import io.tidemark.stream.log.Assembly;
import io.tidemark.stream.log.Fragment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What has come of the last large batches, so that no failure or change of parent loses it. What is
 * not being completed gives way to another table that needs the room.
 */
final class Unfinished {
  /** The one that a reader waits for, and the one that is fetched ahead of it. */
  private static final int MAX_KEPT = 2;

  private static final Duration KEEP_UNUSED = Duration.ofMinutes(5);

  private static final Duration CLAIM_EVERY = Duration.ofMillis(500);

  private final Env env;
  private final Selection needed;
  private final BooleanSupplier isBeingCompleted;
  private final ArrayDeque<Assembly> oldestFirst = new ArrayDeque<>();
  private Loop.@Nullable Timer expiry;
  private boolean claiming;

  Unfinished(Env env, Selection needed, BooleanSupplier isBeingCompleted) {
    this.needed = needed;
    this.isBeingCompleted = isBeingCompleted;
    this.env = env;
  }

  /** How many bytes have come of the batch that follows this position. */
  int filled(long position) {
    Assembly known = find(position);
    return known == null ? 0 : known.filled();
  }

  /** Keeps it, unless more of that batch is here. */
  void keep(Assembly assembly) {
    Assembly known = find(assembly.after());
    oldestFirst.remove(known);
    oldestFirst.add(known != null && known.filled() > assembly.filled() ? known : assembly);
    if (oldestFirst.size() > MAX_KEPT) {
      oldestFirst.remove();
    }
    if (expiry != null) {
      expiry.cancel();
    }
    expiry = env.loop().schedule(KEEP_UNUSED, this::clear);
    if (!claiming) {
      claimRoom();
    }
  }

  private void claimRoom() {
    LogRoom.Share room = env.loop().logRoom();
    long now = env.clock().nanos();
    if (!isBeingCompleted.getAsBoolean() && room.isWanted(now)) {
      clear();
    }
    claiming = !oldestFirst.isEmpty();
    if (claiming) {
      room.keep(oldestFirst.stream().mapToLong(Assembly::length).sum(), now);
      env.loop().schedule(CLAIM_EVERY, this::claimRoom);
    }
  }

  /**
   * Gives the batch if this fragment completes it. One that does not fit what has come, as from a
   * parent that packed the batch otherwise, makes it start again.
   *
   * @throws MalformedException if the batch fails its chain
   */
  @Nullable Batch add(Fragment fragment) {
    Assembly assembly = find(fragment.piece().after());
    oldestFirst.remove(assembly);
    if (assembly != null && assembly.takes(fragment)) {
      assembly.add(fragment);
    } else if (fragment.offset() == 0) {
      assembly = new Assembly(fragment);
    } else {
      return null;
    }
    if (assembly.isWhole()) {
      return assembly.verified(needed);
    }
    keep(assembly);
    return null;
  }

  void clear() {
    oldestFirst.clear();
  }

  private @Nullable Assembly find(long position) {
    return oldestFirst.stream().filter(it -> it.follows(position)).findAny().orElse(null);
  }
}
