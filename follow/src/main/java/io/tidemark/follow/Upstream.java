package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.TakeoverStatus;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The cluster that is followed. Calls block, and any thread may make them. */
public final class Upstream {
  /** A frozen origin must be left well within the 5 s that a subscriber may be stale. */
  private static final Duration PATIENCE = Duration.ofMillis(700);

  private static final Duration LOG_PATIENCE = Duration.ofSeconds(2);

  /** Those before 0.4 say too little of their log. The first of them does not name itself. */
  private static final Pattern TOO_OLD = Pattern.compile("|0\\.[123]\\..*");

  /**
   * One of its sources, as of that source's latest write.
   *
   * @param startedBy see {@link SourcePast}, as for the floor
   * @param past see {@link Copy.Reach#past}
   */
  record Source(
      String name,
      String identity,
      long offset,
      long position,
      long silentMs,
      boolean retired,
      String retiredFrom,
      String mark,
      long unresolved,
      long startedBy,
      long floor,
      SourcePast past) {}

  /**
   * One origin's view, which holds all that was saved before it was asked for.
   *
   * @param unixMillis no write past the head is dated before this; 0 if that is not known
   */
  record Look(
      URI origin, UUID log, long version, long head, List<Source> sources, long unixMillis) {
    /** See {@link Copy#ALL_WRITERS}. */
    boolean knowsAllWriters() {
      return sources.stream()
          .allMatch(
              each -> !each.name().equals(Copy.SOURCE) || each.mark().endsWith(Copy.ALL_WRITERS));
    }

    /** Whether the live table holds the records that a build may have started a source past. */
    boolean servesStartOf(Source source) {
      return source.startedBy() <= version;
    }

    /** Whether that cluster itself follows a third. */
    boolean follows() {
      return sources.stream().anyMatch(each -> each.name().equals(Copy.SOURCE) && !each.retired());
    }
  }

  private final Origins origins;
  private final AtomicInteger preferred = new AtomicInteger();

  public Upstream(Origins origins) {
    this.origins = origins;
  }

  Origins origins() {
    return origins;
  }

  /** Asks each origin at most once, starting with the last that answered. */
  Look look() {
    List<URI> urls = origins.known();
    int first = preferred.get();
    var foreign = new HashSet<URI>();
    for (int tried = 1; ; tried++) {
      int index = (first + tried - 1) % urls.size();
      try {
        Look look = lookAt(urls.get(index));
        preferred.set(index);
        return look;
      } catch (UnavailableException e) {
        if (isOfAnotherLog(e)) {
          foreign.add(urls.get(index));
        }
        if (tried == urls.size() && foreign.containsAll(origins.urls())) {
          throw new Failure(
              "the followed cluster has changed its log, as every address now names another (%s). Only an empty cluster can follow the new one"
                  .formatted(Failures.describe(e)),
              e);
        } else if (tried == urls.size()) {
          throw e;
        }
      }
    }
  }

  /** Its log id, if it follows another cluster. */
  public Optional<UUID> logIfStandby() {
    boolean follows =
        Replies.tree(origins.call(Call.get("/v1/sources")))
            .path("sources")
            .valueStream()
            .anyMatch(each ->
                each.path("name").asString().equals(Copy.SOURCE)
                    && !each.path("retired").asBoolean(false));
    return follows ? Optional.of(look().log()) : Optional.empty();
  }

  static boolean isOfAnotherLog(Exception failure) {
    return failure.getCause() instanceof RefusedException refusal
        && refusal.code().equals("wrong_log");
  }

  /** Fails if every address names another log than the one that calls keep to. */
  void requireAnyOfItsLog() {
    try {
      look();
    } catch (UnavailableException e) {
      // One that is silent may still have it.
    }
  }

  /** Starts the next look at another origin, as one that answers looks may still give no log. */
  void moveOn() {
    preferred.incrementAndGet();
  }

  private Look lookAt(URI origin) {
    // The list of sources goes through the log, so the status after it is not behind.
    long moves = origins.moves();
    JsonNode listed = get(origin, "/v1/sources");
    JsonNode status = status(origin);
    if (origins.moves() != moves) {
      return lookAt(origin);
    }
    var sources = new ArrayList<Source>();
    for (JsonNode source : listed.path("sources")) {
      sources.add(
          new Source(
              source.path("name").asString(),
              source.path("identity").asString(""),
              source.path("offset").asLong(),
              source.path("position").asLong(),
              source.path("silent_ms").asLong(),
              source.path("retired").asBoolean(false),
              source.path("retired_from").stringValue(""),
              source.path("mark").stringValue(""),
              source.path("unresolved").asLong(0),
              startedBy(source.path("started_by")),
              source.path("started_at").asLong(-1),
              past(source)));
    }
    long head = status.path("head").asLong();
    return new Look(
        origin,
        logOf(status),
        status.path("version").asLong(0),
        head,
        sources,
        listed.path("time_ms").asLong(0));
  }

