package io.tidemark.origin.ledger;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a build takes for granted, beyond its stamp. The entry that commits it judges them, so that
 * nothing can change between the check and the commit.
 *
 * @param position to which the build was rolled forward
 * @param read the oldest version that its job can have read
 * @param unheard the sources in its stamp that did not exist when the publish began
 * @param inThisLog whether its stamp's position is known to be a cut of this log
 * @param awaitsRestore whether the proposer was started to wait for a restore
 * @param followed its version in the cluster that this one follows; null for any other build
 * @param epochs for some sources, the leader epoch of the last record that the job read
 * @param hasDeadlines whether any of its rows has one
 * @param inKafkaMillis a Unix time at which Kafka had all that the job read, by its word or by the
 *     log's retention
 * @param readAtMillis such a time by its word alone, or 0
 * @param timestampTags see {@link io.tidemark.api.publish.PublishRequest#timestampTags}
 * @param senders the names whose blocks stop it: those of all its uploaders, and none for a revert.
 *     Null before the feature {@code release-5-1}, when its publisher's does
 */
public record Premises(
    long position,
    long read,
    Set<String> unheard,
    boolean inThisLog,
    Set<Guess> forced,
    boolean awaitsRestore,
    @Nullable Long followed,
    Map<String, Integer> epochs,
    boolean hasDeadlines,
    long inKafkaMillis,
    long readAtMillis,
    Set<String> timestampTags,
    @Nullable List<String> senders) {
  /** With a stamp that names no epochs, and no deadlines. */
  public Premises(
      long position,
      long read,
      Set<String> unheard,
      boolean inThisLog,
      Set<Guess> forced,
      boolean awaitsRestore,
      @Nullable Long followed) {
    this(
        position,
        read,
        unheard,
        inThisLog,
        forced,
        awaitsRestore,
        followed,
        Map.of(),
        false,
        0,
        0,
        Set.of(),
        null);
  }

  /** Those of a publish's that the ledger judges. */
  public static Set<Guess> judged(Set<Guess> forced) {
    return Stream.of(Guess.REUSED, Guess.GAP, Guess.REPLAYED, Guess.FORMER)
        .filter(forced::contains)
        .collect(Collectors.toSet());
  }

  boolean forces(Guess guess) {
    // Only entries from before 0.5.0 name the seam, which then stood for that check too.
    return forced.contains(guess) || (guess == Guess.REUSED && forced.contains(Guess.SEAM));
  }

  public void write(FieldWriter out) {
    out.uint(1, position).uint(2, read).strings(3, new TreeSet<>(unheard)).bool(4, inThisLog);
    out.messages(5, new TreeSet<>(forced), (guess, to) -> to.constant(1, guess));
    out.bool(6, awaitsRestore).optionalUint(7, followed).bool(9, hasDeadlines);
    out.map(8, new TreeMap<>(epochs), (epoch, to) -> to.uint(2, epoch));
    out.uint(19, readAtMillis).uint(20, inKafkaMillis).strings(21, new TreeSet<>(timestampTags));
    out.message(22, senders, (all, to) -> to.strings(1, all));
  }

  public static Premises read(FieldReader in) {
    return new Premises(
        in.uint(1),
        in.uint(2),
        Set.copyOf(in.strings(3)),
        in.bool(4),
        Set.copyOf(in.messages(5, each -> each.constant(1, Guess.values()))),
        in.bool(6),
        in.optionalUint(7),
        in.map(8, each -> (int) each.uint(2)),
        in.bool(9),
        in.uint(20),
        in.uint(19),
        Set.copyOf(in.strings(21)),
        in.optionalMessage(22, all -> all.strings(1)));
  }

  /** As releases up to 0.3.0 stored it. */
  public static Premises decode(Decoder in) {
    return new Premises(
        in.varint(),
        in.varint(),
        Set.copyOf(in.list(Decoder::string)),
        in.bool(),
        Set.copyOf(in.list(each -> each.constant(Guess.values()))),
        in.bool(),
        in.optional(Decoder::varint),
        in.list(each -> Map.entry(each.string(), (int) each.varint())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)),
        false,
        0,
        0,
        Set.of(),
        null);
  }
}
