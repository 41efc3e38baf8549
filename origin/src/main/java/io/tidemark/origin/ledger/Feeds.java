package io.tidemark.origin.ledger;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.PeerClock;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.DeclaredFeed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The feeds that have declared themselves continuous, and how far each has proved to be saved. */
public final class Feeds {
  static final int CAP = 1000;

  private static final int RETIREMENTS_KEPT = 10 * CAP;

  /** For the proofs of release 0.2.0, which must be refused again when they are applied again. */
  private static final int OLD_CAP = 100;

  /** Stands for the feeds that were refused. It never proves, so staleness is unknown. */
  public static final String REFUSED = "tidemark.refused";

  /**
   * One continuous feed.
   *
   * @param sources those that each proof must cover
   * @param proved the log holds all that its sources had at this moment
   */
  public record Feed(String name, Set<String> sources, Moment proved) {
    /** The most that it lags at this time on this clock, or {@link Tick#UNPROVED}. */
    public long lagNanos(long clockId, long atNanos) {
      Long provedNanos = proved.readings().get(clockId);
      return provedNanos == null
          ? Tick.UNPROVED
          : PeerClock.longest(Math.max(0, atNanos - provedNanos));
    }

    /** Whether a write with this claim comes from one of its sources, or from its file. */
    public boolean sends(IdempotencyKey claim) {
      return switch (claim) {
        case IdempotencyKey.Offsets offsets -> sources.contains(offsets.source());
        case IdempotencyKey.Marked marked -> Bookmark.isOfFeed(marked.name(), name);
        default -> false;
      };
    }

    /** It has saved all that it had when the log stood here; empty if its proofs did not say. */
    public OptionalLong provedPosition(UUID logId) {
      return proved.equals(Moment.NONE) ? OptionalLong.of(0) : proved.position(logId);
    }
  }

  private final Map<String, Feed> byName = new TreeMap<>();

  /** The entry that last retired each feed or source of one, oldest first. */
  private final LinkedHashMap<String, Long> retirements = new LinkedHashMap<>();

  /**
   * The feed that each source was retired from, oldest first, unless it has joined one since. A
   * block or a revert of that feed still covers it.
   */
  private final LinkedHashMap<String, String> formerFeeds = new LinkedHashMap<>();

  private boolean keepsFormerFeeds;

  /** Said before each entry, as it takes the feature {@code release-5-1}. */
  void keepFormerFeeds(boolean keeps) {
    keepsFormerFeeds = keeps;
  }

  void noteFormer(String source, String feed) {
    if (keepsFormerFeeds && !source.equals(feed)) {
      formerFeeds.putLast(source, feed);
      if (formerFeeds.size() > RETIREMENTS_KEPT) {
        formerFeeds.pollFirstEntry();
      }
    }
  }

  void noteRetired(List<String> names, long index) {
    names.forEach(name -> retirements.putLast(name, index));
    while (retirements.size() > RETIREMENTS_KEPT) {
      retirements.pollFirstEntry();
    }
  }

  /** The last entry that retired any of these; 0 if none did. */
  long lastRetirement(List<String> names) {
    return names.stream().mapToLong(name -> retirements.getOrDefault(name, 0L)).max().orElse(0);
  }

  /** A refusal, or null once the proof is taken. */
  Outcome.@Nullable Refused take(Proposal.Proof proof) {
    Outcome.Refused refusal = take(proof, CAP);
    if (refusal != null && !byName.containsKey(proof.feed())) {
      byName.put(REFUSED, new Feed(REFUSED, Set.of(), Moment.NONE));
    }
    return refusal;
  }

  /** As release 0.2.0 did. */
  Outcome.@Nullable Refused takeEarlier(Proposal.Proof proof) {
    return take(proof, OLD_CAP);
  }

  private Outcome.@Nullable Refused take(Proposal.Proof proof, int cap) {
    Feed old = byName.get(proof.feed());
    if (old == null) {
      if (!proof.moment().readings().isEmpty() && proof.newSources().isEmpty()) {
        return null; // It was on its way when the feed was retired.
      }
      old = new Feed(proof.feed(), Set.of(), Moment.NONE);
    }
    Set<String> sources = old.sources;
    if (!proof.newSources().isEmpty()) {
      var more = new TreeSet<>(sources);
      more.addAll(proof.newSources());
      sources = Collections.unmodifiableSet(more);
    }
    if (sources.size() > Sources.CAP || (!byName.containsKey(old.name) && byName.size() >= cap)) {
      return new Outcome.Refused(
          Outcome.Reason.TOO_MANY_SOURCES,
          "the cap is %d feeds, each of %d sources".formatted(cap, Sources.CAP));
    }
    proof.newSources().forEach(formerFeeds::remove);
    byName.put(old.name, new Feed(old.name, sources, old.proved.orLater(proof.moment())));
    return null;
  }

