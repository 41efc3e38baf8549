package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.Majority;
import io.tidemark.core.PlainLayout;
import io.tidemark.core.Point;
import io.tidemark.core.Restriction;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.DeclaredFeed;
import io.tidemark.core.source.Erasing;
import io.tidemark.core.source.PositionalCursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.TakeoverStatus;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns Raft entries into batches, dropping retried writes and assigning positions. */
public final class Ledger {
  /** How many of a named writer's latest numbers a retry is answered for. */
  public static final int NUMBERS_KEPT = Writers.KEPT;

  private static final int MARKS = 4;

  /** What applying an entry produces, in the order of these methods. */
  public interface Output {
    void batch(Batch batch);

    /** Any member's tick, on that member's clock. */
    void tick(Proposal.Beat beat, Tick tick);

    void agreed(StateDigest digest);

    /** The log holds all that the followed cluster had saved at this moment. */
    default void copied(Moment moment) {}
  }

  private final ReplicatedState control;
  private final Output output;
  private final Votes votes;

  /** Not in an entry of release 0.1, which hashed rows another way. */
  private boolean votesCount;

  /** The cap in the latest entry. It is no part of the state. */
  private int namedWriters;

  /** That of the entry which is being applied, so no snapshot needs it. */
  private LedgerRoom room = LedgerRoom.MOST;

  private Bookmarks bookmarks = new Bookmarks();
  private Writers writers = new Writers();
  private Refusals refusals = new Refusals();
  private RefusedRecords refusedRecords = new RefusedRecords();
  private Sources sources = new Sources();
  private CursorDeltas cursorDeltas = new CursorDeltas();
  private @Nullable RestorePoint seed;
  private Feeds feeds = new Feeds();
  private Handover handover = new Handover();
  private HeldTime heldTime = new HeldTime();
  private Activity activity = new Activity();
  private LedgerEpochs epochs = new LedgerEpochs();
  private List<Long> marks = List.of();
  private @Nullable UUID logId;
  private long index = -1;
  private long head;
  private long chain = Batch.FIRST_CHAIN;
  private long wallMillis;

  /**
   * The time by which tags expire. Unlike {@code wallMillis}, it counts a lone origin's downtime.
   */
  private long unixMillis;

  /** The Unix second of the last write. */
  private long writeTime;

  private List<Erasing> erasings = List.of();
  private RecentErasures recentErasures = new RecentErasures();

  public Ledger(int members, ReplicatedState control, Output output) {
    this(agreeing -> agreeing.size() >= Majority.of(members), control, output);
  }

  /** {@code isMajority} says whether these members are enough to agree on a digest. */
  public Ledger(Predicate<Set<String>> isMajority, ReplicatedState control, Output output) {
    this.control = control;
    this.output = output;
    this.votes = new Votes(isMajority);
  }

  /** Applies an entry that has no epoch, as those of earlier releases have none. */
  public List<Outcome> apply(long entryIndex, Entry entry) {
    return apply(new Point(0, entryIndex), entry);
  }

