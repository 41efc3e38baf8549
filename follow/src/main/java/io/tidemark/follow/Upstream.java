package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Holders;
import io.tidemark.core.SourcePast;
import io.tidemark.core.Span;
import io.tidemark.core.Standing;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The cluster that is followed. Calls block, and any thread may make them. */
public final class Upstream {
  /** A frozen origin must be left well within the 5 s that a subscriber may be stale. */
  private static final Duration PATIENCE = Duration.ofMillis(700);

  private static final Duration LOG_PATIENCE = Duration.ofSeconds(2);

  /** Heads closer together than this are not worth remembering. */
  private static final long HEAD_SPACING = 1_000;

  /** The connector of release 0.1 touches an idle partition every 2 s, under its topic's id. */
  private static final Duration TOUCHED_WITHIN = Duration.ofSeconds(2);

  private static final Pattern TOPIC_ID = Pattern.compile("[A-Za-z0-9_-]{22}");

  /**
   * One of its sources, as of that source's latest write.
   *
   * @param startedBy see {@link SourcePast}, as for the floor; null before release 0.3.0
   * @param past see {@link Copy.Reach#past}
   */
  record Source(
      String name,
      String identity,
      long offset,
      long position,
      long silentMs,
      boolean retired,
      String mark,
      long unresolved,
      @Nullable Long startedBy,
      long floor,
      SourcePast past) {}

  /** One origin's view, which holds all that was saved before it was asked for. */
  record Look(URI origin, UUID log, long version, long head, List<Source> sources) {
    /** Whether that cluster itself follows a third. */
    boolean follows() {
      return sources.stream().anyMatch(each -> each.name().equals(Copy.SOURCE) && !each.retired());
    }
  }

  private final Origins origins;
  private final NavigableSet<Long> heads = new ConcurrentSkipListSet<>();
  private volatile int preferred;

  public Upstream(Origins origins) {
    this.origins = origins;
  }

  Origins origins() {
    return origins;
  }

  /** Asks each origin at most once, starting with the last that answered. */
  Look look() {
    List<URI> urls = origins.urls();
    int first = preferred;
    for (int tried = 1; ; tried++) {
      int index = (first + tried - 1) % urls.size();
      try {
        Look look = lookAt(urls.get(index));
        preferred = index;
        return look;
      } catch (UnavailableException e) {
        if (tried == urls.size()) {
          throw e;
        }
      }
    }
  }

  private Look lookAt(URI origin) {
    // The list of sources goes through the log, so the status after it is not behind.
    var sources = new ArrayList<Source>();
    for (JsonNode source : get(origin, "/v1/sources").path("sources")) {
      sources.add(
          new Source(
              source.path("name").asString(),
              source.path("identity").asString(""),
              source.path("offset").asLong(),
              source.path("position").asLong(),
              source.path("silent_ms").asLong(),
              source.path("retired").asBoolean(false),
              source.path("mark").stringValue(""),
              source.path("unresolved").asLong(0),
              startedBy(source.path("started_by")),
              source.path("started_at").asLong(-1),
              past(source)));
    }
    JsonNode status = status(origin);
    long head = status.path("head").asLong();
    Long before = heads.floor(head);
    if (before == null || head - before >= HEAD_SPACING) {
      heads.add(head);
    }
    return new Look(origin, logOf(status), status.path("version").asLong(0), head, sources);
  }

  /** Before release 0.3.0 only the number of rewinds is said, so any offset may be reused. */
  private static SourcePast past(JsonNode source) {
    long generation = source.path("generation").asLong(0);
    List<Span> reused =
        source.has("reused") || generation == 0
            ? source.path("reused").valueStream().map(Upstream::span).toList()
            : List.of(new Span(0, Math.max(0, source.path("offset").asLong())));
    Span replayed = source.hasNonNull("replayed") ? span(source.path("replayed")) : null;
    return new SourcePast(
        generation, reused, source.path("started_at").asLong(-1), Holders.ALL, -1, replayed);
  }

  private static Span span(JsonNode span) {
    return new Span(span.path("from").asLong(), span.path("through").asLong());
  }

  private static @Nullable Long startedBy(JsonNode version) {
    if (!version.isNumber()) {
      return null;
    }
    return version.asLong() < 0 ? SourcePast.LACKING : version.asLong();
  }

