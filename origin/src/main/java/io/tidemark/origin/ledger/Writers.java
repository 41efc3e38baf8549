package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.NUMBERED_FIELDS;
import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;

import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.source.Cursors;
import io.tidemark.origin.ledger.Outcome.Reason;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every writer's numbers. Named writers are never forgotten. Generated ids are, which is safe
 * because only the ledger makes them and it never makes one twice: an unknown one has expired.
 */
final class Writers {
  static final String GENERATED_PREFIX = "generated/";
  static final int KEPT = 1000;
  static final int GENERATED_CAP = 20_000;
  static final Duration GENERATED_LIFE = Duration.ofHours(24);

  private static final Pattern SERIAL = Pattern.compile("/(\\d{1,18})(?:-\\p{XDigit}+)?$");

  /** For all writers together, as each write that is remembered may have had 8,192 faults. */
  static final long FAULT_BYTES = 32L << 20;

  private final Map<String, WriterHistory> named = new LinkedHashMap<>();

  /** The named writers that have not written here, and whose numbers are a followed log's. */
  private final Map<String, CopiedNumbers> copied = new TreeMap<>();

  /** The last copied number of each named writer that has gone on from it here. */
  private final Map<String, Long> continuedAfter = new TreeMap<>();

  /** Each named writer's number in the followed log, as the last copy gave it. */
  private final Map<String, Long> lastThere = new TreeMap<>();

  /** The one that has been idle longest comes first. */
  private final LinkedHashMap<String, WriterHistory> generated = new LinkedHashMap<>();

  private ExpiredIds expired = new ExpiredIds();
  private long opened;
  private long faultBytes;
  private long mostNames = Integer.MAX_VALUE;
  private long mostFaultBytes = FAULT_BYTES;

  /** That of the entry that is being applied. */
  private FeatureLevel level = FeatureLevel.CURRENT;

  String open(UUID logId, long drawn, long nowMillis) {
    if (generated.size() >= GENERATED_CAP) {
      forgetIdlest();
    }
    String id = prefix(logId) + ++opened + (drawn == 0 ? "" : "-" + Long.toHexString(drawn));
    if (!level.has(SENDER_HISTORY)) {
      expired.unlistedThrough(opened);
    }
    generated.put(id, new WriterHistory(Submission.NUMBERS_KEPT, nowMillis));
    return id;
  }

  private static String prefix(@Nullable UUID logId) {
    return GENERATED_PREFIX + logId + "/";
  }

  /** An id's place among those of its log, from 1; 0 if it is not well formed. */
  private static long serial(String id) {
    Matcher serial = SERIAL.matcher(id);
    return serial.find() ? Long.parseLong(serial.group(1)) : 0;
  }

  long faultBytes() {
    return faultBytes;
  }

  boolean hasNamed(String name) {
    return named.containsKey(name);
  }

  int namedCount() {
    return named.size();
  }

  void limitTo(LedgerRoom room) {
    mostNames = room.namedWriters();
    mostFaultBytes = room.faultBytes();
  }

  void beginEntry(long nowMillis, FeatureLevel entryLevel) {
    level = entryLevel;
    long before = nowMillis - GENERATED_LIFE.toMillis();
    while (!generated.isEmpty() && generated.firstEntry().getValue().usedAtMillis() < before) {
      forgetIdlest();
    }
  }

  private void forgetIdlest() {
    Map.Entry<String, WriterHistory> idlest = generated.pollFirstEntry();
    faultBytes -= idlest.getValue().faultBytes();
    if (level.has(SENDER_HISTORY)) {
      expired.add(idlest.getKey(), serial(idlest.getKey()), idlest.getValue().lastSeq());
    }
  }

  /** A number that was only copied is not spent, as the writer may start again at 1. */
  long lastSeq(String writer) {
    WriterHistory history = generated.getOrDefault(writer, named.get(writer));
    return history == null || copied.containsKey(writer) ? 0 : history.lastSeq();
  }

