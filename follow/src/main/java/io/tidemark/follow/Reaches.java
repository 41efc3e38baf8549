package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Epochs;
import io.tidemark.core.source.SourcePast;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Works out how far each followed source has come at the end of each copy. For one thread.
 *
 * <p>The log shows a rewind only with a later change, and only if the lost tail held one. So a
 * source's new generation is copied only once the copy is level with a look that had it, and any
 * follower finds the rewind until then. Meanwhile an offset may name a lost record or the one in
 * its place, so a source that moves is adrift.
 */
final class Reaches {
  /** How often a source that is alive there is shown to be alive here. */
  private static final Duration CONTACT = Duration.ofSeconds(2);

  /** The sources that this cluster has. A stamp can start one that never writes. */
  private final Set<String> known = new HashSet<>();

  /** Each source as this cluster has it, or as the last copy that was level with it gave it. */
  private final Map<String, Upstream.Source> told = new HashMap<>();

  /** The highest offset that a copy has given each source since. */
  private final Map<String, Long> reached = new HashMap<>();

  /** The first look at each rewind that is not copied. A busy source may outrun all later ones. */
  private final Map<String, Upstream.Source> rewinds = new HashMap<>();

  /** The sources whose retirement need not be told. */
  private final Set<String> retired = new HashSet<>();

  private long contactNanos = System.nanoTime();

  /**
   * @param own the sources of this cluster
   */
  Reaches(List<Upstream.Source> own) {
    own.forEach(source -> told.put(source.name(), source));
    known.addAll(told.keySet());
    own.stream().filter(Upstream.Source::retired).forEach(source -> retired.add(source.name()));
  }

  /** Whether a copy through this position has anything to say, even if it has no changes. */
  boolean areDue(Upstream.Look look, long through) {
    return isContactDue()
        || !news(look, through).isEmpty()
        || !retirements(look.sources(), through).isEmpty();
  }

  private List<Copy.Retired> retirements(List<Upstream.Source> sources, long through) {
    return sources.stream()
        .filter(source -> source.retired() && source.position() <= through)
        .filter(source -> !retired.contains(source.name()) && !source.name().equals(Copy.SOURCE))
        .map(source -> new Copy.Retired(source.name(), source.retiredFrom()))
        .toList();
  }

  /**
   * The sources that a copy through this position retires. Comes after {@link #take}.
   *
   * @param later the sources as of that position or a later one
   */
  List<Copy.Retired> takeRetired(List<Upstream.Source> later, long through) {
    later.stream().filter(each -> !each.retired()).forEach(each -> retired.remove(each.name()));
    List<Copy.Retired> news = retirements(later, through);
    news.forEach(each -> retired.add(each.source()));
    return news;
  }

  private boolean isContactDue() {
    return System.nanoTime() - contactNanos >= 0;
  }

  /** The followed cluster may itself follow one, in other positions. */
  private static boolean isLevel(Upstream.Source source, long through) {
    return source.position() <= through && !source.name().equals(Copy.SOURCE);
  }

  /** A source can move, and its past can change, with no change in the log. */
  private Set<Upstream.Source> news(Upstream.Look look, long through) {
    return look.sources().stream()
        .filter(source -> isLevel(source, through))
        .filter(source ->
            hasMovedOn(source)
                ? look.servesStartOf(source)
                : !source.retired() && hasAnotherPast(source))
        .collect(Collectors.toSet());
  }

  private boolean hasMovedOn(Upstream.Source source) {
    Upstream.Source last = told.get(source.name());
    return last == null || source.offset() > last.offset();
  }

  private boolean hasAnotherPast(Upstream.Source source) {
    Upstream.Source last = told.get(source.name());
    return last == null
        || !source.past().equals(last.past())
        || Epochs.isAdrift(source.mark()) != Epochs.isAdrift(last.mark());
  }