  /** Of its sources and those of its feeds, the ones of which there is anything to say. */
  List<Standing> standings(Look look) {
    var all = new TreeMap<String, Standing>();
    var feeds = new HashMap<String, String>();
    // First, or a takeover there could move a feed from one answer to the other unseen.
    JsonNode third = look.follows() ? getIfKnown(look, "/v1/following") : null;
    JsonNode answer = getIfKnown(look, "/v1/feeds");
    for (JsonNode feed : answer == null ? List.<JsonNode>of() : answer.path("feeds")) {
      feed.path("sources")
          .forEach(name -> feeds.put(name.asString(), feed.path("name").asString()));
    }
    feeds.forEach((name, feed) -> all.put(name, new Standing(name, feed, 0, 0, -1)));
    for (Source each : look.sources()) {
      long startedBy = Objects.requireNonNullElse(each.startedBy(), 0L);
      if (each.unresolved() > 0 || startedBy > 0) {
        String feed = feeds.getOrDefault(each.name(), "");
        all.put(
            each.name(),
            new Standing(each.name(), feed, each.unresolved(), startedBy, each.floor()));
      }
    }
    for (JsonNode each : third == null ? List.<JsonNode>of() : third.path("standings")) {
      Standing there = Replies.as(Standing.class, each);
      all.merge(there.source(), there, Upstream::joined);
    }
    all.remove(Copy.SOURCE); // It may itself follow a cluster.
    return List.copyOf(all.values());
  }

  /** A cluster's own standing of a source, with that which it would take over from a third. */
  private static Standing joined(Standing own, Standing third) {
    Standing start = third.startsInBuild() ? third : own;
    return new Standing(
        own.source(),
        own.feed().isEmpty() ? third.feed() : own.feed(),
        own.unresolved() + third.unresolved(),
        start.startedBy(),
        start.floor());
  }

  /** Whether the live table holds the records that a build may have started a source past. */
  Predicate<Source> servesStarts(Look look) {
    boolean newest = !notesStarts(look) && servesNewestBuild(look);
    return source -> source.startedBy() == null ? newest : source.startedBy() <= look.version();
  }

  /** See {@link Copy#startsBy}. It is asked after the look, and so covers that one's sources. */
  long startsBy(Look look) {
    if (notesStarts(look)) {
      return 0;
    }
    JsonNode newest = newest(look);
    return newest.path("version").asLong(0) + (newest.hasNonNull("rollback_of") ? 1 : 0);
  }

  /** Whether a build that is not live yet may have started a source, which nothing there says. */
  boolean mayBeStarting(Look look) {
    return !notesStarts(look) && isOnItsWay(newest(look));
  }

  private static boolean isOnItsWay(JsonNode version) {
    return List.of("queued", "rolling").contains(version.path("state").asString(""));
  }

  /**
   * A version that is not live yet, and says that the live table is the wrong one: a rollback from
   * it, or a table of a third cluster that this one follows. Null if there is none.
   */
  public @Nullable Long dueVersion() {
    List<JsonNode> versions = versions(Taken.RECENT);
    if (!versions.isEmpty() && isOnItsWay(versions.getFirst())) {
      versions = versions(null);
    }
    long live = 0;
    for (JsonNode each : versions) {
      long number = each.path("version").asLong();
      if (each.path("state").asString("").equals("live")) {
        live = number;
      } else if (isOnItsWay(each)
          && (Taken.isFollowed(each)
              || (each.hasNonNull("rollback_of") && each.path("rollback_of").asLong() != live))) {
        return number;
      }
    }
    return null;
  }

  private List<JsonNode> versions(@Nullable Integer last) {
    Call call = Call.get("/v1/versions").query("last", last).patience(PATIENCE);
    return Replies.tree(origins.call(call)).path("versions").valueStream().toList();
  }

  private static boolean notesStarts(Look look) {
    return look.sources().stream().allMatch(source -> source.startedBy() != null);
  }

  private JsonNode newest(Look look) {
    JsonNode versions = get(look.origin(), "/v1/versions?last=1").path("versions");
    return versions.path(versions.size() - 1);
  }

  private JsonNode status(URI origin) {
    JsonNode status = get(origin, "/v1/status");
    if (!status.path("ready").asBoolean(false)) {
      throw new UnavailableException(origin + " is not ready", null);
    }
    return status;
  }

  private static UUID logOf(JsonNode status) {
    return UUID.fromString(status.path("log_id").asString());
  }

  private JsonNode get(URI origin, String path) {
    return Replies.tree(
        origins.callAt(origin, Call.get(path).patience(PATIENCE).retryFor(Duration.ZERO)));
  }

  /** Its log has the changes after this position. */
  long logAfter() {
    return status(look().origin()).path("log_after").asLong();
  }

  /** Whether this position was seen as the head, which is always the end of a write. */
  boolean wasHead(long position) {
    return heads.contains(position);
  }