  /** Applies the next entry, and returns an outcome for each of its proposals. */
  public List<Outcome> apply(Point point, Entry entry) {
    UUID id = logId != null ? logId : Objects.requireNonNull(entry.logId(), "no log id offered");
    logId = id;
    index = point.index();
    if (epochs.enter(point, head)) {
      control.epochBegan(epochs.history());
    }
    boolean markDue = Batch.markPeriod(entry.wallMillis()) > Batch.markPeriod(wallMillis);
    long downMillis = unixMillis - wallMillis;
    wallMillis = Math.max(wallMillis, entry.wallMillis());
    if (entry.level().has(FeatureLevel.NUMBERED_FIELDS)) {
      unixMillis = Math.max(unixMillis, entry.wallMillis() + entry.downMillis());
      if (entry.inDoubt() != control.doubtsTime()) {
        control.timeDoubted(entry.inDoubt(), context(id));
      }
      if (unixMillis - wallMillis != downMillis) {
        control.downtimeCounted(context(id));
      }
    }
    room = isStrict() ? entry.room() : LedgerRoom.MOST;
    writers.limitTo(room);
    sources.limitTo(room);
    writers.beginEntry(wallMillis, entry.level());
    boolean upgrades = sources.beginEntry(entry.level(), seed != null, control);
    if (upgrades) {
      feeds.list().forEach(feed -> cursorDeltas.declared(feed.name()));
      sources.list().forEach(source -> cursorDeltas.described(source.name()));
    }
    if (upgrades && seed != null) {
      // Earlier releases did not note which changes were copied, so any may be direct.
      seed = seed.withDirect(Math.max(0, sources.lastChange("")), lastErasure());
    }
    namedWriters = entry.namedWriters();
    if (control.features().contains(Features.RELEASE_5)) {
      heldTime.allow();
    }
    // Only origins need know how, so a restored table need not wait for its fleet.
    if (heldTime.isAllowed()) {
      bookmarks.hashEveryEviction();
    }
    sources.hasRelease5(heldTime.isAllowed());
    boolean release51 = control.features().contains(Features.RELEASE_5_1);
    feeds.keepFormerFeeds(release51);
    recentErasures.expire(wallMillis);

    // Writes go first, so that ticks and commands only ever see the end of a batch.
    List<Proposal> proposals = entry.proposals().stream().map(this::admitted).toList();
    var outcomes = new Outcome[proposals.size()];
    var saved = new ArrayList<Write>();
    long after = head;
    boolean statesCursors = entry.level().has(FeatureLevel.STATED_CURSORS);
    votesCount = entry.level().has(FeatureLevel.STATED_CURSORS);
    for (int i = 0; i < outcomes.length; i++) {
      if (proposals.get(i) instanceof Proposal.Save sent) {
        Proposal.Save save =
            release51 ? Restrictions.sparingErasures(control.restrictions(), sent) : sent;
        Outcome settled = settle(save.claim(), entry);
        if (settled == null && save.unscreened() && seed != null) {
          settled = RestorePoint.UNFINISHED;
        } else if (settled == null && save.claim() instanceof IdempotencyKey.Resolve resolve) {
          settled = new Replays(sources).settle(resolve, save.parts());
        } else if (settled == null && save.claim() instanceof IdempotencyKey.Copied copied) {
          settled = new Copies(sources).settle(copied, save.parts());
        } else if (settled == null) {
          settled = refusedRecords.earlier(save);
        }
        if (settled == null) {
          settled = Restrictions.refusal(control.restrictions(), save, feeds, release51);
        }
        if (settled == null && release51 && mayBeOvertaken(save)) {
          settled = RecentErasures.OVERTOOK;
        }
        long before = head;
        outcomes[i] = settled != null ? settled : save(save, entry, saved);
        if (settled == null && statesCursors) {
          cursorDeltas.saved(save.claim(), head > before, senders());
        }
      } else if (proposals.get(i) instanceof Proposal.Decline decline) {
        outcomes[i] = decline(decline, entry);
      } else if (proposals.get(i) instanceof Proposal.Sweep sweep) {
        outcomes[i] = sweep(sweep, saved);
      }
    }
    if (head > after) {
      Batch batch = batch(after, saved, entry.level());
      chain = batch.chain();
      if (Write.anyErasure(saved)) {
        erasings =
            !sources.level().has(SENDER_HISTORY)
                ? List.of()
                : Erasing.append(erasings, head, BatchId.of(batch));
        control.erased(after, new ReplicatedState.Context(id, index, head, wallMillis));
      }
      output.batch(batch);
    }
    if (markDue) {
      mark();
    }
    long version = sources.version();
    for (int i = 0; i < outcomes.length; i++) {
      outcomes[i] =
          switch (proposals.get(i)) {
            case Proposal.Save save -> epochs.stamp(save.claim(), outcomes[i]);
            case Proposal.Decline decline -> epochs.stamp(decline.claim(), outcomes[i]);
            case Proposal.Sweep _ -> outcomes[i];
            case Proposal.Ticketed _ -> Proposal.Ticketed.LATE;
            case Proposal.Retire retire -> retire(retire.source());
            case Proposal.Redact redact -> redact(redact.ids());
            case Proposal.OnlyErasures only -> discount(only);
            case Proposal.StartRestore startRestore -> startRestore(startRestore);
            case Proposal.FinishRestore finish -> finishRestore(finish.id());
            case Proposal.AllowHeldTime _ -> {
              heldTime.allow();
              sources.hasRelease5(true);
              yield new Outcome.Answered(index, new byte[0]);
            }
            case Proposal.Proof proof -> prove(proof);
            case Proposal.Level level -> level(level);
            case Proposal.Beat beat -> beat(beat);
            case Proposal.OpenWriter open ->
                new Outcome.Answered(
                    index, writers.open(id, open.drawn(), wallMillis).getBytes(UTF_8));
            case Proposal.Command command -> command(command, id);
          };
    }
    if (sources.version() != version) {
      handover.startedByBuilds().forEach(cursorDeltas::stands);
    }
    return List.of(outcomes);
  }

  private boolean mayBeOvertaken(Proposal.Save save) {
    return save.screenedThrough() != Proposal.Save.UNAFFECTED
        && (save.claim() instanceof IdempotencyKey.Resolve || feeds.anySends(save.claim()))
        && recentErasures.mayHaveOvertaken(save, lastErasure());
  }