  /**
   * The outcome that the claim alone settles, or null if this is the writer's next write.
   *
   * @param uncounted whether the table may hold another cluster's writes, whose numbers are not
   *     known
   */
  @Nullable Outcome settle(
      IdempotencyKey.Numbered claim,
      int namedCap,
      @Nullable UUID logId,
      boolean uncounted,
      boolean strict) {
    boolean isGenerated = claim.writer().startsWith(GENERATED_PREFIX);
    WriterHistory history = (isGenerated ? generated : named).get(claim.writer());
    if (history != null) {
      CopiedNumbers numbers = copied.get(claim.writer());
      long copiedSeq = continuedAfter.getOrDefault(claim.writer(), 0L);
      return numbers == null
          ? CopiedNumbers.settleAfter(copiedSeq, claim, history)
          : numbers.settle(claim, history, strict);
    }
    if (isGenerated) {
      return new Outcome.Refused(
          Reason.WRITER_EXPIRED,
          "this generated writer id has expired; take a new one",
          claim.writer().startsWith(prefix(logId))
              ? expired.nextSeq(claim.writer(), serial(claim.writer()))
              : ExpiredIds.UNKNOWN);
    }
    if (named.size() >= namedCap) {
      return new Outcome.Refused(
          Reason.TOO_MANY_WRITERS,
          "the cap of "
              + namedCap
              + " named writers is reached; reuse a name or raise --max-writers");
    }
    if (named.size() >= mostNames) {
      return new Outcome.Refused(
          Reason.TOO_MANY_WRITERS,
          "the cap of "
              + LedgerRoom.ALL.namedWriters()
              + " named writers in all tables together is reached; reuse a name");
    }
    if (uncounted && claim.seq() > 1) {
      return new Outcome.Refused(
          Reason.WRITER_NOT_COPIED,
          "this cluster has no write of that name, so its next number is 1. The table holds none of its writes: send them again from 1. But a cluster of release 0.3.0 or earlier was followed, or followed another, without the numbers of its writers. If this one last wrote there, the table may hold those writes: do not send them again, and give the next new write the number 1");
    }
    return new WriterHistory(KEPT, 0).settle(claim);
  }

  /** The strict outcome of a number 1 under a name whose numbers were copied; otherwise null. */
  @Nullable Outcome settleRestart(IdempotencyKey.Numbered claim) {
    CopiedNumbers numbers = claim.seq() == 1 ? copied.get(claim.writer()) : null;
    return numbers == null
        ? null
        : numbers.settle(
            claim, Objects.requireNonNull(named.get(claim.writer())), /* strict= */ true);
  }

  /** Records a write that {@link #settle} let through. */
  void add(IdempotencyKey.Numbered claim, Receipt receipt, long nowMillis) {
    if (copied.remove(claim.writer()) != null) {
      // Without the copied fingerprints, no backup or standby of this log acknowledges them either.
      long copiedSeq = claim.seq() - 1;
      long first = Objects.requireNonNull(named.get(claim.writer())).first();
      seed(Cursors.Writer.of(claim.writer(), copiedSeq).withFirst(first), nowMillis);
      if (copiedSeq > 0) {
        continuedAfter.put(claim.writer(), copiedSeq);
      }
    }
    WriterHistory history = generated.get(claim.writer());
    if (history != null) {
      generated.putLast(claim.writer(), history);
    } else {
      history = named.computeIfAbsent(claim.writer(), _ -> new WriterHistory(KEPT, nowMillis));
      if (claim.seq() == 1 && level.has(NUMBERED_FIELDS)) {
        history.first(claim.fingerprint());
      }
    }
    faultBytes -= history.faultBytes();
    history.add(claim.fingerprint(), receipt, nowMillis);
    faultBytes += history.faultBytes();
    if (faultBytes > mostFaultBytes) {
      trimFaults();
    }
  }

  /** Takes from the writers that have the most, until an eighth of the room is free. */
  private void trimFaults() {
    List<WriterHistory> holders = all().filter(history -> history.faultBytes() > 0).toList();
    for (long each = mostFaultBytes; faultBytes > mostFaultBytes / 8 * 7; each = each * 7 / 8) {
      for (WriterHistory history : holders) {
        faultBytes -= history.faultBytes();
        history.trimFaults(each);
        faultBytes += history.faultBytes();
      }
    }
  }

  private Stream<WriterHistory> all() {
    return Stream.concat(named.values().stream(), generated.values().stream());
  }

  /** Each named writer's cursor, with at most this many fingerprints. */
  List<Cursors.Writer> cursors(int fingerprints) {
    return named.keySet().stream().map(name -> cursor(name, fingerprints)).toList();
  }

  /** The cursor of a named writer that exists. */
  Cursors.Writer cursor(String name, int fingerprints) {
    WriterHistory history = Objects.requireNonNull(named.get(name));
    return Cursors.Writer.of(name, history.lastSeq(), history.latest(fingerprints))
        .withCopied(copied.containsKey(name))
        .withFirst(history.first());
  }

