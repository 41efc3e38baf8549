package io.tidemark.store;

import io.tidemark.store.memory.Pins;
import io.tidemark.store.memory.Space;
import org.jspecify.annotations.Nullable;

/** The states that a table of this process, or its stage, publishes. */
record LocalSource(Engine engine, State.Source published, Pins pins, Dictionary names)
    implements ViewSource {
  LocalSource(Engine engine, State.Source published) {
    this(engine, published, engine.pins, engine.dictionary);
  }

  @Override
  public @Nullable ViewState newest() {
    return published.current;
  }

  @Override
  public boolean stillValid(long step) {
    return pins.stillValid(step);
  }

  @Override
  public long groups(ViewState state) {
    return engine.groups;
  }

  @Override
  public long surelyFreshAsOfNanos(ViewState state) {
    return engine.pauses.earliest(state.freshAsOfNanos());
  }

  @Override
  public long seconds(ViewState state) {
    boolean staged = ((State) state).directory() == null;
    return (staged ? engine.stageClock() : engine.viewClock).seconds();
  }

  @Override
  public long readableBytes() {
    return Space.BYTES;
  }

  /** Has the writer scrub the shard. */
  @Override
  public void onDamage(ViewState state, int shard) {
    if (!((State) state).shards()[shard].refusesReads()) {
      engine.suspects.add(shard);
    } else if (engine.emptied) {
      throw new NotReadyException("the table has dropped its rows, to load others in their place");
    }
  }
}
