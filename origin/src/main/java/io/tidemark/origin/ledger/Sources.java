package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Epochs;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Elections;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Every source's offset. A source is never forgotten. */
final class Sources {
  static final int CAP = 10_000;

  private final Map<String, Source> byName = new TreeMap<>();

  /**
   * Each source's highest offset with a change. Under the empty name, the latest position with
   * none, erasures apart: their list reaches every build without the log.
   */
  private final Map<String, Long> lastChanges = new TreeMap<>();

  private final SetAside setAside = new SetAside();
  private final Map<String, Coverage> coverages = new TreeMap<>();
  private final TimestampTags timestamps = new TimestampTags();

  /**
   * Whether a former log has said that it had no changes without a source. Release 0.2.0 did not.
   */
  private boolean formerHadNone;

  private boolean hasDeadlines;

  /** The version that was forced in without those changes; 0 if none was. */
  private long formerDroppedBy;

  /** Each version of a followed cluster that has been published here, with its number here. */
  private final TreeMap<Long, Long> followed = new TreeMap<>();

  /** See {@link IdempotencyKey.Copied#startsBy}, as the latest copy gave it. */
  private long startsBy;

  /** The build whose table the newest version has, which is an earlier one after a rollback. */
  private long build;

  /** The newest version's number. */
  private long version;

  /** That of the entry that is being applied. */
  private FeatureLevel level = FeatureLevel.CURRENT;

  /** Whether an entry with {@link FeatureLevel#SENDER_HISTORY} has been applied. */
  private boolean upgraded;

  /**
   * Whether every origin has release 0.5.0. A restored log knows that before it has the feature.
   */
  private boolean release5;

  private boolean seeded;
  private long mostSources = CAP;

  /** Tells whether it is the first entry with {@link FeatureLevel#SENDER_HISTORY}. */
  boolean beginEntry(FeatureLevel level, boolean hasSeed, ReplicatedState control) {
    this.level = level;
    seeded = hasSeed;
    if (!level.has(SENDER_HISTORY) || upgraded) {
      return false;
    }
    upgraded = true;
    // An earlier release's snapshot has none, so a member that has replayed its entries keeps none.
    coverages.clear();
    new Unnoted(this).upgrade(control.versions(), seeded);
    return true;
  }

  /** How many it may have, beside the other tables'. */
  long most() {
    return mostSources;
  }

  void limitTo(LedgerRoom room) {
    mostSources = room.sources();
    setAside.limitTo(room);
  }

  int count() {
    return byName.size();
  }

  FeatureLevel level() {
    return level;
  }

  /** Whether elections and timestamps are noted and judged. */
  boolean hasRelease5() {
    return release5;
  }

  void hasRelease5(boolean all) {
    release5 = all;
  }

  TimestampTags timestamps() {
    return timestamps;
  }

  void note(String name, Elections elections) {
    if (release5 && !elections.equals(Elections.NONE)) {
      byName.computeIfPresent(name, (_, source) -> source.with(source.timeline().with(elections)));
    }
  }

  Coverage coverage(String name) {
    return coverages.computeIfAbsent(name, _ -> new Coverage());
  }

  /** Whether a feed has read any source here since this log began to follow another. */
  boolean anyReadHere() {
    return coverages.values().stream().anyMatch(coverage -> coverage.mayHaveReadFrom(0));
  }

  /** See {@link Cursors#hasDeadlines}. */
  boolean hasDeadlines() {
    return hasDeadlines;
  }

  void noteDeadlines(boolean any) {
    hasDeadlines |= any;
  }

  /** Whether the table may hold changes with no source that only a former log had. */
  boolean hadSourceless() {
    return seeded && !formerHadNone && formerDroppedBy == 0;
  }

  void dropFormer(long version) {
    formerDroppedBy = formerDroppedBy == 0 ? version : formerDroppedBy;
  }

  /** Goes back to the table of a build. */
  void restoreFormer(long version) {
    formerDroppedBy = formerDroppedBy > version ? 0 : formerDroppedBy;
  }

  /** Whether a build's table holds any change that has no source. */
  boolean anySourceless(long build) {
    return hadSourceless()
        || (seeded && !formerHadNone && formerDroppedBy > build)
        || lastChanges.containsKey("");
  }

  /** The highest that has been published here. */
  long followedVersion() {
    return followed.isEmpty() ? 0 : followed.lastKey();
  }

  void followedVersion(long there, long here) {
    followed.put(there, here);
  }

  long startsBy() {
    return startsBy;
  }

  void startsBy(long there) {
    startsBy = there;
  }

