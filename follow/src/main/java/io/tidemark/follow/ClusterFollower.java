package io.tidemark.follow;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Failures;
import io.tidemark.core.source.Cursors;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Keeps this cluster level with the followed one, through the failures of either. */
public final class ClusterFollower {
  /** Each round costs the followed origins about four Raft entries. */
  private static final Duration ROUND = Duration.ofMillis(20);

  private static final Duration AFTER_FAILURE = Duration.ofMillis(100);

  /** A table that failed is copied again after a pause, which doubles between these. */
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);

  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  /**
   * How to follow.
   *
   * @param reload whether a new version there is published here, rather than ending the command
   * @param dropDirectWrites whether that may drop writes that were made directly here
   * @param allowDoubles see {@link Copy#allowsDoubles}
   */
  public record Options(boolean reload, boolean dropDirectWrites, boolean allowDoubles) {}

  private final Upstream upstream;
  private final Origins origins;

  /** Outlasts each copier, as its lines stay open for as long as the origins do. */
  private final WriteSender writeSender;

  private final Options options;
  private final Consumer<String> progress;
  private final Tables tables;
  private final LevelWord word;
  private final FeatureWord features;
  private final UUID log;
  private volatile @Nullable Place reached;
  private @Nullable Copier copier;

  /** The first head that this run saw there with the version that is taken here. */
  private @Nullable Long goal;

  private @Nullable FutureTask<?> reloading;
  private boolean reloadingByOffsets;
  private Duration pause = FIRST_PAUSE;
  private long pausedUntilNanos = System.nanoTime();

  public ClusterFollower(
      Upstream upstream, Origins origins, Options options, Consumer<String> progress)
      throws InterruptedException {
    this.upstream = upstream;
    this.origins = origins;
    writeSender = new WriteSender(origins, WriteSender.DEFAULT_LOADING);
    this.options = options;
    this.progress = progress;
    tables = new Tables(upstream, origins, progress);
    word = new LevelWord(upstream, origins);
    features = new FeatureWord(upstream, origins, progress);
    log = begin();
  }

  private UUID begin() throws InterruptedException {
    Boolean resumes = null;
    for (boolean failing = false; ; failing = true) {
      try {
        if (resumes == null) {
          resumes =
              tables.isSeeded()
                  && ownSource().filter(own -> own.path("retired").asBoolean(false)).isPresent();
        }
        // A cluster that takes one more table is in use, and cannot be started afresh.
        if (origins.table().isDefault() && !tables.isSeeded()) {
          features.requireNoneAhead();
        }
        return tables.begin(resumes);
      } catch (IOException | UnavailableException | RefusedException e) {
        if (e instanceof RefusedException refusal && !Tables.passes(refusal)) {
          throw refusal;
        }
        if (!failing) {
          progress.accept("retrying, after " + Failures.describe(e));
        }
        Thread.sleep(FIRST_PAUSE);
      }
    }
  }

  /**
   * For the prover: the followed head, which counts only in the history that was copied and the
   * version that is served here.
   */
  public Map<String, Long> ends() throws IOException, InterruptedException {
    new FeedWait(upstream, new Upstream(origins)).await();
    Place place = Objects.requireNonNullElseGet(reached, this::savedPlace);
    Taken taken = Taken.read(origins);
    Upstream.Look look = look(taken);
    if (look.version() != taken.version()) {
      throw new IllegalStateException("version " + look.version() + " is not yet published here");
    }
    requireServed(taken);
    place.require(upstream, look);
    return Map.of(Copy.SOURCE, look.head());
  }

  private Upstream.Look look(Taken taken) {
    Upstream.Look look = upstream.look();
    Upstream.requireLog(log, look.log());
    upstream.requireKept(taken, look);
    return look;
  }

  private static void requireServed(Taken taken) {
    String why = taken.whyNotServed();
    if (why != null) {
      throw new Failure(why);
    }
  }

  /** Copies for ever, or until it has once been level. Returns the followed position reached. */
  public long run(boolean untilEnd) throws InterruptedException, ExecutionException {
    boolean failing = false;
    boolean overtaken = false;
    goal = null;
    while (true) {
      try {
        Taken taken = endReloadIfDone();
        boolean level = (untilEnd && overtaken && hasTwinReachedGoal()) || round(taken);
        long position = Objects.requireNonNull(reached).position();
        if (failing) {
          progress.accept("following again, at position " + position);
        }
        failing = false;
        if (untilEnd && level) {
          requireServed(taken);
          return position;
        }
      } catch (IOException | UnavailableException | RefusedException e) {
        copier = null;
        upstream.moveOn();
        if (Upstream.isOfAnotherLog(e)) {
          upstream.requireAnyOfItsLog();
        }
        if (e instanceof RefusedException passing && Tables.passes(passing)) {
          postponeReload(passing);
        } else if (e instanceof RefusedException refusal) {
          if (!refusal.code().equals("wrong_offset")) {
            throw refusal;
          }
          overtaken = true;
        } else if (!failing) { // That refusal only says that a retry or a twin was first.
          progress.accept("retrying, after " + Failures.describe(e));
          failing = true;
        }
      }
      Thread.sleep(failing ? AFTER_FAILURE : ROUND);
    }
  }

  /** A running follower can be first in every round, and then its copies must do. */
  private boolean hasTwinReachedGoal() {
    Place saved = savedPlace();
    if (goal == null || saved.position() < goal || reloading != null) {
      return false;
    }
    reached = saved;
    return true;
  }

  /** Returns what this cluster has taken since. */
  private Taken endReloadIfDone() throws InterruptedException, ExecutionException {
    FutureTask<?> done = reloading;
    if (done != null && done.isDone()) {
      reloading = null;
      try {
        done.get();
        pause = FIRST_PAUSE;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof IOException
            || e.getCause() instanceof UnavailableException)) {
          throw e;
        }
        postponeReload(e);
      }
    }
    return Taken.read(origins);
  }

  private void postponeReload(Exception failure) {
    progress.accept("retrying the table, after " + Failures.describe(failure));
    pausedUntilNanos = System.nanoTime() + pause.toNanos();
    pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
  }

  /** Returns whether this cluster has the followed one's version, and all that the round saw. */
  private boolean round(Taken taken) throws IOException {
    if (copier == null) {
      copier = new Copier(upstream, origins, writeSender, savedPlace(), options);
    }
    word.begin();
    copier.runs().ask(log, taken.version() == 0);
    copier.bookmarks().ask(log);
    copier.writers().ask();
    Upstream.Look look = look(taken);
    features.give(look);
    boolean newer = look.version() > taken.version();
    if (goal == null && !newer) {
      goal = look.head();
    }
    if (newer && !options.reload() && taken.version() != 0) {
      throw new Failure(
          "the followed cluster has changed its version, from %d to %d. With --reload its new table is published here"
              .formatted(taken.version(), look.version()));
    }
    if (newer && reloading == null && System.nanoTime() - pausedUntilNanos >= 0) {
      beginReload(copier, taken);
    } else {
      copier.copy(look, look.head(), reloading != null && reloadingByOffsets);
      word.give(look, copier.place().position());
    }
    reached = copier.place();
    return look.version() == taken.version() && reloading == null;
  }

  /**
   * Stops the copy at the very position of the new table, to learn which position that is here. It
   * then goes on beside the publish, so no subscriber can become ready on a table that has a
   * backlog.
   */
  private void beginReload(Copier copying, Taken taken) throws IOException {
    // Its publish would be refused, but only after the rollback that may come first.
    JsonNode shutOut = Replies.tree(origins.call(Call.get("/v1/seed"))).path("takes_no_copies");
    if (shutOut.isString()) {
      throw new Failure(shutOut.asString());
    }
    FollowedState state = FollowedState.take(upstream);
    try {
      copying.bookmarks().list(state.position(), state.bookmarks());
      copying.copy(upstream.look(), state.position(), false);
      long at = FollowedState.takeCut(origins, state.cut()).path("position").asLong();
      Tables.DirectWrites direct =
          options.dropDirectWrites() ? Tables.DirectWrites.NONE : tables.directWrites(taken);
      Map<String, Long> stamped = stampByOffsets(state);
      reloadingByOffsets = stamped != null;
      reloading =
          new FutureTask<>(() -> {
            try {
              tables.publish(state, at, stamped, direct);
              return null;
            } finally {
              release(state);
            }
          });
      Thread.ofPlatform().name("reload").daemon().start(reloading);
    } catch (IOException | RuntimeException e) {
      release(state);
      throw e;
    }
  }

  private void release(FollowedState state) {
    state.releaseAt(origins);
    state.releaseAt(upstream.origins());
  }

  /**
   * Null if a position will do. Offsets misplace a replayed record and one from before a rewind, so
   * they serve only where a connector here is ahead, and only while there is neither.
   */
  private @Nullable Map<String, Long> stampByOffsets(FollowedState state) {
    Map<String, Long> here = offsets();
    if (!Objects.equals(here.remove(Copy.SOURCE), state.position())) {
      throw new UnavailableException("another follower went on during a reload", null);
    }
    var reflected = new HashMap<String, Long>();
    here.keySet().forEach(source -> reflected.put(source, PublishRequest.NOTHING));
    for (Cursors.Source source : state.sources()) {
      reflected.computeIfPresent(
          source.name(),
          (name, _) -> Math.min(source.offset(), here.getOrDefault(name, PublishRequest.NOTHING)));
    }
    Set<String> behind = behindARewind();
    if (here.keySet().stream()
        .allMatch(
            name -> behind.contains(name) || Objects.equals(here.get(name), reflected.get(name)))) {
      return null;
    }
    if (state.sources().stream().anyMatch(source -> source.lastChange() > source.offset())) {
      throw new Failure(
          "a source has gone back in the followed cluster while a connector here is ahead of it, so the new table could hold records twice: finish the move without the follower");
    }
    return reflected;
  }

  /** The sources that only copies have moved, and that have yet to go back as they did there. */
  private Set<String> behindARewind() {
    var there = new HashMap<String, Long>();
    upstream.look().sources().forEach(each -> there.put(each.name(), each.past().generation()));
    return new Upstream(origins)
        .look().sources().stream()
            .filter(own -> own.mark().equals(Copy.copied(own.mark())))
            .filter(own -> own.past().generation() < there.getOrDefault(own.name(), 0L))
            .map(Upstream.Source::name)
            .collect(Collectors.toSet());
  }

  private Optional<JsonNode> ownSource() {
    return sources()
        .valueStream()
        .filter(source -> source.path("name").asString().equals(Copy.SOURCE))
        .findAny();
  }

  private Place savedPlace() {
    return ownSource()
        .map(own -> Place.saved(own.path("offset").asLong(), own.path("mark").stringValue("")))
        .orElseThrow(() ->
            new Failure("this cluster's seed was cut short: start its origins on empty folders"));
  }

  private JsonNode sources() {
    return Replies.tree(origins.call(Call.get("/v1/sources"))).path("sources");
  }

  private Map<String, Long> offsets() {
    var offsets = new HashMap<String, Long>();
    for (JsonNode source : sources()) {
      offsets.put(source.path("name").asString(), source.path("offset").asLong());
    }
    return offsets;
  }
}
