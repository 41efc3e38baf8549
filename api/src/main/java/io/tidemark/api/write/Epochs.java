package io.tidemark.api.write;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Under which of a partition's leaders the latest saved records were written. An offset alone does
 * not name a record, since Kafka reuses those that it has truncated; an offset with its leader's
 * epoch does. The origins keep this as the source's mark, such as {@code 3@0,5@50}.
 *
 * @param starts oldest first; empty if nothing is known
 */
public record Epochs(List<Start> starts) {
  public static final Epochs UNKNOWN = new Epochs(List.of());

  /**
   * The mark of a source whose offset no longer names a place in its partition, and that an
   * operator must place. It outlasts the connector, since the partition may have grown past that
   * offset again by the next start.
   */
  public static final String ADRIFT = "adrift";

  /** Seven of the longest entries fit in a mark. */
  private static final int KEPT = 7;

  private static final String ENTRY = "[0-9]{1,9}@[0-9]{1,18}";

  /** The first offset that was read from an epoch. */
  public record Start(int epoch, long offset) {}

  /** Whether a mark is {@link #ADRIFT}, this cluster's own or a copied one. */
  public static boolean isAdrift(String mark) {
    return Copy.copied(mark).equals(Copy.copied(ADRIFT));
  }

  /** A mark that another kind of feed has left says nothing of epochs. */
  public static Epochs parse(String kept) {
    String mark = kept.startsWith(Copy.COPIED) ? kept.substring(Copy.COPIED.length()) : kept;
    var starts = new ArrayList<Start>();
    if (mark.matches(ENTRY + "(," + ENTRY + ")*")) {
      for (String entry : mark.split(",", -1)) {
        String[] halves = entry.split("@", -1);
        starts.add(new Start(Integer.parseInt(halves[0]), Long.parseLong(halves[1])));
      }
    }
    return new Epochs(List.copyOf(starts));
  }

  public String mark() {
    return starts.stream()
        .map(start -> start.epoch + "@" + start.offset)
        .collect(Collectors.joining(","));
  }

  public Optional<Integer> latest() {
    return starts.isEmpty() ? Optional.empty() : Optional.of(starts.getLast().epoch);
  }

  public Epochs with(int epoch, long firstOffset) {
    var next = new ArrayList<>(starts.subList(starts.size() < KEPT ? 0 : 1, starts.size()));
    next.add(new Start(epoch, firstOffset));
    return new Epochs(List.copyOf(next));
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

  public Epochs through(long offset) {
    return new Epochs(starts.stream().filter(start -> start.offset <= offset).toList());
  }
}