  /** Takes a named writer over from a former log, whatever the cap. */
  void seed(Cursors.Writer from, long nowMillis) {
    WriterHistory history = WriterHistory.seeded(KEPT, from.seq(), from.latest(), nowMillis);
    history.first(from.first());
    WriterHistory former = named.put(from.name(), history);
    faultBytes -= former == null ? 0 : former.faultBytes();
    if (from.copied()) {
      copied.put(from.name(), CopiedNumbers.SECOND_HAND);
    }
  }

  /**
   * Refuses a copy that brings writes of one who has also written here, and may have sent those
   * again.
   *
   * @param uncounted whether earlier copies may have come without their writers' numbers
   */
  @Nullable Outcome settleCopy(IdempotencyKey.Copied claim, boolean uncounted) {
    for (Cursors.Writer there : claim.writers()) {
      String name = there.name();
      boolean moves = there.seq() != lastThere.getOrDefault(name, uncounted ? there.seq() : 0);
      if (moves && lastSeq(name) > 0 && claim.hasChanges() && !claim.allowsDoubles()) {
        return new Outcome.Refused(
            Reason.FOLLOWED_TWICE,
            "the writer '%s' has written here, and has writes in the followed cluster that are not copied. Any that it has sent to both would count twice, so nothing more was copied. To go on, and mend those rows yourself, add --allow-doubled-lines"
                .formatted(name));
      }
    }
    return null;
  }

  /** Takes a named writer's number from a followed log, unless it has written here. */
  void copy(Cursors.Writer there, long nowMillis) {
    lastThere.put(there.name(), there.seq());
    WriterHistory history = named.get(there.name());
    CopiedNumbers before = copied.get(there.name());
    if (history != null && before == null) {
      return;
    }
    CopiedNumbers now = there.copied() ? CopiedNumbers.SECOND_HAND : CopiedNumbers.FIRST_HAND;
    if (history != null && before == now && there.seq() >= history.lastSeq()) {
      history.extend(there.seq(), there.latest());
    } else {
      seed(there, nowMillis);
    }
    copied.put(there.name(), now);
  }

  /** All but the rings, which are too large to copy. */
  void write(FieldWriter out) {
    out.uint(1, opened).map(2, named, (history, to) -> to.message(2, history::write));
    out.map(3, generated, (history, to) -> to.message(2, history::write))
        .message(4, expired::write);
    out.map(5, copied, (numbers, to) -> to.constant(2, numbers));
    out.map(6, continuedAfter, (seq, to) -> to.uint(2, seq));
    out.map(7, lastThere, (seq, to) -> to.uint(2, seq));
  }

  /** Appends the rings, in the order in which {@link #write} lists their writers. */
  void shareRings(Rope.Builder rope) {
    named.values().forEach(history -> history.shareRing(rope));
    generated.values().forEach(history -> history.shareRing(rope));
  }

  static Writers read(FieldReader in, Decoder rings) {
    var writers = new Writers();
    writers.opened = in.uint(1);
    writers.named.putAll(readHistories(in, 2, rings, KEPT));
    writers.generated.putAll(readHistories(in, 3, rings, Submission.NUMBERS_KEPT));
    writers.faultBytes = writers.all().mapToLong(WriterHistory::faultBytes).sum();
    writers.expired = in.message(4, ExpiredIds::read);
    writers.copied.putAll(in.map(5, each -> each.constant(2, CopiedNumbers.values())));
    writers.continuedAfter.putAll(in.map(6, each -> each.uint(2)));
    writers.lastThere.putAll(in.map(7, each -> each.uint(2)));
    return writers;
  }

  private static Map<String, WriterHistory> readHistories(
      FieldReader in, int field, Decoder rings, int kept) {
    return in.map(
        field, each -> each.message(2, history -> WriterHistory.read(history, rings, kept)));
  }

  /** {@code old} is as an earlier release wrote it. */
  static Writers decode(Decoder in, boolean old) {
    var writers = new Writers();
    writers.opened = in.varint();
    for (int left = in.count(); left > 0; left--) {
      writers.named.put(in.string(), WriterHistory.decode(in, KEPT));
    }
    for (int left = in.count(); left > 0; left--) {
      writers.generated.put(in.string(), WriterHistory.decode(in, Submission.NUMBERS_KEPT));
    }
    writers.faultBytes = writers.all().mapToLong(WriterHistory::faultBytes).sum();
    if (old) {
      writers.expired.unlistedThrough(writers.opened);
    } else {
      writers.expired = ExpiredIds.decode(in);
    }
    return writers;
  }
}
