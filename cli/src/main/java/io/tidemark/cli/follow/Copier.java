package io.tidemark.cli.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.cli.Failure;
import io.tidemark.cli.WholeLines;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.client.write.Courier;
import io.tidemark.core.SourcePast;
import io.tidemark.core.Standing;
import io.tidemark.core.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Saves the followed log here, piece by piece. For one thread. */
final class Copier {
  private static final Duration RETRY_LIMIT = Duration.ofSeconds(10);

  /** How often a source that is alive there is shown to be alive here. */
  private static final Duration CONTACT = Duration.ofSeconds(2);

  private final Upstream upstream;
  private final Courier courier;
  private final ClusterFollower.Options options;
  private final FileBookmarks bookmarks;

  /** The sources that this cluster has. A stamp can start one that never writes. */
  private final Set<String> known = new HashSet<>();

  /** Each source as this cluster has it, or as the last copy that was level with it gave it. */
  private final Map<String, Upstream.Source> told = new HashMap<>();

  /** The offset that the last copy gave each source, level or not. */
  private final Map<String, Long> reached = new HashMap<>();

  private List<Standing> standings = List.of();
  private @Nullable List<Standing> sent;
  private long startsBy;
  private long sentStartsBy;
  private Place place;
  private long contactNanos = System.nanoTime();

  /**
   * @param place the end of what is saved here of the followed log
   * @param sources those that this cluster has
   */
  Copier(
      Upstream upstream,
      Origins origins,
      Place place,
      Set<String> sources,
      ClusterFollower.Options options) {
    known.addAll(sources);
    new Upstream(origins).look().sources().forEach(own -> told.put(own.name(), own));
    this.upstream = upstream;
    this.courier = new Courier(origins);
    this.place = place;
    this.options = options;
    bookmarks = new FileBookmarks(upstream);
  }

  FileBookmarks bookmarks() {
    return bookmarks;
  }

  Place place() {
    return place;
  }

  /**
   * Copies through the end of a write that the look saw. If this throws, the position is unknown:
   * make another copier.
   *
   * @param repeatsWait whether to stop at a write that reuses an offset, as a table is being
   *     published here that would count it as held
   */
  void copy(Upstream.Look look, long through, boolean repeatsWait) throws IOException {
    long position = place.position();
    if (place.mark().isEmpty() && position <= look.head()) {
      place = Place.find(position, upstream, look);
    }
    if (through > position) {
      // A look's sources are older than its head, and say nothing of later offsets.
      Upstream.Look later = upstream.look();
      standings = upstream.standings(later);
      startsBy = upstream.startsBy(later);
      var stretch =
          new Stretch(
              upstream::wasHead,
              options.splitWrites(),
              piece -> {
                if (repeatsWait && piece.stream().anyMatch(LoggedChange::repeated)) {
                  throw new UnavailableException(
                      "a record with an old offset waits for the new table", null);
                }
                save(look, later.sources(), piece);
              });
      try (Reply log = upstream.log(look, position, through)) {
        // Only now, or the origin could go back between the check and the changes.
        place.require(upstream, look);
        LoggedChange.forEach(WholeLines.exactly(through - position, log.body()), stretch::add);
      }
      stretch.finish();
      upstream.forgetHeadsThrough(place.position());
    } else {
      place.require(upstream, look);
      standings = upstream.standings(look);
      startsBy = upstream.startsBy(look);
      if (isContactDue()
          || bookmarks.areDue(position)
          || !standings.equals(sent)
          || startsBy != sentStartsBy
          || !news(look, position).isEmpty()) {
        save(look, look.sources(), List.of());
      }
    }
  }

  private static boolean isLevel(Upstream.Source source, long through) {
    return !source.retired() && source.position() <= through;
  }

  /** A source can move, and its past can change, with no change in the log. */
  private Set<Upstream.Source> news(Upstream.Look look, long through) {
    Predicate<Upstream.Source> served = upstream.servesStarts(look);
    return look.sources().stream()
        .filter(source -> isLevel(source, through))
        .filter(source -> hasMovedOn(source) ? served.test(source) : hasAnotherPast(source))
        .collect(Collectors.toSet());
  }