  private long lastErasure() {
    return Objects.requireNonNullElse(control.lastErasure(), 0L);
  }

  private Batch batch(long after, List<Write> saved, FeatureLevel level) {
    if (!level.has(FeatureLevel.STATED_CURSORS)) {
      return PlainLayout.batch(
          after, chain, wallMillis, new Batch.Contents(saved, Cursors.none(0)));
    }
    Batch.Contents contents =
        epochs.state(cursorDeltas.contents(saved, head, senders()), after, head);
    if (control.features().contains(Features.RELEASE_5)) {
      return Batch.of(after, chain, wallMillis, contents);
    }
    return level.has(FeatureLevel.NUMBERED_FIELDS)
        ? PlainLayout.batch(after, chain, wallMillis, contents)
        : PlainLayout.batch(after, chain, wallMillis, contents, PositionalCursors::encode);
  }

  /** Unwraps a proposal whose ticket is open. */
  private Proposal admitted(Proposal proposal) {
    return proposal instanceof Proposal.Ticketed order
            && control.isTicketOpen(order.ticket(), wallMillis)
        ? order.proposal()
        : proposal;
  }

  private Gate gate() {
    return !sources.level().has(SENDER_HISTORY)
        ? Gate.OPEN
        : new LedgerGate(
            sources,
            seed,
            head,
            wallMillis,
            isStrict(),
            control.restrictions(),
            cursorDeltas::described);
  }

  /** Whether a write with this claim would be saved if it came next. It changes nothing. */
  public boolean wouldTake(IdempotencyKey claim) {
    return settle(claim, new Entry(logId, wallMillis, namedWriters, List.of())) == null;
  }

  /**
   * The refusal that an earlier try of a source's write has left for it, or that the strict rules
   * or a restriction would give. The leader declines such a write, which needs no feature. Null if
   * there is none.
   */
  public Outcome.@Nullable Refused keptRefusal(Proposal.Save save) {
    Outcome strict =
        switch (save.claim()) {
          case IdempotencyKey.Numbered numbered -> writers.settleRestart(numbered);
          case IdempotencyKey.Offsets offsets -> sources.requireGeneration(offsets);
          case IdempotencyKey.Copied _ when hasTakenOver() && standby().hasOwnData() ->
              standby().refusalToResume();
          case IdempotencyKey.Copied copied -> {
            Outcome forked = bookmarks.settle(copied, /* strict= */ true);
            yield forked != null ? forked : writers.settleCopy(copied, /* uncounted= */ false);
          }
          default -> null;
        };
    if (strict == null && !(save.claim() instanceof IdempotencyKey.Copied)) {
      strict = heldTime.refusalIfLate(save.parts(), feeds);
    }
    if (strict == null) {
      List<Restriction> all = control.restrictions();
      strict =
          Restrictions.refusal(
              all, Restrictions.sparingErasures(all, save), feeds, /* stopsFiles= */ true);
    }
    return strict instanceof Outcome.Refused refused ? refused : refusedRecords.earlier(save);
  }

  private @Nullable Outcome settle(IdempotencyKey claim, Entry entry) {
    if (seed != null && !seed.finished()) {
      return RestorePoint.UNFINISHED;
    }
    Outcome settled = settleTurn(claim, entry);
    return settled != null ? settled : refusals.earlier(claim);
  }

  private @Nullable Outcome settleTurn(IdempotencyKey claim, Entry entry) {
    return switch (claim) {
      case IdempotencyKey.Numbered numbered ->
          writers.settle(
              numbered, entry.namedWriters(), logId, new Copies(sources).lackWriters(), isStrict());
      case IdempotencyKey.Offsets offsets -> {
        Outcome settled = sources.settle(offsets);
        yield settled == null && isStrict() ? sources.requireGeneration(offsets) : settled;
      }
      case IdempotencyKey.Marked marked -> bookmarks.settle(marked, index);
      case IdempotencyKey.Copied copied -> {
        var copies = new Copies(sources);
        Outcome settled = handover.isFenced() ? Handover.TAKEN_OVER : copies.settle(copied);
        settled = settled != null ? settled : bookmarks.settle(copied, isStrict());
        settled =
            settled != null ? settled : senders().requireRoom(room, List.of(), copied.writers());
        yield settled != null
            ? settled
            : writers.settleCopy(copied, copies.lackWriters() && !isStrict());
      }
      case IdempotencyKey.Resolve resolve -> sources.settle(resolve);
    };
  }

