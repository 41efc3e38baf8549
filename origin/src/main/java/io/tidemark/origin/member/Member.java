package io.tidemark.origin.member;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Epoch;
import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.fleet.CallerWatch;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.fleet.Continuity;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Peers;
import io.tidemark.origin.tables.ChunkKeeper;
import io.tidemark.origin.tables.EndedTables;
import io.tidemark.origin.tables.LastCopies;
import io.tidemark.origin.tables.LostTables;
import io.tidemark.origin.tables.TableRows;
import io.tidemark.stream.OriginFeed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this origin's log, chunks and tables follow the control state, and says how that stands.
 */
public final class Member implements Peers.Local {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final Duration WHEN_IDLE = Duration.ofSeconds(2);
  private static final Duration RECHECK = Duration.ofMillis(100);

  private final Env env;
  private final Consensus consensus;
  private final ControlState state;
  private final OriginFeed feed;
  private final Bulk bulk;
  private final TableRows tables;
  private final Supplier<@Nullable String> failingChore;
  private final CallerWatch callers;
  private final Supplier<Map<String, String>> unopened;
  private final Supplier<Optional<String>> imminentFeature;
  private final ChunkKeeper keeper;
  private final LastCopies copies;
  private final EndedTables ended;
  private final LostTables lost = new LostTables();
  private volatile @Nullable Catalog followed;
  private volatile long caughtUpMillis;
  private volatile boolean complete;
  private volatile LongSupplier claimedBytes = () -> 0;
  private volatile LongSupplier scratchBytes = () -> 0;
  private volatile BooleanSupplier majorityHasLog = () -> false;
  private volatile Runnable onStored = () -> {};

  Member(
      Env env,
      Consensus consensus,
      ControlState state,
      OriginFeed feed,
      Bulk bulk,
      TableRows tables,
      Supplier<@Nullable String> failingChore,
      CallerWatch callers,
      Supplier<Map<String, String>> unopened,
      Supplier<Optional<String>> imminentFeature) {
    this.unopened = unopened;
    this.imminentFeature = imminentFeature;
    this.env = env;
    this.consensus = consensus;
    this.state = state;
    this.feed = feed;
    this.bulk = bulk;
    this.tables = tables;
    this.failingChore = failingChore;
    this.callers = callers;
    this.copies = new LastCopies(env, bulk, state::control);
    this.ended = new EndedTables(bulk, tables);
    this.keeper = new ChunkKeeper(env, bulk, tables.held(), Bulk.VERSIONS_OWNER, this::onProgress);
  }

  private void onProgress() {
    follow();
    onStored.run();
  }

  /** {@code tellPeers} runs on the loop when more may be stored here. */
  void start(Runnable tellPeers) {
    onStored = tellPeers;
    state.listen(() -> {
      // On Raft's thread, so that the stream has a catalog before the batches and ticks after it.
      offerCatalog(/* mayBeFirst= */ false);
      env.loop().execute(this::follow);
      env.loop().stir();
    });
    env.loop().execute(() -> env.every(RECHECK, WHEN_IDLE, this::follow));
  }

  /** A restart replays old states, which must not reach the fleet or decide what is deleted. */
  private void follow() {

    if (!offerCatalog(followed == null && consensus.caughtUp())) {
      if (consensus.isDiskLow()) {
        // It may need that room to catch up.
        ended.letGo(state.control());
      }
      return;
    }
    Control control = state.control();
    keeper.hold(tables.held());
    keeper.keep(control);
    copies.tendList();
    tables.reconcile(keeper.arriving(control.holds()));
    // Once only, or each publish would take the slowest origin out of service.
    if (!complete
        && isAllThereIs(keeper.stored())
        && tables.isLevel(consensus.head())
        && imminentFeature.get().isEmpty()) {
      complete = true;
      LOG.info("catching up -> ready at position {}", consensus.head());
    }
  }

  /** Hands the newest catalog to the stream. False if there is none yet. */
  private synchronized boolean offerCatalog(boolean mayBeFirst) {
    Catalog catalog = state.applied().catalog();
    Catalog before = followed;
    if (catalog == null || (before == null && !mayBeFirst)) {
      return false;
    }
    if (before == null) {
      caughtUpMillis = consensus.wallMillis();
    }
    if (before == null || before.revision() != catalog.revision()) {
      feed.catalog(catalog);
      feed.dropThrough(catalog.logAfter());
      followed = catalog;
    }
    return true;
  }