  /**
   * Takes a source of this name out of its feed, which ends with its last source. Retires the feed
   * of this name only if no source outside it has the name too.
   *
   * @param isSource whether a source has this name
   * @return the names that it found, with the sources of a feed of that name
   */
  List<String> retire(String name, boolean isSource) {
    var found = new ArrayList<String>();
    Feed named = byName.get(name);
    Feed whole =
        named != null && (!isSource || named.sources.contains(name)) ? byName.remove(name) : null;
    if (whole != null) {
      found.add(name);
      found.addAll(whole.sources);
      whole.sources.forEach(source -> noteFormer(source, name));
    }
    for (Feed feed : list()) {
      if (feed.sources.contains(name)) {
        found.add(name);
        noteFormer(name, feed.name);
        var rest = new TreeSet<>(feed.sources);
        rest.remove(name);
        byName.compute(
            feed.name,
            (_, _) ->
                rest.isEmpty()
                    ? null
                    : new Feed(feed.name, Collections.unmodifiableSet(rest), feed.proved));
      }
    }
    return found;
  }

  /** The name of the feed that a source belongs to; empty if there is none. */
  String feedOf(String source) {
    return byName.values().stream()
        .filter(feed -> feed.sources.contains(source))
        .map(Feed::name)
        .findFirst()
        .orElse("");
  }

  /** The name of the feed that a source was retired from; empty if there is none. */
  String formerFeedOf(String source) {
    return formerFeeds.getOrDefault(source, "");
  }

  /** Whether it is among {@link #coveredBy} that name. */
  boolean covers(String feed, String source) {
    Feed known = byName.get(feed);
    return (known != null && known.sources.contains(source))
        || feed.equals(formerFeeds.get(source));
  }

  /** The sources that a feed's name stands for: its own, and those that were retired from it. */
  Set<String> coveredBy(String feed) {
    var all = new TreeSet<>(cursor(feed).sources());
    formerFeeds.keySet().stream().filter(source -> covers(feed, source)).forEach(all::add);
    return all;
  }

  /** Declares the feed of a former log's source, whose lag is then unknown until it proves. */
  void seed(Cursors.Source source) {
    if (!source.feed().isEmpty() && !source.retired()) {
      take(new Proposal.Proof(source.feed(), List.of(source.name()), Moment.NONE));
    } else if (!source.feed().isEmpty()) {
      noteFormer(source.name(), source.feed());
    }
  }

  void seed(DeclaredFeed feed) {
    take(new Proposal.Proof(feed.name(), feed.sources(), Moment.NONE));
  }

  /** See {@link Feed#provedPosition}; 0 if it is not known. */
  long provedPosition(String name, UUID logId) {
    Feed feed = byName.get(name);
    return feed == null ? 0 : feed.provedPosition(logId).orElse(0);
  }

  boolean anySends(IdempotencyKey claim) {
    return byName.values().stream().anyMatch(feed -> feed.sends(claim));
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  DeclaredFeed cursor(String name) {
    Feed feed = byName.get(name);
    return new DeclaredFeed(
        name, feed == null ? List.of() : List.copyOf(feed.sources), feed == null);
  }

  List<DeclaredFeed> cursors() {
    return byName.keySet().stream().map(this::cursor).toList();
  }

  /** The lag of the one that lags most; zero if there is none. */
  long lagNanos(long clockId, long atNanos) {
    return byName.values().stream()
        .mapToLong(feed -> feed.lagNanos(clockId, atNanos))
        .max()
        .orElse(0);
  }

  List<Feed> list() {
    return List.copyOf(byName.values());
  }

  void write(FieldWriter out) {
    out.map(
        1, byName, (feed, to) -> to.strings(2, feed.sources).value(3, feed.proved, Moment::encode));
    out.map(2, retirements, (index, to) -> to.uint(2, index));
    out.map(3, formerFeeds, (feed, to) -> to.string(2, feed));
  }

  static Feeds read(FieldReader in) {
    var feeds = new Feeds();
    in.forEach(
        1,
        each -> {
          String name = each.string(1);
          var sources = Collections.unmodifiableSet(new TreeSet<>(each.strings(2)));
          feeds.byName.put(name, new Feed(name, sources, each.value(3, Moment::decode)));
        });
    feeds.retirements.putAll(in.map(2, each -> each.uint(2)));
    feeds.formerFeeds.putAll(in.map(3, each -> each.string(2)));
    return feeds;
  }

  /** As releases up to 0.3.0 stored it. */
  static Feeds decode(Decoder in) {
    var feeds = new Feeds();
    for (int left = in.count(); left > 0; left--) {
      String name = in.string();
      var sources = Collections.unmodifiableSet(new TreeSet<>(in.list(Decoder::string)));
      feeds.byName.put(name, new Feed(name, sources, Moment.decode(in)));
    }
    return feeds;
  }
}