  void forgetHeadsThrough(long position) {
    heads.headSet(position).clear();
  }

  /** The changes in a range of the log that the look saw. */
  Reply log(Look look, long after, long through) {
    Call call =
        Call.get("/v1/log")
            .query("after", after)
            .query("through", through)
            .query("positions", true)
            .query("writes", true);
    Reply reply =
        origins.openAt(look.origin(), call.patience(LOG_PATIENCE).retryFor(Duration.ZERO));
    try {
      requireLog(look.log(), logOf(status(look.origin())));
      return reply;
    } catch (RuntimeException e) {
      reply.close();
      throw e;
    }
  }

  /** What the look's origin says of its chain at a position; null before release 0.3.0. */
  @Nullable JsonNode chain(Look look, long position) {
    JsonNode answer = getIfKnown(look, "/v1/chain?at=" + position);
    if (answer != null) {
      requireLog(look.log(), logOf(answer));
    }
    return answer;
  }

  private @Nullable JsonNode getIfKnown(Look look, String path) {
    try {
      return get(look.origin(), path);
    } catch (RefusedException e) {
      if (e.status() != 404) {
        throw e;
      }
      return null;
    }
  }

  /** When a version was published there; null if there is no such version. */
  @Nullable Long publishedMillis(Look look, long version) {
    JsonNode published = version(look, version).path("published");
    return published.isString() ? Instant.parse(published.asString()).toEpochMilli() : null;
  }

  /** The version whose table this one restores; 0 if it is no rollback. */
  long rollbackOf(Look look, long version) {
    return version(look, version).path("rollback_of").asLong(0);
  }

  /** The oldest table that a version after this one restores; this one if none is older. */
  long oldestRestoredSince(long version) {
    long oldest = version;
    long next = version + 1;
    for (JsonNode each : get(look().origin(), "/v1/versions").path("versions")) {
      long number = each.path("version").asLong();
      if (number > next) {
        return 0; // One that is no longer listed may have restored any.
      } else if (number == next) {
        oldest = Math.min(oldest, each.path("rollback_of").asLong(version));
        next++;
      }
    }
    return oldest;
  }

  /** Whether its live version is its newest, and no rollback. */
  private boolean servesNewestBuild(Look look) {
    JsonNode newest = newest(look);
    return newest.path("version").asLong(0) == look.version() && !newest.hasNonNull("rollback_of");
  }

  private JsonNode version(Look look, long version) {
    for (String query : List.of("?last=" + Taken.RECENT, "")) {
      for (JsonNode each : get(look.origin(), "/v1/versions" + query).path("versions")) {
        if (each.path("version").asLong() == version) {
          return each;
        }
      }
    }
    return MissingNode.getInstance();
  }

  /**
   * Fails if the followed cluster has lost a version that was taken from it.
   *
   * @param look one that began after it was taken
   */
  void requireKept(Taken taken, Look look) {
    if (taken.version() == 0 || look.version() > taken.version()) {
      return;
    }
    Long published = publishedMillis(look, taken.version());
    if (published == null
        || (taken.publishedMillis() != null && !published.equals(taken.publishedMillis()))) {
      throw new Failure(
          "the followed cluster has lost its version %d, which was taken here. Only an empty cluster can follow it now"
              .formatted(taken.version()));
    }
  }

  static void requireLog(UUID followed, UUID present) {
    if (!followed.equals(present)) {
      throw new Failure(
          "the followed cluster has changed its log, from %s to %s. Only an empty cluster can follow the new one"
              .formatted(followed, present));
    }
  }

  /** Its continuous feeds. Release 0.1 has none, so its connectors' partitions stand for them. */
  List<JsonNode> feeds() {
    JsonNode answer = getIfKnown("/v1/feeds");
    return answer != null
        ? answer.path("feeds").valueStream().toList()
        : look().sources().stream()
            .filter(source -> !source.retired() && TOPIC_ID.matcher(source.identity()).matches())
            .map(Upstream::asFeed)
            .toList();
  }

  /** This shows a connector that is dead or cut off, and not one that is only behind. */
  private static JsonNode asFeed(Source source) {
    long lagMs = Math.max(0, source.silentMs() - TOUCHED_WITHIN.toMillis());
    return Json.mapper()
        .valueToTree(Json.object("sources", List.of(source.name()), "lag_ms", lagMs));
  }

  /** Null if its release lacks the path. */
  @Nullable JsonNode getIfKnown(String path) {
    try {
      return Replies.tree(origins.call(Call.get(path).patience(PATIENCE)));
    } catch (RefusedException e) {
      if (e.status() != 404) {
        throw e;
      }
      return null;
    }
  }
}