  /** The first version here with a followed version or a later one. */
  long firstSince(long there) {
    Map.Entry<Long, Long> first = followed.ceilingEntry(there);
    return first == null ? SourcePast.LACKING : first.getValue();
  }

  long build() {
    return build;
  }

  long version() {
    return version;
  }

  void committed(long itsBuild, long newest) {
    build = itsBuild;
    version = newest;
  }

  /** A refusal, or null if the source stands where the claim says. */
  @Nullable Outcome settle(IdempotencyKey.Offsets claim) {
    Source source = byName.get(claim.source());
    Outcome refusal = source == null ? settleNew(claim) : settle(claim, source);
    boolean joins = source == null || source.retired();
    refusal = refusal == null && joins && claim.notes().exclusive() ? rival(claim) : refusal;
    return refusal != null ? refusal : secondSpelling(claim);
  }

  private @Nullable Outcome secondSpelling(IdempotencyKey.Offsets claim) {
    return timestamps
        .textAmong(claim.notes().timestampNumbers(), build)
        .map(tag -> Outcome.Refused.secondSpelling("version " + build, tag, claim.source()))
        .orElse(null);
  }

  private static @Nullable Outcome settle(IdempotencyKey.Offsets claim, Source source) {
    if (!claim.identity().isEmpty()
        && !source.identity().isEmpty()
        && !claim.identity().equals(source.identity())) {
      return new Outcome.Refused(
          Reason.WRONG_IDENTITY,
          "the source's offsets belong to a feed with another identity; give this feed a new source name");
    }
    if (source.offset() != claim.after()) {
      return new Outcome.Refused(
          Reason.WRONG_OFFSET,
          "the source stands at offset "
              + source.offset()
              + ", not "
              + claim.after()
              + "; go on from there",
          source.offset());
    }
    Long generation = claim.notes().generation();
    return generation == null || generation == source.timeline().generation()
        ? null
        : new Outcome.Refused(
            Reason.WRONG_OFFSET,
            "the source is in generation " + source.timeline().generation() + ", not " + generation,
            source.offset());
  }

  /** A write from before a rewind looks the same as new records at its offsets. */
  @Nullable Outcome requireGeneration(IdempotencyKey.Offsets claim) {
    long generation = generation(claim.source());
    return generation == 0 || claim.notes().generation() != null
        ? null
        : new Outcome.Refused(
            Reason.WRONG_OFFSET,
            "the source has been rewound, so each write must name its generation, which is now "
                + generation,
            offset(claim.source()));
  }

  private @Nullable Outcome settleNew(IdempotencyKey.Offsets claim) {
    if (byName.size() >= CAP) {
      return new Outcome.Refused(
          Reason.TOO_MANY_SOURCES, "the cap of " + CAP + " sources is reached");
    }
    if (byName.size() >= mostSources) {
      return new Outcome.Refused(
          Reason.TOO_MANY_SOURCES,
          "the cap of " + LedgerRoom.ALL.sources() + " sources in all tables together is reached");
    }
    if (claim.notes().generation() != null) {
      return new Outcome.Refused(
          Reason.WRONG_OFFSET, "this log has no such source: were the origins created anew?", -1);
    }
    if (seeded && level.has(SENDER_HISTORY) && claim.after() == 0) {
      // Its offset 0 may have been saved in the former log, after the state that this one took.
      return new Outcome.Refused(
          Reason.WRONG_OFFSET, "this log has no such source: go on from \"after\": -1", -1);
    }
    // Taking any offset for a start would let a second write overtake the first and hide the gap.
    return claim.after() <= 0
        ? null
        : new Outcome.Refused(
            Reason.WRONG_OFFSET,
            "the source is new: send \"after\": -1, or 0 if its offsets start at 1",
            -1);
  }

  /** A refusal if the same feed is already read under another name. */
  private @Nullable Outcome rival(IdempotencyKey.Offsets claim) {
    for (Source other : byName.values()) {
      if (!other.retired()
          && !claim.identity().isEmpty()
          && other.identity().equals(claim.identity())
          && !stem(other.name()).equals(stem(claim.source()))) {
        return new Outcome.Refused(
            Reason.IDENTITY_TAKEN,
            "the source "
                + other.name()
                + " already reads this feed, so its records would be applied twice");
      }
    }
    return null;
  }

  /** The {@code tags} of {@code tags-3}. */
  private static String stem(String name) {
    int dash = name.lastIndexOf('-');
    return dash < 0 ? name : name.substring(0, dash);
  }

