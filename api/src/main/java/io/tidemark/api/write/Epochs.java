package io.tidemark.api.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Under which of a partition's leaders the latest saved records were written. An offset alone does
 * not name a record, since Kafka reuses those that it has truncated; an offset with its leader's
 * epoch does. The origins keep this as the source's mark, such as {@code 3@0,5@50}, or {@code
 * 3@0,5@50;3-4@99} once Kafka has lost saved records, or {@code 3@0;0-4/3@49} once an operator has
 * {@link #placed} it. An {@link Start#unclean} epoch has a leading zero.
 *
 * @param starts oldest first; empty if nothing is known
 * @param lost empty unless the source has gone back or was placed
 */
public record Epochs(List<Start> starts, Optional<Lost> lost) {
  public static final Epochs UNKNOWN = new Epochs(List.of(), Optional.empty());

  /**
   * The mark of a source whose offset no longer names a place in its partition, and that an
   * operator must place. It outlasts the connector, since the partition may have grown past that
   * offset again by the next start.
   */
  public static final String ADRIFT = "adrift";

  /** Seven of the longest entries fit in a mark, beside what was lost. */
  private static final int KEPT = 7;

  private static final String ENTRY = "[0-9]{1,9}@[0-9]{1,18}";
  private static final Pattern LOST =
      Pattern.compile(";([0-9]{1,9})-([0-9]{1,9})(?:@([0-9]{1,18})|/(" + ENTRY + "))?$");
  private static final int NINE_DIGITS = 100_000_000;
  private static final long ANY_OFFSET = Long.MAX_VALUE;

  /**
   * The first offset that was read from an epoch.
   *
   * @param unclean whether other records may once have had the offsets from here on. That is how
   *     release 0.4.1 notes it. Once the origins take {@link io.tidemark.core.source.Elections}, no
   *     more are made
   */
  public record Start(int epoch, long offset, boolean unclean) {
    public Start(int epoch, long offset) {
      this(epoch, offset, false);
    }

    private static Start parse(String text) {
      return entry(text, (epoch, at) -> new Start(epoch, at, epoch > 0 && text.startsWith("0")));
    }

    private String mark() {
      return (unclean && epoch < NINE_DIGITS ? "0" : "") + epoch + "@" + offset;
    }
  }

  /** A record. Two logs that have it agree on all the records before it. */
  public record Point(int epoch, long offset) {}

  /**
   * Bounds on all the records that were saved and that Kafka then lost. A broker that was down
   * still has them, and brings them back if it is elected.
   *
   * @param answered the last record within the bounds of the log in which an operator placed the
   *     source. Up to there that log may be read, until the source goes back
   */
  public record Lost(int firstEpoch, int lastEpoch, long lastOffset, Optional<Point> answered) {
    private static final Lost NOTHING = new Lost(1, 0, 0, Optional.empty());

    public boolean mayHold(int epoch, long offset) {
      return epoch >= firstEpoch && epoch <= lastEpoch && offset <= lastOffset;
    }

    private Lost plus(Lost other) {
      return new Lost(
          Math.min(firstEpoch, other.firstEpoch),
          Math.max(lastEpoch, other.lastEpoch),
          Math.max(lastOffset, other.lastOffset),
          Optional.empty());
    }

    private String mark() {
      return ";"
          + firstEpoch
          + "-"
          + lastEpoch
          + (lastOffset == ANY_OFFSET ? "" : "@" + lastOffset)
          + answered.map(last -> "/" + last.epoch + "@" + last.offset).orElse("");
    }
  }

  /** Whether a mark is {@link #ADRIFT}, this cluster's own or a copied one. */
  public static boolean isAdrift(String mark) {
    return Copy.copied(mark).equals(Copy.copied(ADRIFT));
  }

  /** A mark that another kind of feed has left says nothing of epochs. */
  public static Epochs parse(String kept) {
    String mark = kept.startsWith(Copy.COPIED) ? kept.substring(Copy.COPIED.length()) : kept;
    Optional<Lost> lost = Optional.empty();
    Matcher tail = LOST.matcher(mark);
    if (tail.find()) {
      lost =
          Optional.of(
              new Lost(
                  Integer.parseInt(tail.group(1)),
                  Integer.parseInt(tail.group(2)),
                  tail.group(3) == null ? ANY_OFFSET : Long.parseLong(tail.group(3)),
                  Optional.ofNullable(tail.group(4)).map(last -> entry(last, Point::new))));
      mark = mark.substring(0, tail.start());
    }
    var starts = new ArrayList<Start>();
    if (mark.matches(ENTRY + "(," + ENTRY + ")*")) {
      for (String entry : mark.split(",", -1)) {
        starts.add(Start.parse(entry));
      }
    }
    return new Epochs(List.copyOf(starts), lost);
  }

  private static <T> T entry(String text, BiFunction<Integer, Long, T> make) {
    String[] halves = text.split("@", -1);
    return make.apply(Integer.parseInt(halves[0]), Long.parseLong(halves[1]));
  }

  /**
   * What is known once an operator has said that the table holds a log up to the offset {@code
   * last}. That says nothing of the records that the log lacks, so all those of earlier leaders
   * count as saved and lost.
   *
   * @param log where its epochs start, ending with its present leader's; empty if Kafka cannot say
   */
  public static Epochs placed(List<Start> log, long last) {
    if (log.isEmpty()) {
      return UNKNOWN;
    }
    Start present = log.getLast();
    long before = present.offset - 1;
    Optional<Point> answered =
        new Epochs(log, Optional.empty())
            .at(before)
            .filter(_ -> before > last)
            .map(epoch -> new Point(epoch, before));
    var lost = new Lost(0, present.epoch - 1, ANY_OFFSET, answered);
    var known = new Epochs(List.of(), present.epoch > 0 ? Optional.of(lost) : Optional.empty());
    for (Start start : log) {
      known = start.offset <= last ? known.with(start.epoch, start.offset) : known;
    }
    return known;
  }

  public String mark() {
    return starts.stream().map(Start::mark).collect(Collectors.joining(","))
        + lost.map(Lost::mark).orElse("");
  }

  public Optional<Integer> latest() {
    return starts.isEmpty() ? Optional.empty() : Optional.of(starts.getLast().epoch);
  }

  public Epochs with(int epoch, long firstOffset) {
    return with(new Start(epoch, firstOffset));
  }

  public Epochs with(Start start) {
    var next = new ArrayList<>(starts.subList(starts.size() < KEPT ? 0 : 1, starts.size()));
    next.add(start);
    return new Epochs(List.copyOf(next), lost);
  }

  /**
   * The last offset on which Kafka and the log may still agree.
   *
   * @param epoch the latest that Kafka has, of those up to {@link #latest}
   * @param end the offset before which that epoch ends in Kafka
   */
  public long lastInCommon(int epoch, long end) {
    return starts.stream()
            .filter(start -> start.epoch > epoch)
            .mapToLong(Start::offset)
            .reduce(end, Math::min)
        - 1;
  }

  /** The epoch of the record that was saved at this offset, if that is still known. */
  public Optional<Integer> at(long offset) {
    return through(offset).latest();
  }

  /** The first unclean start after one offset, up to another. */
  public Optional<Start> uncleanBetween(long after, long through) {
    return through(through).starts.stream()
        .filter(start -> start.unclean && start.offset > after)
        .findFirst();
  }

  public Epochs through(long offset) {
    return new Epochs(starts.stream().filter(start -> start.offset <= offset).toList(), lost);
  }

  /**
   * What is known of a source that has gone back at some time. Release 0.2.0 did not note what was
   * lost, so then all records of leaders before the present one count as saved and lost.
   */
  public Epochs wentBackBy(int presentEpoch) {
    Lost any =
        presentEpoch > 0
            ? new Lost(0, presentEpoch - 1, ANY_OFFSET, Optional.empty())
            : Lost.NOTHING;
    return lost.isPresent() || starts.isEmpty() ? this : new Epochs(starts, Optional.of(any));
  }

  /** What is known once the source has gone back from the offset {@code last} to {@code common}. */
  public Epochs rewound(long last, long common) {
    if (common >= last || starts.isEmpty()) {
      return through(common);
    }
    var now = new Lost(at(common + 1).orElse(0), starts.getLast().epoch, last, Optional.empty());
    return new Epochs(through(common).starts, Optional.of(lost.map(now::plus).orElse(now)));
  }
}