  private long generation(String name) {
    Upstream.Source last = told.get(name);
    return last == null ? 0 : last.past().generation();
  }

  private boolean hasNewRewind(Upstream.Source source) {
    return source.past().generation() > generation(source.name());
  }

  private boolean hasGoneBack(Upstream.Source source) {
    Upstream.Source last = told.get(source.name());
    long highest =
        Math.max(reached.getOrDefault(source.name(), -1L), last == null ? -1 : last.offset());
    return hasNewRewind(source) && source.offset() < highest;
  }

  /** The sources whose own word a copy through this position brings. */
  private List<Upstream.Source> level(Upstream.Look look, long through) {
    boolean contactDue = isContactDue();
    if (contactDue) {
      contactNanos = System.nanoTime() + CONTACT.toNanos();
    }
    Set<Upstream.Source> news = news(look, through);
    Predicate<Upstream.Source> due =
        source ->
            hasNewRewind(source)
                || (contactDue && !source.retired() && source.silentMs() < 2 * CONTACT.toMillis());
    return look.sources().stream()
        .map(source ->
            hasNewRewind(source) && !isLevel(source, through)
                ? rewinds.computeIfAbsent(source.name(), _ -> source)
                : source)
        .filter(source -> isLevel(source, through))
        .filter(
            source -> news.contains(source) || (known.contains(source.name()) && due.test(source)))
        .toList();
  }

  /**
   * Those of the copy of a piece, which ends at this position.
   *
   * @param later the sources as of that position or a later one
   */
  List<Copy.Reach> take(
      Upstream.Look look, List<Upstream.Source> later, List<LoggedChange> piece, long through) {
    Map<String, Long> offsets = new TreeMap<>();
    Set<String> rewound = new HashSet<>();
    Map<String, Long> levelAt = new HashMap<>();
    piece.forEach(change -> known.add(change.source()));
    for (Upstream.Source source : level(look, through)) {
      offsets.put(source.name(), source.offset());
      levelAt.put(source.name(), source.position());
      if (hasGoneBack(source)) {
        rewound.add(source.name());
      }
      told.put(source.name(), source);
      reached.remove(source.name());
      rewinds.remove(source.name());
    }
    for (SourceMove move : SourceMove.in(piece, later, this::hasNewRewind)) {
      if (move.rewound()) {
        rewound.add(move.source());
      }
      if (move.position() <= levelAt.getOrDefault(move.source(), 0L)) {
        continue; // The source's own offset is the later word, and may be lower.
      }
      if (move.rewound()) {
        offsets.put(move.source(), move.offset());
      } else {
        offsets.merge(move.source(), move.offset(), Math::max);
      }
    }
    offsets.forEach((name, offset) -> reached.merge(name, offset, Math::max));
    known.addAll(offsets.keySet());
    retired.removeAll(offsets.keySet()); // A reach makes a source count again.
    Map<String, String> identities = new HashMap<>();
    look.sources().forEach(source -> identities.put(source.name(), source.identity()));
    Map<String, String> marks = new HashMap<>();
    Map<String, SourcePast> pasts = new HashMap<>();
    for (Upstream.Source source : later) {
      String name = source.name();
      if (hasNewRewind(source)) {
        pasts.put(name, source.past().inGeneration(generation(name)));
        marks.put(name, Copy.copied(Epochs.ADRIFT));
      } else {
        pasts.put(name, source.past());
        if (source.offset() >= offsets.getOrDefault(name, Long.MAX_VALUE)) {
          marks.put(name, Copy.copied(source.mark()));
        }
      }
    }
    return offsets.entrySet().stream()
        .map(end ->
            new Copy.Reach(
                end.getKey(),
                identities.getOrDefault(end.getKey(), ""),
                end.getValue(),
                rewound.contains(end.getKey()),
                marks.getOrDefault(end.getKey(), ""),
                pasts.getOrDefault(end.getKey(), SourcePast.NONE)))
        .toList();
  }
}