  /** Moves a source as its own feed asks. */
  void feed(IdempotencyKey.Offsets claim, boolean changed, long head, long nowMillis) {
    if (level.has(SENDER_HISTORY) && claim.through() > claim.after()) {
      Coverage coverage = coverage(claim.source());
      boolean placing = !has(claim.source()) || isAdrift(claim.source());
      if (placing && !changed && claim.setAside() == 0 && claim.notes().unusable().isEmpty()) {
        coverage.passedUnread(claim.through());
      } else if (has(Copy.SOURCE)) {
        coverage.readHere(new Span(claim.after() + 1, claim.through()));
      }
      claim.notes().unusable().stream()
          .filter(record -> record.error().equals(Unusable.EXPIRED))
          .forEach(record -> coverage.passedUnread(record.last()));
    }
    boolean marked = isMarked(claim.source()) && !isAdrift(claim.source());
    advance(claim, head, nowMillis);
    // Either clock may be behind, and a later time only adds doubt.
    note(claim.source(), claim.notes().elections().noEarlierThan(nowMillis));
    if (release5) {
      timestamps.wroteNumbers(claim, head);
    }
    if (level.has(SENDER_HISTORY)
        && marked
        && claim.through() < Math.min(claim.after(), coverage(claim.source()).built())) {
      // The job may have read the lost records or those in their place, and only a person knows.
      markAs(claim.source(), Epochs.ADRIFT);
    }
  }

  long setAsideBytes() {
    return setAside.bytes();
  }

  void markAs(String name, String mark) {
    byName.computeIfPresent(name, (_, source) -> source.marked(mark));
  }

  void advance(IdempotencyKey.Offsets claim, long head, long nowMillis) {
    Source old = byName.getOrDefault(claim.source(), Source.unused(claim.source()));
    FeedNotes notes = claim.notes();
    Timeline timeline = old.timeline();
    List<SetAside.Kept> kept = setAside.with(old.kept(), notes.unusable());
    if (claim.through() < claim.after()) {
      timeline = timeline.rewound(new Span(claim.through() + 1, claim.after()));
      kept = setAside.with(kept, List.of(Unusable.truncated(claim.through() + 1, claim.after())));
      coverage(claim.source()).rewound(claim.through());
    }
    if (notes.mark() != null || claim.through() != claim.after()) {
      timeline = timeline.marked(Objects.requireNonNullElse(notes.mark(), ""));
    }
    byName.put(
        claim.source(),
        new Source(
            claim.source(),
            claim.through(),
            head,
            nowMillis,
            old.setAside() + claim.setAside(),
            old.identity().isEmpty() ? claim.identity() : old.identity(),
            false,
            timeline,
            old.passedOver().plus(notes.passedOver().byName()),
            kept));
  }

  /** Takes over what a followed cluster says of a source that is known here. */
  void follow(String name, SourcePast there) {
    Source source = Objects.requireNonNull(byName.get(name));
    coverage(name).follow(there, source.offset());
    // An earlier release only counts its rewinds, so its range covers one that is not known here.
    if (startsBy == 0 || there.generation() > source.timeline().generation()) {
      byName.put(name, source.with(source.timeline().with(there)));
    }
    note(name, there.elections());
  }

  /** A refusal, or null if any of the records is still set aside. */
  @Nullable Outcome settle(IdempotencyKey.Resolve claim) {
    Source source = byName.get(claim.source());
    Set<Long> ids = Set.copyOf(claim.ids());
    return source != null && source.kept().stream().anyMatch(kept -> ids.contains(kept.id()))
        ? null
        : SetAside.GONE;
  }

  void resolve(IdempotencyKey.Resolve claim) {
    byName.computeIfPresent(
        claim.source(),
        (_, source) -> source.keeping(setAside.without(source.kept(), Set.copyOf(claim.ids()))));
  }

  List<SetAside.Kept> kept(String name) {
    Source source = byName.get(name);
    return source == null ? List.of() : source.kept();
  }

  void setAside(String name, Unusable record) {
    byName.computeIfPresent(
        name, (_, source) -> source.keeping(setAside.with(source.kept(), List.of(record))));
  }

  boolean isReused(String name, long offset) {
    Source source = byName.get(name);
    return source != null
        && source.timeline().reused().stream().anyMatch(span -> span.contains(offset));
  }

  void redact(Set<Long> ids) {
    byName.replaceAll((_, source) -> source.keeping(setAside.redacted(source.kept(), ids)));
  }

