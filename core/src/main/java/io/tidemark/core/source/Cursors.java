package io.tidemark.core.source;

import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each of those who send changes had come, at one position. A table at that position and
 * these are all that a new log needs to go on from it exactly once.
 *
 * @param lastErasure the end of the latest batch with an erase or unerase, by which a restore knows
 *     what list of erased keys the table needs; 0 if all came from a former log; null if there is
 *     none, and in what a batch states
 * @param sourceless whether the table holds changes that have no source, erasures apart; null if
 *     that is unknown, and in what a batch states
 * @param erasings some of those batches, oldest first and with the latest; empty if that is unknown
 * @param epochs the latest that began before the position, oldest first; in what a batch states,
 *     those since the batch before
 * @param feeds those whose lag staleness covers
 * @param standings what a standby takes over when its follower is retired
 * @param builtMillis when the table that these go with was built, on an origin's wall clock; null
 *     if that is unknown, and in all but a manifest's and a subscriber's
 * @param time the Unix second of the last write; 0 if that is unknown, and in what a batch states
 * @param hasDeadlines whether any write or build of the table has ever had one
 */
public record Cursors(
    long position,
    List<Source> sources,
    List<Writer> writers,
    List<Bookmark> bookmarks,
    @Nullable Long lastErasure,
    @Nullable Boolean sourceless,
    List<Erasing> erasings,
    List<Epoch> epochs,
    List<DeclaredFeed> feeds,
    List<TakeoverStatus> standings,
    @Nullable Long builtMillis,
    Long time,
    Boolean hasDeadlines) {

  public Cursors {
    sources = List.copyOf(sources);
    writers = List.copyOf(writers);
    bookmarks = List.copyOf(bookmarks);
    // The JSON of release 0.2.0 has none of these.
    hasDeadlines = Objects.requireNonNullElse(hasDeadlines, false);
    time = Objects.requireNonNullElse(time, 0L);
    epochs = List.copyOf(Objects.requireNonNullElse(epochs, List.of()));
    erasings = List.copyOf(Objects.requireNonNullElse(erasings, List.of()));
    feeds = List.copyOf(Objects.requireNonNullElse(feeds, List.of()));
    standings = List.copyOf(Objects.requireNonNullElse(standings, List.of()));
  }

  public Cursors(
      long position, List<Source> sources, List<Writer> writers, List<Bookmark> bookmarks) {
    this(
        position, sources, writers, bookmarks, null, null, List.of(), List.of(), List.of(),
        List.of(), null, 0L, false);
  }

  public Cursors(long position, List<Source> sources, List<Writer> writers) {
    this(position, sources, writers, List.of());
  }

  /**
   * A feed with offsets of its own.
   *
   * @param identity what its offsets count in; empty if it does not say
   * @param offset the last that was saved or passed over
   * @param lastChange the last offset that held a change; -1 if none did
   * @param mark the feed's own note on that offset, by which it notices lost records; or empty
   * @param feed the continuous feed that it belongs to; or empty
   * @param waiting what it has set aside and no operator has yet dealt with
   * @param past null if that is unknown, as an earlier release noted none
   */
  public record Source(
      String name,
      String identity,
      long offset,
      long lastChange,
      long setAside,
      boolean retired,
      String mark,
      String feed,
      List<Unusable> waiting,
      @Nullable SourcePast past) {
    public Source {
      waiting = List.copyOf(waiting);
    }

    public Source(
        String name,
        String identity,
        long offset,
        long lastChange,
        long setAside,
        boolean retired,
        String mark,
        String feed,
        List<Unusable> waiting) {
      this(name, identity, offset, lastChange, setAside, retired, mark, feed, waiting, null);
    }

    /** A source of which only the offset is known, so that its last change may lie there. */
    public static Source at(String name, String identity, long offset) {
      return new Source(name, identity, offset, offset, 0, false, "", "", List.of());
    }

    /** See {@link SourcePast#holders}. */
    public Holders holders() {
      return past == null ? Holders.ALL : past.holders();
    }

    /** See {@link SourcePast#built}. */
    public long built() {
      return past == null ? -1 : past.built();
    }

    public Source heldBy(Holders holders) {
      return with(past == null ? null : past.heldBy(holders));
    }

    public Source with(@Nullable SourcePast next) {
      return new Source(
          name, identity, offset, lastChange, setAside, retired, mark, feed, waiting, next);
    }

    /** With no copy of these. */
    public Source redacted(Predicate<Unusable> which) {
      List<Unusable> bare = waiting.stream().map(w -> which.test(w) ? w.redacted() : w).toList();
      return new Source(
          name, identity, offset, lastChange, setAside, retired, mark, feed, bare, past);
    }

    /** After a write whose last change has this offset, unless its batch says otherwise. */
    Source movedTo(long last) {
      return new Source(name, identity, last, last, setAside, false, mark, feed, waiting, past);
    }

    void write(FieldWriter out) {
      out.string(1, name).string(2, identity).uint(3, offset, -1).uint(4, lastChange, offset);
      out.uint(5, setAside).bool(6, retired).string(7, mark).string(8, feed);
      out.messages(9, waiting, Unusable::write).message(10, past, SourcePast::write);
    }

    static Source read(FieldReader in) {
      long offset = in.uint(3, -1);
      return new Source(
          in.string(1),
          in.string(2),
          offset,
          in.uint(4, offset),
          in.uint(5),
          in.bool(6),
          in.string(7),
          in.string(8),
          in.messages(9, Unusable::read),
          in.optionalMessage(10, SourcePast::read));
    }
  }

  /**
   * A named writer.
   *
   * @param seq the number of its last saved write
   * @param fingerprints eight bytes for each of its latest writes, oldest first, by which a retry
   *     of one is known
   * @param copied whether its numbers are those of a followed log, as it has not written to this
   *     one
   * @param first the fingerprint of its write 1; 0 if that is unknown
   */
  public record Writer(String name, long seq, byte[] fingerprints, Boolean copied, Long first) {
    public Writer {
      // Backups before 0.4.0 lack both.
      copied = Objects.requireNonNullElse(copied, false);
      first = Objects.requireNonNullElse(first, 0L);
    }

    public Writer withFirst(long first) {
      return new Writer(name, seq, fingerprints, copied, first);
    }

    public Writer withCopied(boolean copied) {
      return new Writer(name, seq, fingerprints, copied, first);
    }

    public static Writer of(String name, long seq, long... fingerprints) {
      var bytes = ByteBuffer.allocate(Long.BYTES * fingerprints.length);
      bytes.asLongBuffer().put(fingerprints);
      return new Writer(name, seq, bytes.array(), false, 0L);
    }

    /** The fingerprints as numbers. */
    public long[] latest() {
      var latest = new long[fingerprints.length / Long.BYTES];
      ByteBuffer.wrap(fingerprints).asLongBuffer().get(latest);
      return latest;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Writer that
          && name.equals(that.name)
          && seq == that.seq
          && copied.equals(that.copied)
          && first.equals(that.first)
          && Arrays.equals(fingerprints, that.fingerprints);
    }

    @Override
    public int hashCode() {
      return 31 * name.hashCode() + Long.hashCode(seq);
    }

    public void write(FieldWriter out) {
      out.string(1, name).uint(2, seq).bytes(3, fingerprints).bool(4, copied).fixed(5, first);
    }

    public static Writer read(FieldReader in) {
      return new Writer(in.string(1), in.uint(2), in.bytes(3), in.bool(4), in.fixed(5));
    }
  }

  /** A named place that moves with a write, such as a line of a file. */
  public record Bookmark(String name, long seq, String note) {
    public void write(FieldWriter out) {
      out.string(1, name).uint(2, seq).string(3, note);
    }

    public static Bookmark read(FieldReader in) {
      return new Bookmark(in.string(1), in.uint(2), in.string(3));
    }

    /** As releases up to 0.3.0 stored it. */
    public void encode(Encoder out) {
      out.string(name).varint(seq).string(note);
    }

    public static Bookmark decode(Decoder in) {
      return new Bookmark(in.string(), in.varint(), in.string());
    }
  }

  public static Cursors none(long position) {
    return new Cursors(position, List.of(), List.of());
  }

  public Cursors withLastErasure(@Nullable Long end, List<Erasing> batches) {
    return with(copy -> {
      copy.lastErasure = end;
      copy.erasings = batches;
    });
  }

  public Cursors withSourceless(@Nullable Boolean any) {
    return with(copy -> copy.sourceless = any);
  }

  public Cursors withSources(List<Source> others) {
    return with(copy -> copy.sources = others);
  }

  public Cursors withEpochs(List<Epoch> latest) {
    return with(copy -> copy.epochs = latest);
  }

  public Cursors withFeeds(List<DeclaredFeed> declared, List<TakeoverStatus> followed) {
    return with(copy -> {
      copy.feeds = declared;
      copy.standings = followed;
    });
  }

  public Cursors withBuilt(@Nullable Long millis) {
    return with(copy -> copy.builtMillis = millis);
  }

  public Cursors withTime(long seconds) {
    return with(copy -> copy.time = seconds);
  }

  public Cursors withDeadlines(boolean any) {
    return with(copy -> copy.hasDeadlines = any);
  }

  /** The fields that can be replaced. */
  private final class Copy {
    List<Source> sources = sources();
    @Nullable Long lastErasure = lastErasure();
    @Nullable Boolean sourceless = sourceless();
    List<Erasing> erasings = erasings();
    List<Epoch> epochs = epochs();
    List<DeclaredFeed> feeds = feeds();
    List<TakeoverStatus> standings = standings();
    @Nullable Long builtMillis = builtMillis();
    Long time = time();
    Boolean hasDeadlines = hasDeadlines();
  }

  private Cursors with(Consumer<Copy> change) {
    var copy = new Copy();
    change.accept(copy);
    return new Cursors(
        position,
        copy.sources,
        writers,
        bookmarks,
        copy.lastErasure,
        copy.sourceless,
        copy.erasings,
        copy.epochs,
        copy.feeds,
        copy.standings,
        copy.builtMillis,
        copy.time,
        copy.hasDeadlines);
  }

  /** That of the last change. */
  public EpochHistory history() {
    return EpochHistory.ofChange(epochs, position);
  }

  /** How many there are, of all kinds. */
  public int count() {
    return sources.size() + writers.size() + bookmarks.size() + feeds.size() + standings.size();
  }

  /** Whether a batch that states these has anything to say. */
  public boolean statesAny() {
    return count() > 0 || !epochs.isEmpty();
  }

  /** The same in one part or more, each with at most this many of a kind. */
  public List<Cursors> split(int most) {
    var parts = new ArrayList<Cursors>();
    int longest =
        Stream.of(sources, writers, bookmarks, feeds, standings)
            .mapToInt(List::size)
            .max()
            .orElseThrow();
    for (int from = 0; from == 0 || from < longest; from += most) {
      parts.add(
          new Cursors(
              position,
              slice(sources, from, most),
              slice(writers, from, most),
              slice(bookmarks, from, most),
              null,
              sourceless,
              List.of(),
              from == 0 ? epochs : List.of(),
              slice(feeds, from, most),
              slice(standings, from, most),
              null,
              time,
              hasDeadlines));
    }
    return parts;
  }

  private static <T> List<T> slice(List<T> all, int from, int most) {
    return all.subList(Math.min(from, all.size()), Math.min(from + most, all.size()));
  }

  public void write(FieldWriter out) {
    out.uint(1, position).messages(2, sources, Source::write).messages(3, writers, Writer::write);
    out.messages(4, bookmarks, Bookmark::write).optionalUint(5, lastErasure);
    out.optionalBool(6, sourceless).messages(7, erasings, Erasing::write);
    out.messages(8, epochs, Epoch::write).messages(9, feeds, DeclaredFeed::write);
    out.messages(10, standings, TakeoverStatus::write).optionalUint(11, builtMillis).uint(12, time);
    out.bool(13, hasDeadlines);
  }

  public static Cursors read(FieldReader in) {
    return new Cursors(
        in.uint(1),
        in.messages(2, Source::read),
        in.messages(3, Writer::read),
        in.messages(4, Bookmark::read),
        in.optionalUint(5),
        in.optionalBool(6),
        in.messages(7, Erasing::read),
        in.messages(8, Epoch::read),
        in.messages(9, DeclaredFeed::read),
        in.messages(10, TakeoverStatus::read),
        in.optionalUint(11),
        in.uint(12),
        in.bool(13));
  }
}