  private static SourcePast past(JsonNode source) {
    return new SourcePast(
        source.path("generation").asLong(),
        source.path("reused").valueStream().map(Upstream::span).toList(),
        source.path("started_at").asLong(),
        Holders.ALL,
        -1,
        source.hasNonNull("replayed") ? span(source.path("replayed")) : null,
        Replies.elections(source));
  }

  private static Span span(JsonNode span) {
    return new Span(span.path("from").asLong(), span.path("through").asLong());
  }

  private static long startedBy(JsonNode version) {
    return version.asLong() < 0 ? SourcePast.LACKING : version.asLong();
  }

  /** Of its sources and those of its feeds, the ones of which there is anything to say. */
  List<TakeoverStatus> standings(Look look) {
    var all = new TreeMap<String, TakeoverStatus>();
    var feeds = new HashMap<String, String>();
    // First, or a takeover there could move a feed from one answer to the other unseen.
    List<TakeoverStatus> third = look.follows() ? followedStandings(look) : List.of();
    for (JsonNode feed : get(look.origin(), "/v1/feeds").path("feeds")) {
      if (feed.path("sources").isEmpty() && !feed.path("name").asString().equals(Copy.SOURCE)) {
        TakeoverStatus bare = TakeoverStatus.ofBareFeed(feed.path("name").asString());
        all.put(bare.source(), bare);
      }
      feed.path("sources")
          .forEach(name -> feeds.put(name.asString(), feed.path("name").asString()));
    }
    feeds.forEach((name, feed) -> all.put(name, new TakeoverStatus(name, feed, 0, 0, -1)));
    for (Source each : look.sources()) {
      long startedBy = each.startedBy();
      if (each.unresolved() > 0 || startedBy > 0) {
        String feed = feeds.getOrDefault(each.name(), "");
        all.put(
            each.name(),
            new TakeoverStatus(each.name(), feed, each.unresolved(), startedBy, each.floor()));
      }
    }
    for (TakeoverStatus there : third) {
      all.merge(there.source(), there, Upstream::joined);
    }
    all.remove(Copy.SOURCE); // It may itself follow a cluster.
    return List.copyOf(all.values());
  }

  /** Those that it has saved of the cluster that it follows. */
  List<TakeoverStatus> followedStandings(Look look) {
    return get(look.origin(), "/v1/following")
        .path("standings")
        .valueStream()
        .map(each -> Replies.as(TakeoverStatus.class, each))
        .toList();
  }

  /** A cluster's own standing of a source, with that which it would take over from a third. */
  private static TakeoverStatus joined(TakeoverStatus own, TakeoverStatus third) {
    TakeoverStatus start = third.startsInBuild() ? third : own;
    return new TakeoverStatus(
        own.source(),
        own.feed().isEmpty() ? third.feed() : own.feed(),
        own.unresolved() + third.unresolved(),
        start.startedBy(),
        start.floor());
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

  private JsonNode status(URI origin) {
    JsonNode status = get(origin, "/v1/status");
    if (TOO_OLD.matcher(status.path("release").asString("")).matches()) {
      throw new Failure(
          origin
              + " runs a release before 0.4, which cannot be followed: upgrade that cluster in place, as docs/upgrading.md says");
    }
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

  /** The changes in a range of the log that the look saw. */
  Reply log(Look look, long after, long through) {
    Call call =
        Call.get("/v1/log")
            .query("after", after)
            .query("through", through)
            .query("positions", true)
            .query("writes", true)
            .query("copy", true);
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

  /** What the look's origin says of its chain at a position. */
  JsonNode chain(Look look, long position) {
    JsonNode answer = get(look.origin(), "/v1/chain?at=" + position);
    requireLog(look.log(), logOf(answer));
    return answer;
  }

  /**
   * What tells a version there from a lost one with its number, the surest first: its commit's
   * point, which one of release 0.3.0 lacks, and its time. Empty if there is no such version.
   */
  List<String> identities(Look look, long version) {
    JsonNode listed = version(look, version);
    if (listed.isMissingNode()) {
      return List.of();
    }
    String millis =
        Long.toString(Instant.parse(listed.path("published").asString()).toEpochMilli());
    return listed.hasNonNull("commit")
        ? List.of(listed.path("commit").asString(), millis)
        : List.of(millis);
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
    List<String> there = identities(look, taken.version());
    if (there.isEmpty() || (taken.identity() != null && !there.contains(taken.identity()))) {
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

  /** Its continuous feeds. */
  List<JsonNode> feeds() {
    return get("/v1/feeds").path("feeds").valueStream().toList();
  }

  /** The cursors at its head. */
  LogCursors cursors() {
    return Replies.as(LogCursors.class, get("/v1/cursors"));
  }

  JsonNode get(String path) {
    return Replies.tree(origins.call(Call.get(path).patience(PATIENCE)));
  }
}