  private boolean hasMovedOn(Upstream.Source source) {
    Upstream.Source last = told.get(source.name());
    return last == null || source.offset() > last.offset();
  }

  private boolean hasAnotherPast(Upstream.Source source) {
    Upstream.Source last = told.get(source.name());
    return last == null || !source.past().equals(last.past());
  }

  /** The log shows a rewind only with a later change, and only if the lost tail held one. */
  private boolean hasGoneBack(Upstream.Source source, Upstream.@Nullable Source last) {
    long generation = last == null ? 0 : last.past().generation();
    long offset = reached.getOrDefault(source.name(), last == null ? -1 : last.offset());
    return source.past().generation() > generation && source.offset() < offset;
  }

  private boolean isContactDue() {
    return System.nanoTime() - contactNanos >= 0;
  }

  private void save(Upstream.Look look, List<Upstream.Source> later, List<LoggedChange> piece) {
    long position = place.position();
    long through = position + piece.size();
    if (!piece.isEmpty() && piece.getLast().position() != through) {
      throw new Failure("the followed log has a gap after position " + position);
    }
    List<Write> writes = Stretch.writes(piece);
    Place end = piece.isEmpty() ? place : Place.after(piece);
    var copy =
        new Copy(
            look.log(),
            position,
            through,
            end.mark(),
            reaches(look, later, piece, through),
            writes,
            bookmarks.take(piece, through),
            options.allowDoubles(),
            standings.equals(sent) ? null : standings,
            startsBy);
    courier.deliver(
        Call.post("/v1/copies").body(Call.BINARY, copy.toBytes()),
        System.nanoTime() + RETRY_LIMIT.toNanos(),
        () -> {});
    place = end;
    sent = standings;
    sentStartsBy = startsBy;
  }

  private List<Copy.Reach> reaches(
      Upstream.Look look, List<Upstream.Source> later, List<LoggedChange> piece, long through) {
    Map<String, Long> offsets = new TreeMap<>();
    Map<String, String> identities = new HashMap<>();
    Set<String> rewound = new HashSet<>();
    Map<String, Long> levelAt = new HashMap<>();
    boolean contactDue = isContactDue();
    Set<Upstream.Source> news = news(look, through);
    for (Upstream.Source source : look.sources()) {
      identities.put(source.name(), source.identity());
      boolean alive = source.silentMs() < 2 * CONTACT.toMillis();
      boolean contact = contactDue && alive && known.contains(source.name());
      if (contact ? isLevel(source, through) : news.contains(source)) {
        offsets.put(source.name(), source.offset());
        levelAt.put(source.name(), source.position());
        if (hasGoneBack(source, told.put(source.name(), source))) {
          rewound.add(source.name());
        }
      }
    }
    offsets.remove(Copy.SOURCE); // It may itself have followed a cluster, in other positions.
    for (LoggedChange change : piece) {
      if (change.rewound()) {
        rewound.add(change.source());
      }
      if (change.position() <= levelAt.getOrDefault(change.source(), 0L)) {
        continue; // The source's own offset is the later word, and may be lower.
      }
      if (change.rewound()) {
        offsets.put(change.source(), change.offset());
      } else if (!change.source().isEmpty()) {
        offsets.merge(change.source(), change.offset(), Math::max);
      }
    }
    reached.putAll(offsets);
    if (contactDue) {
      contactNanos = System.nanoTime() + CONTACT.toNanos();
    }
    known.addAll(offsets.keySet());
    Map<String, String> marks = new HashMap<>();
    Map<String, SourcePast> pasts = new HashMap<>();
    for (Upstream.Source source : later) {
      pasts.put(source.name(), source.past());
      if (source.offset() >= offsets.getOrDefault(source.name(), Long.MAX_VALUE)) {
        marks.put(source.name(), Copy.copied(source.mark()));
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
