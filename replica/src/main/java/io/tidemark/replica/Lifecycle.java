package io.tidemark.replica;

import io.tidemark.replica.Damage.Mismatch;
import io.tidemark.replica.TableState.CatchingUp;
import io.tidemark.replica.TableState.Damaged;
import io.tidemark.replica.TableState.Draining;
import io.tidemark.replica.TableState.Emptied;
import io.tidemark.replica.TableState.Loading;
import io.tidemark.replica.TableState.Opening;
import io.tidemark.replica.TableState.Partial;
import io.tidemark.replica.TableState.Readers;
import io.tidemark.replica.TableState.Serving;
import io.tidemark.replica.TableState.Stopped;
import io.tidemark.store.Table;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a table's {@link TableState}, and has one method for each event that changes it. With each
 * transition, the table refuses exactly the reads that the new state cannot vouch for.
 */
final class Lifecycle {
  private static final Logger log = LoggerFactory.getLogger(Lifecycle.class);

  private final Table table;
  private TableState state = new Opening();

  Lifecycle(Table table) {
    this.table = table;
  }

  TableState state() {
    return state;
  }

  /** The disk has been read. A table that has rows by now is a shared one that was taken over. */
  void opened() {
    become(
        table.loaded()
            ? new CatchingUp(new Readers(false, true, false))
            : new Loading(Damage.NONE));
  }

  /** A checkpoint of only these shards is about to be loaded. A repair must bring the others. */
  void restoring(BitSet kept) {
    BitSet missing = table.groups().shards();
    missing.andNot(kept);
    become(new Loading(state.damage().lacking(missing)));
  }

  /** The table has switched to a state in which these shards were loaded afresh. */
  void switched(BitSet shards) {
    become(withRows(state.readers(), state.damage().without(shards)));
  }

  /** The host is let in, unless its shared file cannot be shown. */
  void admitted() {
    table.showToReaders();
    Readers readers = state.readers();
    become(withRows(new Readers(true, readers.inherited(), readers.warned()), state.damage()));
  }

  /** A drain's notice begins, or the host is ready again. The table has its rows. */
  void warned(boolean on) {
    var readers = new Readers(state.admitted(), state.readers().inherited(), on);
    become(withRows(readers, state.damage()));
  }

  /** The scrub has found these shards wrong. */
  void rotted(BitSet shards) {
    if (!shards.isEmpty()) {
      found(state.damage().plus(shards));
    }
  }

  /** The table's digest has been compared with the origins'. */
  void compared(Mismatch mismatch) {
    if (mismatch != state.damage().mismatch()) {
      found(state.damage().with(mismatch));
    }
  }

  /** These shards are why its digest differs. */
  void located(BitSet shards) {
    found(state.damage().plus(shards).with(Mismatch.LOCATED));
  }

  /** The table's rows are about to be dropped. */
  void emptying() {
    become(new Emptied(state.readers(), state.damage().plus(Step.allShards()).with(Mismatch.NONE)));
  }

  void stopped(String reason) {
    become(new Stopped(reason, state instanceof Stopped before ? before.last() : state));
  }

  private void found(Damage damage) {
    become(
        state instanceof Emptied
            ? new Emptied(state.readers(), damage)
            : withRows(state.readers(), damage));
  }

  private static TableState withRows(Readers readers, Damage damage) {
    if (damage.isNone() && readers.admitted()) {
      return readers.warned() ? new Draining(readers) : new Serving(readers);
    } else if (damage.isNone()) {
      return new CatchingUp(readers);
    }
    return damage.lacksGroups() ? new Partial(readers, damage) : new Damaged(readers, damage);
  }

  private void become(TableState next) {
    TableState before = state;
    if (!before.mayBecome(next)) {
      throw new IllegalStateException(
          "a table cannot go from %s to %s".formatted(name(before), name(next)));
    }
    state = next;
    if (!next.damage().refused().equals(before.damage().refused())) {
      table.distrust(next.damage().refused());
    }
    if (next.getClass() != before.getClass()) {
      log.debug("{} -> {} at position {}", name(before), name(next), table.position());
    }
  }

  private static String name(TableState state) {
    return state.getClass().getSimpleName();
  }
}