  private Outcome decline(Proposal.Decline decline, Entry entry) {
    Outcome settled = settle(decline.claim(), entry);
    if (settled == null && sources.level().has(SENDER_HISTORY)) {
      refusals.add(decline.claim(), decline.refusal(), isStrict());
      refusedRecords.add(decline, isStrict());
    }
    return Objects.requireNonNullElse(settled, decline.refusal());
  }

  private Outcome save(Proposal.Save save, Entry entry, List<Write> saved) {
    refusals.saved(save.claim());
    refusedRecords.saved(save.claim());
    long after = head;
    boolean copy = save.claim() instanceof IdempotencyKey.Copied;
    List<Write> parts =
        save.claim() instanceof IdempotencyKey.Copied copied
            ? new Copies(sources).take(copied, save.parts(), head)
            : save.parts();
    for (Write part : parts) {
      if (!part.changes().isEmpty()) {
        Write signed = part.by(save.writerOf(part));
        if (copy) {
          append(signed, 1000 * part.time(), 0, saved);
        } else {
          heldTime.saved(part, feeds, wallMillis);
          append(heldTime.dated(signed, unixMillis / 1000), datingMillis(), unixMillis, saved);
        }
        if (control.features().contains(Features.RELEASE_5) && !part.isSweep()) {
          activity.saved(signed.writer(), part.changes().size(), unixMillis, head);
        }
        if (seed != null && !copy && entry.level().has(SENDER_HISTORY)) {
          seed = seed.after(part, head);
        }
      }
    }
    var receipt = new Receipt(after, (int) (head - after), save.faults());
    switch (save.claim()) {
      case IdempotencyKey.Numbered numbered -> writers.add(numbered, receipt, wallMillis);
      case IdempotencyKey.Offsets offsets -> sources.feed(offsets, head > after, head, wallMillis);
      case IdempotencyKey.Marked marked ->
          (!sources.level().has(SENDER_HISTORY)
                  ? bookmarks.moveEarlier(marked, receipt)
                  : bookmarks.move(marked, receipt, isStrict()))
              .forEach(cursorDeltas::forgot);
      case IdempotencyKey.Copied copied -> {
        heldTime.end();
        new Copies(sources).advance(copied, save.parts(), head, wallMillis);
        copied
            .bookmarks()
            .forEach(each -> bookmarks.copy(each, isStrict()).forEach(cursorDeltas::forgot));
        copied.writers().forEach(each -> writers.copy(each, wallMillis));
        List<TakeoverStatus> standings = copied.standings();
        if (standings != null) {
          handover.revive(standings, sources, cursorDeltas::described);
          handover.replace(standings).forEach(cursorDeltas::stands);
        }
        handover.retire(copied.retired(), sources, feeds, cursorDeltas::described);
      }
      case IdempotencyKey.Resolve resolve -> new Replays(sources).resolve(resolve, parts, head);
    }
    return new Outcome.Saved(receipt);
  }

  /**
   * The time that a write of this cluster's own would get now. A standby's stays behind the writes
   * that it has yet to copy, or they would be dated later than they were, and could find a counter
   * expired. So does the {@link HeldTime}.
   */
  private long datingMillis() {
    long behind = heldTime.seconds() != 0 ? 1000 * heldTime.seconds() : handover.levelMillis();
    return behind == 0 ? unixMillis : Math.min(unixMillis, behind);
  }

  private void append(Write write, long atMillis, long lifetimesFromMillis, List<Write> saved) {
    long millis = Math.max(atMillis, 1000 * writeTime);
    writeTime = millis / 1000;
    Write timed = write.savedAt(millis, Math.max(millis, lifetimesFromMillis));
    boolean exact = control.features().contains(Features.RELEASE_5);
    saved.add(sources.place(exact ? timed.exactly() : timed, head));
    sources.noteDeadlines(sources.hasDeadlines() || saved.getLast().hasDeadlines());
    head += write.changes().size();
    if (control.features().contains(Features.RELEASE_5_1)) {
      recentErasures.saved(write, head, wallMillis, lastErasure());
    }
  }

  /**
   * A standby copies its primary's sweeps. One of its own must not pass a write that is yet to
   * come.
   */
  private Outcome sweep(Proposal.Sweep sweep, List<Write> saved) {
    if (!takesSweeps() || heldTime.seconds() != 0) {
      return new Outcome.Answered(index, new byte[0]);
    }
    append(sweep.asWrite(), datingMillis(), 0, saved);
    return new Outcome.Saved(new Receipt(head - 1, 1, List.of()));
  }