  /** Drops the record at this offset from those that are set aside, if it is among them. */
  void resolveAt(String name, long offset) {
    Source source = byName.get(name);
    if (source != null) {
      List<Long> ids =
          source.kept().stream()
              .filter(kept -> kept.record().offset() == offset && kept.record().records() == 1)
              .filter(kept -> !kept.record().error().equals(Unusable.TRUNCATED))
              .map(SetAside.Kept::id)
              .toList();
      resolve(new IdempotencyKey.Resolve(name, ids));
    }
  }

  /** Notes a write with changes that is saved after a position, and returns it with its gap. */
  Write place(Write write, long after) {
    boolean plain = write.source().isEmpty();
    long previous = lastChanges.getOrDefault(write.source(), plain ? 0L : -1L);
    // A rewind or a replay logs a lower offset after a higher, which a build may still lack.
    if (!plain || !level.has(SENDER_HISTORY) || write.hasData()) {
      lastChanges.merge(
          write.source(),
          plain ? after + write.changes().size() : write.offsets().getLast(),
          Math::max);
    }
    long gap = write.firstPlace(after) - 1 - previous;
    // A follower knows a replay by its negative gap, even one of the source's latest record.
    boolean replay =
        level.has(SENDER_HISTORY) && !plain && write.offsets().getFirst() <= offset(write.source());
    return new Write(
        write.changes(),
        write.source(),
        write.offsets(),
        replay ? Math.min(gap, -1) : gap,
        write.writer());
  }

  /** Stops counting a stretch of changes with no source, unless a later one has come. */
  void discount(long after, long through) {
    if (lastChanges.remove("", through) && after > 0) {
      lastChanges.put("", after);
    }
  }

  /** The highest offset at which a source has had a change; -1 if there is none. */
  long lastChange(String name) {
    return lastChanges.getOrDefault(name, -1L);
  }

  /** Whether a source's feed here has left a note on the record at its offset. */
  boolean isMarked(String name) {
    return !mark(name).isEmpty() && !mark(name).startsWith(Copy.COPIED);
  }

  boolean isAdrift(String name) {
    return Epochs.isAdrift(mark(name));
  }

  /** Empty if it has none, or is unknown. */
  String mark(String name) {
    Source source = byName.get(name);
    return source == null ? "" : source.timeline().mark();
  }

  boolean isRetired(String name) {
    Source source = byName.get(name);
    return source != null && source.retired();
  }

  /** Every source's past, which says whether a build has started it. */
  Map<String, SourcePast> starts() {
    var starts = new TreeMap<String, SourcePast>();
    byName.forEach((name, source) -> starts.put(name, past(source, false, () -> Long.MAX_VALUE)));
    return starts;
  }

  private SourcePast past(Source source, boolean whole, LongSupplier build) {
    Coverage coverage = coverages.getOrDefault(source.name(), new Coverage());
    return whole
        ? coverage.pastForBackup(source.timeline(), build.getAsLong())
        : coverage.past(source.timeline(), build);
  }