  /** Whether these are all the retained tables that any origin has. */
  boolean isAllThereIs(Set<ChunkId> stored) {
    return state.control().committedManifests().stream()
        .allMatch(id -> stored.contains(id) || lost.contains(id));
  }

  /** Sets where {@link OriginHealth#claimedBytes} comes from. */
  public void reportClaims(LongSupplier bytes) {
    claimedBytes = bytes;
  }

  /** Sets where {@link OriginHealth#scratchBytes} comes from. */
  public void reportScratch(LongSupplier bytes) {
    scratchBytes = bytes;
  }

  Set<ChunkId> intact() {
    return keeper.intact();
  }

  String process() {
    return keeper.process();
  }

  LostTables lost() {
    return lost;
  }

  /** The catalog for the fleet; null until this origin has caught up once. */
  public @Nullable Catalog catalog() {
    return followed;
  }

  public @Nullable String whyNotReady() {
    String waiting = consensus.waitingFor();
    if (waiting == null && complete) {
      // Operators replace the next disk once this one is ready.
      return copying() == null || majorityHasLog.getAsBoolean()
          ? null
          : "a copy of the older log, which no majority of the origins has";
    }
    return waiting != null
        ? waiting
        : Optional.ofNullable(lost.problem(state.control()))
            .or(() -> Optional.ofNullable(consensus.problem()))
            .or(() ->
                imminentFeature.get().map("waiting for the leader to enable the feature "::concat))
            .orElse("fetching, loading and replaying the published tables");
  }

  private @Nullable String copying() {
    long through = feed.copyingThrough();
    return through == 0 ? null : "it is still copying the log through position " + through;
  }

  /** Sets who knows whether a majority of the voters have all of the retained log. */
  void askOfOldLog(BooleanSupplier isOnMajority) {
    majorityHasLog = isOnMajority;
  }

  /** The first thing that is wrong with this origin; empty if nothing is. */
  public String problem() {
    return Stream.of(
            whyNotReady(),
            consensus.problem(),
            feed.problem(),
            bulk.problem(),
            tables.problem(),
            lost.problem(state.control()),
            failingChore.get(),
            unopened.get().entrySet().stream()
                .findFirst()
                .map(table ->
                    "the table %s waits for %s".formatted(table.getKey(), table.getValue()))
                .orElse(null),
            env.network().credentialsProblem(),
            copying())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse("");
  }

  @Override
  public boolean takesHeartbeats() {
    return state.features().contains(Features.RELEASE_5_1);
  }

  @Override
  public List<Node> origins() {
    Catalog catalog = state.applied().catalog();
    return catalog == null ? List.of() : catalog.nodes(Role.ORIGIN);
  }

  @Override
  public OriginHealth standing() {
    return new OriginHealth(
        NodeInfo.own(env.network().certificate()),
        consensus.isLeader(),
        whyNotReady() == null,
        consensus.head(),
        feed.children(),
        problem(),
        consensus.sick(),
        keeper.intact(),
        bulk.lacks(tables.held()),
        consensus.spareBytes(),
        consensus.cutBytes(),
        unopened.get(),
        defect(),
        callers.callers(),
        claimedBytes.getAsLong(),
        feed.askedMillis(),
        feed.copyingThrough() > 0,
        scratchBytes.getAsLong());
  }

  @Override
  public void onAsked(int millis) {
    consensus.onAsked(millis);
  }

  @Override
  public Continuity continuity() {
    // Until it has caught up, its epoch may be one that it replays from an old disk.
    List<Epoch> epochs = followed == null ? List.of() : consensus.history().epochs();
    if (epochs.isEmpty()) {
      return Continuity.NONE;
    }
    Epoch epoch = epochs.getLast();
    boolean wasEmpty =
        epoch.after() == 0
            && state.control().history().all().stream()
                .findFirst()
                .map(Published::commit)
                .filter(commit -> commit.epoch() != epoch.id())
                .isEmpty();
    return new Continuity(
        epoch.id(), wasEmpty ? 0 : epoch.firstIndex(), epoch.after(), caughtUpMillis);
  }

  private String defect() {
    return Stream.of(
            consensus.isDiskLow() ? "its disk is nearly full" : null,
            feed.problem(),
            tables.problem())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse("");
  }

  @Override
  public List<StateDigest> digestsAt(long position) {
    return tables.allDigestsAt(position);
  }
}