  private boolean takesSweeps() {
    if (seed != null && !seed.finished()) {
      return false;
    }
    return sources.has(Copy.SOURCE)
        ? senders().source(Copy.SOURCE).retired() || handover.levelMillis() > 0
        : seed == null || !seed.id().equals(Copy.SEED);
  }

  private ReplicatedState.Context context(UUID id) {
    return new ReplicatedState.Context(
        id, index, head, wallMillis, gate(), epochs.history(), unixMillis);
  }

  private Outcome command(Proposal.Command command, UUID id) {
    if (handover.isFenced()
        && control.features().contains(Features.RELEASE_5_1)
        && control.commitsCopy(command.bytes())) {
      return Objects.requireNonNull(standby().refusalToCopy());
    }
    long live = control.liveBuild();
    byte[] answer = control.apply(command.bytes(), context(id));
    if (sources.level().has(SENDER_HISTORY) && control.liveBuild() != live) {
      sources.withPassedReplays().forEach(cursorDeltas::described);
    }
    return new Outcome.Answered(index, answer);
  }

  private Outcome prove(Proposal.Proof proof) {
    if (proof.feed().equals(Copy.SOURCE) && sources.isRetired(Copy.SOURCE) && isStrict()) {
      // Only a copy ends a takeover. A follower that cannot make one must not hold up writes.
      return new Outcome.Answered(index, new byte[0]);
    }
    boolean news = !feeds.has(proof.feed()) || !proof.newSources().isEmpty();
    List<DeclaredFeed> before = news ? feeds.cursors() : List.of();
    Outcome refusal =
        !sources.level().has(SENDER_HISTORY) ? feeds.takeEarlier(proof) : feeds.take(proof);
    if (news) {
      stateFeedsSince(before);
    }
    proof.newSources().stream().filter(sources::has).forEach(cursorDeltas::described);
    return Objects.requireNonNullElse(refusal, new Outcome.Answered(index, new byte[0]));
  }

  private Outcome level(Proposal.Level level) {
    if (sources.offset(Copy.SOURCE) >= level.through()) {
      handover.levelAt(isStrict() && feeds.has(Copy.SOURCE) ? level.unixMillis() : 0);
      output.copied(level.moment());
    }
    return new Outcome.Answered(index, new byte[0]);
  }

  /** An earlier release's batches state no feeds. */
  private void stateFeedsSince(List<DeclaredFeed> before) {
    if (sources.level().has(SENDER_HISTORY)) {
      Set<DeclaredFeed> old = Set.copyOf(before);
      feeds.cursors().stream()
          .filter(feed -> !old.contains(feed))
          .forEach(feed -> cursorDeltas.declared(feed.name()));
      before.stream()
          .map(DeclaredFeed::name)
          .filter(name -> !feeds.has(name))
          .forEach(cursorDeltas::declared);
    }
  }

  /** Retires a source, or a feed with its sources. */
  private Outcome retire(String name) {
    boolean isSource =
        sources.level().has(SENDER_HISTORY) && (sources.has(name) || !feeds.feedOf(name).isEmpty());
    List<DeclaredFeed> before = feeds.cursors();
    // Needs no feature: no entry's outcome depends on it, and an origin that lacks it doubts more.
    handover.passed(followedFeedsPassed());
    var names = new ArrayList<>(feeds.retire(name, isSource));
    if (names.isEmpty() && !sources.has(name)) {
      return new Outcome.Refused(
          Outcome.Reason.NO_SUCH_SOURCE,
          "there is no source of that name: `tidemark sources` lists them");
    }
    if (control.features().contains(Features.RELEASE_5) && !name.equals(Copy.SOURCE)) {
      feeds.noteRetired(names, index);
      feeds.noteRetired(
          before.stream().map(DeclaredFeed::name).filter(feed -> !feeds.has(feed)).toList(), index);
    }
    names.add(name);
    if (name.equals(Copy.SOURCE)) {
      if (isStrict()) {
        handover.takeBareFeeds(feeds).forEach(cursorDeltas::stands);
      }
      if (sources.has(name) && !sources.isRetired(name)) {
        heldTime.formerLogAt(Math.max(writeTime, handover.levelMillis() / 1000));
        heldTime.begin(head, wallMillis, unixMillis);
      }
      handover.levelAt(0);
      new Unnoted(sources).takeOver(cursorDeltas::described);
      handover.takeOver(sources, feeds, cursorDeltas::described);
      handover.fence(isStrict());
      handover.replace(List.of()).forEach(cursorDeltas::stands);
    }
    stateFeedsSince(before);
    for (String source : names) {
      if (sources.retire(source)) {
        cursorDeltas.described(source);
      }
    }
    return new Outcome.Answered(index, new byte[0]);
  }