  /** The sources whose cursors depend on which build is live. */
  List<String> withPassedReplays() {
    return coverages.keySet().stream().filter(name -> coverage(name).anyPassed()).toList();
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  /** Where a source stands; -1 if it has never written. */
  long offset(String name) {
    Source source = byName.get(name);
    return source == null ? -1 : source.offset();
  }

  long generation(String name) {
    Source source = byName.get(name);
    return source == null ? 0 : source.timeline().generation();
  }

  /** Returns false if there is no such source. */
  boolean retire(String name) {
    return byName.computeIfPresent(name, (_, source) -> source.retire()) != null;
  }

  void revive(String name) {
    byName.computeIfPresent(name, (_, source) -> source.revive());
  }

  /** The cursor of a source that exists, to go with this build's table. */
  Cursors.Source cursor(String name, String feed, boolean whole, LongSupplier build) {
    Source source = Objects.requireNonNull(byName.get(name));
    return new Cursors.Source(
        name,
        source.identity(),
        source.offset(),
        lastChange(name),
        source.setAside(),
        source.retired(),
        source.timeline().mark(),
        feed,
        SetAside.waiting(whole ? source.kept() : counted(source), whole),
        !level.has(SENDER_HISTORY) || !upgraded ? null : past(source, whole, build));
  }

  /** A restore marks by itself what a rollback has dropped, and could not find that in a sum. */
  private List<SetAside.Kept> counted(Source source) {
    return level.has(FeatureLevel.NUMBERED_FIELDS)
        ? source.kept().stream().filter(kept -> !LedgerGate.isRolledBack(kept)).toList()
        : source.kept();
  }

  /** Takes over the sources of a former log, and what it says of changes that have none. */
  void seed(Cursors from, long nowMillis) {
    seeded = true;
    hasDeadlines |= from.hasDeadlines();
    if (level.has(SENDER_HISTORY)) {
      formerHadNone = Objects.equals(from.sourceless(), false);
      setAside.goOnFrom(nowMillis);
    }
    from.sources().forEach(source -> seed(source, nowMillis));
  }

  /** Takes a source over from a former log. Its last change is then one that this log lacks. */
  private void seed(Cursors.Source from, long nowMillis) {
    List<SetAside.Kept> before = byName.getOrDefault(from.name(), Source.unused("")).kept();
    SourcePast past = Objects.requireNonNullElse(from.past(), SourcePast.NONE);
    coverages.put(from.name(), Coverage.of(past));
    coverage(from.name()).copyPassed(from.lastChange() + 1, from.offset());
    byName.put(
        from.name(),
        new Source(
            from.name(),
            from.offset(),
            0,
            nowMillis,
            from.setAside(),
            from.identity(),
            from.retired(),
            new Timeline(
                from.mark(),
                past.generation(),
                past.reused(),
                release5 ? past.elections() : Elections.NONE),
            FieldCounts.NONE,
            setAside.seeded(before, from.waiting())));
    if (from.lastChange() >= 0) {
      lastChanges.put(from.name(), from.lastChange());
    }
    if (from.past() == null) {
      new Unnoted(this).seed(Objects.requireNonNull(byName.get(from.name())));
    }
  }

  Map<String, Long> lastChanges() {
    return Map.copyOf(lastChanges);
  }

  List<Source> list() {
    return List.copyOf(byName.values());
  }

  /** One that can be changed without effect on this. */
  Sources copy() {
    Sources copy = read(FieldReader.of(FieldWriter.toBytes(this::write)));
    copy.release5 = release5;
    return copy;
  }

  void write(FieldWriter out) {
    out.messages(1, byName.values(), Source::write);
    out.map(2, lastChanges, (offset, to) -> to.uint(2, offset)).uint(3, setAside.lastId());
    out.map(4, coverages, (coverage, to) -> to.message(2, coverage::write));
    out.bool(5, upgraded).bool(6, seeded).bool(7, formerHadNone).uint(8, formerDroppedBy);
    out.uint(9, build).uint(10, version).uint(11, startsBy).bool(13, hasDeadlines);
    followed.forEach((there, here) -> out.message(12, to -> to.uint(1, there).uint(2, here)));
    timestamps.write(out, 20, 21);
  }

  static Sources read(FieldReader in) {
    var sources = new Sources();
    in.messages(1, Source::read).forEach(source -> sources.byName.put(source.name(), source));
    sources.lastChanges.putAll(in.map(2, each -> each.uint(2)));
    sources.setAside.restore(in.uint(3), sources.byName.values());
    sources.coverages.putAll(in.map(4, each -> each.message(2, Coverage::read)));
    sources.upgraded = in.bool(5);
    sources.seeded = in.bool(6);
    sources.formerHadNone = in.bool(7);
    sources.formerDroppedBy = in.uint(8);
    sources.build = in.uint(9);
    sources.version = in.uint(10);
    sources.startsBy = in.uint(11);
    sources.hasDeadlines = in.bool(13);
    in.forEach(12, each -> sources.followed.put(each.uint(1), each.uint(2)));
    sources.timestamps.read(in, 20, 21);
    return sources;
  }

  /**
   * @param level that of the ledger's snapshot
   */
  static Sources decode(Decoder in, FeatureLevel level) {
    boolean old = !level.has(FeatureLevel.STATED_CURSORS);
    var sources = new Sources();
    in.list(each -> Source.decode(each, old))
        .forEach(source -> sources.byName.put(source.name(), source));
    for (int left = in.count(); left > 0; left--) {
      sources.lastChanges.put(in.string(), in.varint());
    }
    if (!old) {
      sources.setAside.restore(in.varint(), sources.byName.values());
    }
    if (level.has(SENDER_HISTORY)) {
      for (int left = in.count(); left > 0; left--) {
        sources.coverages.put(in.string(), Coverage.decode(in));
      }
      sources.upgraded = in.bool();
      sources.seeded = in.bool();
      sources.formerHadNone = in.bool();
      sources.formerDroppedBy = in.varint();
      sources.build = in.varint();
      sources.version = in.varint();
      sources.startsBy = in.varint();
      for (int left = in.count(); left > 0; left--) {
        sources.followed.put(in.varint(), in.varint());
      }
    }
    return sources;
  }
}
