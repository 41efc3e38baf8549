package io.tidemark.replica;

/**
 * Where one table on a host stands. {@link Lifecycle} makes every transition, and these are all:
 *
 * <pre>
 * Opening    -> Loading             the disk has been read
 *               CatchingUp          a shared table was taken over
 * Loading    -> CatchingUp          a checkpoint or snapshot was switched to
 *               Partial             the checkpoint was of another slice
 *               Emptied             the first snapshot needs all the room
 * CatchingUp -> Serving             it is current, or no fresher source is in reach
 *               Damaged, Draining, Emptied
 * Serving    -> Damaged             the scrub or a digest found it wrong
 *               Draining            it has a permit to load the next table in its place, or an
 *                                   erasure that it cannot reach is due
 *               Emptied             the same at an origin, which gives no notice
 * Draining   -> Emptied             the notice is over
 *               Serving             it has caught up again, or the drain was called off
 *               Damaged
 * Damaged    -> CatchingUp, Serving, Draining
 *                                   it was repaired, or a later digest matched
 *               Emptied
 * Partial    -> CatchingUp, Damaged the missing groups were loaded
 *               Emptied
 * Emptied    -> CatchingUp, Serving, Draining, Damaged, Partial
 *                                   a table took its place
 * any        -> Stopped             it was closed, or an invariant broke
 * </pre>
 *
 * <p>A change of version is no change of state: a {@link Staging} works beside the table. Nor is it
 * one that the log cannot be followed, which {@link Served.Block} says, as reads then go on.
 */
sealed interface TableState {
  /** The disk is being read, and nothing else runs. */
  record Opening() implements TableState {}

  /** It has no rows. The damage is what the checkpoint that is being loaded lacks. */
  record Loading(Damage damage) implements TableState {}

  /** It is whole and believed right, but the host has not been let in. */
  record CatchingUp(Readers readers) implements TableState {}

  /** It is whole and believed right, and answers the host's reads however stale it is. */
  record Serving(Readers readers) implements TableState {}

  /** The same, but its host is told to send its traffic elsewhere: see {@link Drain}. */
  record Draining(Readers readers) implements TableState {}

  /** Some rows are wrong, and reads of them are refused. */
  record Damaged(Readers readers, Damage damage) implements TableState {}

  /** It lacks some of its groups, so the host is not let in. */
  record Partial(Readers readers, Damage damage) implements TableState {}

  /** Its rows were dropped. It stands still, and refuses all reads. */
  record Emptied(Readers readers, Damage damage) implements TableState {}

  /** It applies nothing more. Reads go on as they were, and their staleness grows. */
  record Stopped(String reason, TableState last) implements TableState {
    @Override
    public Readers readers() {
      return last.readers();
    }

    @Override
    public Damage damage() {
      return last.damage();
    }

    @Override
    public boolean emptied() {
      return last.emptied();
    }
  }

  /**
   * Who reads the table. Neither kind is ever sent away.
   *
   * @param admitted whether the host has been let in, so that it reads what is switched to at once
   * @param inherited whether the table was taken over, with its attached readers
   * @param warned whether they have been told of a drain, and not yet that it is over
   */
  record Readers(boolean admitted, boolean inherited, boolean warned) {
    static final Readers NONE = new Readers(false, false, false);
  }

  default Readers readers() {
    return Readers.NONE;
  }

  default Damage damage() {
    return Damage.NONE;
  }

  /** Whether the list above has this transition. A state may also change only its fields. */
  default boolean mayBecome(TableState next) {
    if (next instanceof Stopped) {
      return true;
    }
    if ((admitted() && !next.admitted()) || (readers().inherited && !next.readers().inherited)) {
      return false;
    }
    return next.getClass() == getClass()
        || switch (this) {
          case Opening _ -> next instanceof Loading || next instanceof CatchingUp;
          case Loading _ ->
              next instanceof CatchingUp || next instanceof Partial || next instanceof Emptied;
          case CatchingUp _, Serving _, Draining _ ->
              next.answers() || next instanceof Damaged || next instanceof Emptied;
          case Damaged _ -> next instanceof CatchingUp || next.answers() || next instanceof Emptied;
          case Partial _ ->
              next instanceof CatchingUp || next instanceof Damaged || next instanceof Emptied;
          case Emptied _ -> !(next instanceof Opening || next instanceof Loading);
          case Stopped _ -> false;
        };
  }

  /** Whether it answers all of its host's reads. */
  default boolean answers() {
    return this instanceof Serving || this instanceof Draining;
  }

  default boolean running() {
    return !(this instanceof Opening || this instanceof Stopped);
  }

  default boolean admitted() {
    return readers().admitted;
  }

  /** Whether any process may be reading, as attached ones do before the host is let in. */
  default boolean hasReaders() {
    return admitted() || readers().inherited;
  }

  /** Whether it refuses any read. */
  default boolean diverged() {
    return !damage().isNone();
  }

  default boolean emptied() {
    return this instanceof Emptied;
  }

  /** Whether it refuses reads because rows have yet to be loaded, and not because any is wrong. */
  default boolean incomplete() {
    return emptied() || damage().lacksGroups();
  }
}