  private Outcome redact(List<Long> ids) {
    sources.redact(Set.copyOf(ids));
    return new Outcome.Answered(index, new byte[0]);
  }

  private Outcome discount(Proposal.OnlyErasures only) {
    sources.discount(only.after(), only.through());
    return new Outcome.Answered(index, new byte[0]);
  }

  private Outcome startRestore(Proposal.StartRestore startRestore) {
    if (seed == null && sources.level().has(SENDER_HISTORY) && control.hasVersions()) {
      return new Outcome.Refused(
          Outcome.Reason.NOT_EMPTY, RestorePoint.notEmpty("a table has been published"));
    } else if (seed == null && head == 0) {
      seed = RestorePoint.of(startRestore);
    }
    if (seed == null || !seed.id().equals(startRestore.id())) {
      return RestorePoint.notEmpty(seed, head);
    }
    if (sources.level().has(FeatureLevel.NUMBERED_FIELDS)) {
      seed = seed.withEpochsOf(startRestore.cursors());
    }
    // The commit of the seed's table has marked what that lacks, which a second seeding would undo.
    if (!seed.finished()) {
      Cursors cursors = startRestore.cursors();
      if (isStrict() && control.hasVersions()) {
        cursors =
            cursors.withSources(
                cursors.sources().stream().filter(each -> !sources.has(each.name())).toList());
      }
      Outcome refusal = senders().requireRoom(room, cursors.sources(), cursors.writers());
      if (refusal != null) {
        return refusal;
      }
      heldTime.formerLogAt(cursors.time());
      senders().seed(cursors, startRestore.version(), wallMillis, isStrict());
    }
    return new Outcome.Answered(index, new byte[0]);
  }

  private Outcome finishRestore(String id) {
    if (seed == null || !seed.id().equals(id)) {
      return RestorePoint.notEmpty(seed, head);
    }
    if (!seed.finished() && seed.bringsTable() && !id.equals(Copy.SEED)) {
      heldTime.begin(head, wallMillis, unixMillis);
    }
    seed = seed.finish();
    handover.fence(false); // Each follower finishes the seed as it starts.
    return new Outcome.Answered(index, new byte[0]);
  }

  private boolean isStrict() {
    return control.features().contains(Features.STRICT_RULES);
  }

  private Senders senders() {
    return new Senders(sources, feeds, writers, bookmarks, handover, control::liveBuild);
  }

  private void mark() {
    if (!marks.contains(head)) {
      var next = new ArrayList<>(marks.subList(marks.size() < MARKS ? 0 : 1, marks.size()));
      next.add(head);
      marks = List.copyOf(next);
    }
  }

  private Outcome beat(Proposal.Beat beat) {
    if (sources.level().has(SENDER_HISTORY)) {
      epochs.heard(beat);
    }
    long feedLagNanos = feeds.lagNanos(beat.clockId(), beat.atNanos());
    heldTime.endIfCaughtUp(wallMillis, unixMillis, feedLagNanos);
    output.tick(
        beat,
        new Tick(head, chain, beat.atNanos(), feedLagNanos, control.catalogPoint())
            .withTime(unixMillis));
    if (votesCount) {
      votes.cast(beat.member().name(), beat.digests(), wallMillis).forEach(output::agreed);
    }
    return new Outcome.Answered(index, new byte[0]);
  }

  /** Null until the first entry. */
  public @Nullable UUID logId() {
    return logId;
  }

  /** The Raft index of the last entry applied; -1 before the first. */
  public long index() {
    return index;
  }

  /** The point of the last entry applied, with the epochs that led there. */
  public EpochHistory history() {
    return epochs.history();
  }

  public long head() {
    return head;
  }

  public long chain() {
    return chain;
  }

  /** The latest time that a leader has stated. */
  public long wallMillis() {
    return wallMillis;
  }

  /** The time by which tags expire. */
  public long unixMillis() {
    return unixMillis;
  }

  /** Whether any write or build of the table has ever had one. */
  public boolean hasDeadlines() {
    return sources.hasDeadlines();
  }

  /** The Unix second that writes are dated by after a restore or a takeover; otherwise 0. */
  public long heldSeconds() {
    return heldTime.seconds() == 0 ? 0 : Math.max(writeTime, datingMillis() / 1000);
  }

  /** The Unix time of the last restore or takeover; 0 if none is noted. */
  public long recoveredMillis() {
    return heldTime.beganMillis();
  }

  /** Whether a restore or a takeover holds the time, which it may before {@code release-5}. */
  public boolean mayHoldTime() {
    return heldTime.isAllowed();
  }

  /** Whether a source has set this tag to a timestamp's number. */
  public boolean hasTimestampNumbers(String tag) {
    return sources.timestamps().hasNumbers(tag);
  }

  /** The position since which the time has been held. */
  public long heldAfter() {
    return heldTime.after();
  }

  /** No later write is dated before this, copied or not; 0 if that is not known. */
  public long earliestNextMillis() {
    return takesSweeps() ? datingMillis() : 0;
  }

  /** The recent positions at which members compare digests, oldest first. */
  public List<Long> marks() {
    return marks;
  }

  /** The number of a writer's last saved write; 0 if there is none. */
  public long lastSeq(String writer) {
    return writers.lastSeq(writer);
  }

  /** Where a source stands; -1 if it has never written. */
  public long offset(String source) {
    return sources.offset(source);
  }

  public StandbyState standby() {
    return StandbyState.of(seed, sources, feeds, handover, control.versions());
  }

  /** Whether it has followed another log, and has been told to stop. */
  public boolean hasTakenOver() {
    return sources.isRetired(Copy.SOURCE) || (!feeds.has(Copy.SOURCE) && standby().takenOver());
  }

  /** Whether it has copied another log, and has not taken over since. */
  public boolean isFollowing() {
    return sources.has(Copy.SOURCE) && !hasTakenOver();
  }

  /** What a takeover would now bring of the followed cluster's sources. */
  public List<TakeoverStatus> standings() {
    return handover.cursors(sources);
  }

  /**
   * This log holds all that the followed cluster's feeds had when it stood here, as the follower
   * waits for them before each proof. It outlasts a takeover.
   */
  public long followedFeedsPassed() {
    return logId == null
        ? 0
        : Math.max(handover.passed(), feeds.provedPosition(Copy.SOURCE, logId));
  }

  /** The last entry that retired any of these feeds, or sources of feeds; 0 if none did. */
  public long lastRetirement(List<String> names) {
    return feeds.lastRetirement(names);
  }

  /** The feed that a source was retired from; empty if there is none. */
  public String formerFeedOf(String source) {
    return feeds.formerFeedOf(source);
  }

  /** With those that were retired from it, even if the feed has ended. */
  public Set<String> sourcesOfFeed(String name) {
    return feeds.coveredBy(name);
  }

  public List<Feeds.Feed> feeds() {
    return feeds.list();
  }

  /** The number of a bookmark's last write; 0 if there is none. */
  public long bookmarkSeq(String name) {
    return bookmarks.cursor(name).seq();
  }

  public List<Source> sources() {
    return sources.list();
  }

  public List<Activity.Tally> activity() {
    return activity.all();
  }

  public LedgerRoom taken() {
    return new LedgerRoom(
        writers.faultBytes(), sources.count(), sources.setAsideBytes(), writers.namedCount());
  }

  /** Every source's past, which says whether a build has started it. */
  public Map<String, SourcePast> starts() {
    return sources.starts();
  }

  /** Each source's latest change's offset. Under the empty name, the latest position with none. */
  public Map<String, Long> lastChanges() {
    return sources.lastChanges();
  }

  /** The cursors at the head, with at most this many fingerprints for each named writer. */
  public Cursors cursors(int fingerprints) {
    return cursors(senders(), fingerprints);
  }

  private Cursors cursors(Senders senders, int fingerprints) {
    return senders
        .cursors(head, fingerprints)
        .withLastErasure(control.lastErasure(), erasings)
        .withEpochs(epochs.stated())
        .withTime(writeTime);
  }

  /** The live version at the head, with all its cursors. */
  public CapturedState liveState() {
    return new CapturedState(
        Objects.requireNonNull(logId),
        control.liveVersion(),
        cursors(Integer.MAX_VALUE),
        HexFormat.of().toHexDigits(chain),
        control.liveAgeMillis(wallMillis),
        epochs.history());
  }

  /**
   * The cursors for a new version's manifest, as its commit would leave them. It changes nothing.
   */
  public Cursors cursorsAfter(Consumer<Gate> commit) {
    Sources trial = sources.copy();
    commit.accept(new LedgerGate(trial, seed, head, wallMillis, isStrict(), List.of(), _ -> {}));
    return cursors(new Senders(trial, feeds, writers, bookmarks, handover, trial::build), 1);
  }

  /** The cursors at the head with nothing but bookmarks. */
  public Cursors bookmarks(boolean finishedToo) {
    return new Cursors(
        head, List.of(), List.of(), finishedToo ? bookmarks.all() : bookmarks.cursors());
  }

  /** Null unless the log starts from a state of another. */
  public @Nullable RestorePoint seed() {
    return seed;
  }

  /** The {@link #capture} in one array. */
  public byte[] snapshot() {
    return capture().toBytes();
  }

  /** The state as it is now, which shares its bulk with the ledger. */
  public Rope capture() {
    var rope = new Rope.Builder();
    byte[] fields = FieldWriter.toBytes(this::write);
    rope.encoder().u8(FeatureLevel.CURRENT.format()).varint(fields.length);
    writers.shareRings(rope.share(fields, fields.length));
    return rope.build();
  }

  /** Moves to a snapshot's state, unless the ledger is already past it. */
  public void restore(byte[] snapshot) {
    var in = new Decoder(snapshot);
    var level = FeatureLevel.decode(in, "Raft snapshot");
    if (level.has(FeatureLevel.NUMBERED_FIELDS)) {
      read(Features.checked(in.nested().fields()), in);
    } else {
      decode(in, level);
    }
  }

  private void write(FieldWriter out) {
    out.uint(1, index).uuid(2, logId).uint(3, head).fixed(4, chain).uint(5, wallMillis);
    out.uints(6, marks).message(7, writers::write).message(8, sources::write);
    out.message(9, seed, (own, to) -> own.write(to, isStrict()))
        .message(10, cursorDeltas::write)
        .message(11, feeds::write);
    out.message(12, bookmarks::write).messages(13, erasings, Erasing::write);
    out.message(14, handover::write).strings(Features.FIELD, featuresInUse());
    out.message(16, epochs::write).message(17, refusals::write).bytes(18, control.snapshot());
    out.message(19, refusedRecords::write).uint(30, unixMillis).uint(31, writeTime);
    out.message(32, heldTime::write);
    out.message(33, recentErasures.isEmpty() ? null : recentErasures, RecentErasures::write);
    activity.write(out, 60);
  }

  /** An origin that passed over the held time would date the next entries otherwise. */
  private List<String> featuresInUse() {
    List<String> enabled = control.features();
    return mayHoldTime() && !enabled.contains(Features.RELEASE_5)
        ? Stream.concat(enabled.stream(), Stream.of(Features.RELEASE_5)).toList()
        : enabled;
  }

  private void read(FieldReader in, Decoder rings) {
    if (in.uint(1) <= index) {
      return;
    }
    index = in.uint(1);
    logId = in.optionalUuid(2);
    head = in.uint(3);
    chain = in.fixed(4);
    wallMillis = in.uint(5);
    unixMillis = in.uint(30);
    writeTime = in.uint(31);
    heldTime = Objects.requireNonNullElseGet(in.optionalMessage(32, HeldTime::read), HeldTime::new);
    recentErasures =
        Objects.requireNonNullElseGet(
            in.optionalMessage(33, RecentErasures::read), RecentErasures::new);
    activity = Activity.read(in, 60);
    marks = in.uints(6);
    // The heap need not have room for the old writers beside the new.
    writers = new Writers();
    writers = in.message(7, fields -> Writers.read(fields, rings));
    sources = in.message(8, Sources::read);
    seed = in.optionalMessage(9, RestorePoint::read);
    cursorDeltas = in.message(10, CursorDeltas::read);
    feeds = in.message(11, Feeds::read);
    bookmarks = in.message(12, Bookmarks::read);
    erasings = in.messages(13, Erasing::read);
    handover = in.message(14, Handover::read);
    epochs = in.message(16, LedgerEpochs::read);
    refusals = in.message(17, Refusals::read);
    refusedRecords = in.message(19, RefusedRecords::read);
    control.restore(in.bytes(18));
  }

  /** As releases up to 0.3.0 stored it. */
  private void decode(Decoder in, FeatureLevel level) {
    long snapshotIndex = in.varint();
    if (snapshotIndex <= index) {
      return;
    }
    boolean old = !level.has(SENDER_HISTORY);
    index = snapshotIndex;
    logId = in.optional(Decoder::uuid);
    head = in.varint();
    chain = in.i64();
    wallMillis = in.varint();
    marks = in.list(Decoder::varint);
    writers = new Writers();
    writers = Writers.decode(in, old);
    sources = Sources.decode(in, level);
    if (level.has(FeatureLevel.STATED_CURSORS)) {
      seed = in.optional(each -> RestorePoint.decode(each, old));
      cursorDeltas = CursorDeltas.decode(in, old);
      feeds = Feeds.decode(in);
      bookmarks = Bookmarks.decode(in, old);
    }
    erasings = old ? List.of() : in.list(Erasing::decode);
    handover = old ? new Handover() : Handover.decode(in);
    epochs = old ? new LedgerEpochs() : LedgerEpochs.decode(in, head);
    refusals = old ? new Refusals() : Refusals.decode(in);
    control.restore(in.bytes());
  }
}
