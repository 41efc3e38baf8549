package io.tidemark.rig.sim;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.member.Origin;
import io.tidemark.rig.sim.OriginHost.Incarnation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the publish module, which blocks. It takes a table from the model, and then goes
 * through the real origin's hold, replication and commit.
 */
final class Pipeline {
  private static final Duration HOLD = Duration.ofSeconds(30);

  /** A table, by the position at which it is built. */
  interface Rows extends LongFunction<Map<String, Map<String, String>>> {}

  private record Draft(long position, Map<String, Map<String, String>> rows) {}

  private record Job(OriginHost host, Incarnation life, CompletableFuture<?> done) {}

  private final Truth truth;
  private final Map<String, Draft> drafts = new HashMap<>();
  private @Nullable Job job;
  private int publishes;

  /** A fault: deltas lead to these rows, and yet state the digest of the right ones. */
  @Nullable Map<String, Map<String, String>> deltasLeadTo;

  /** Whether builds stop after the canaries. */
  boolean holding;

  /** Whether versions are stored as deltas wherever the origins allow it. */
  boolean chains;

  /** Whether versions come with no delta, as when it would be too large. */
  boolean withoutDeltas;

  /** The command's word, which a build waits for once a majority has it. */
  CompletableFuture<?> consent = CompletableFuture.completedFuture(true);

  /** Builds that a majority of the origins has staged as something else. */
  private final Set<String> misstaged = new HashSet<>();

  Pipeline(Truth truth) {
    this.truth = truth;
  }

  /** A copy of the origins may hold the commit of a build that none had applied yet. */
  Pipeline fork(Truth forked) {
    var fork = new Pipeline(forked);
    fork.drafts.putAll(drafts);
    fork.publishes = publishes;
    fork.chains = chains;
    return fork;
  }

  /** A publish whose origin has died may still turn out to be committed. */
  boolean isBusy() {
    return job != null && !job.done.isDone() && job.life.equals(job.host.life());
  }

  void publish(OriginHost host, boolean oneWave, Rows rows) {
    Incarnation life = Objects.requireNonNull(host.life());
    var terms = new Terms("build-" + ++publishes, 0, holding, oneWave);
    Versions versions = life.origin().versions();
    var done = versions.sync().thenCompose(_ -> run(life, versions.history().next(), terms, rows));
    job = new Job(host, life, done);
  }

  CompletableFuture<Published> rollBack(Incarnation life, long number, Terms terms) {
    return run(life, number, terms, position -> truth.rows(terms.rollbackOf(), position));
  }

  private CompletableFuture<Published> run(Incarnation life, long number, Terms terms, Rows rows) {
    Origin origin = life.origin();
    Versions versions = origin.versions();
    return versions
        .hold(terms.id(), Hold.Kind.PUBLISH, Hold.HEAD, Hold.NO_VERSION, HOLD)
        .thenCompose(_ -> origin.consensus().current())
        .thenCompose(_ -> restoredEnd(origin, terms))
        .thenComposeAsync(end -> build(origin, number, terms, rows, end), life.env().workers())
        .whenComplete((_, _) -> versions.release(terms.id()));
  }

  /** The state at the end of the chain that a rollback is to extend, if it is. */
  private CompletableFuture<Optional<Manifest.Table>> restoredEnd(Origin origin, Terms terms) {
    VersionChain chain =
        origin.versions().history().get(terms.rollbackOf()).map(Published::chain).orElse(null);
    if (!chains || chain == null || !origin.versions().canExtend(terms.rollbackOf())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Download none = origin.bulk().fetch(chain.last().manifest(), Chunks.Fetch.LOCAL, _ -> false);
    return none.manifest()
        .whenComplete((_, _) -> none.close())
        .thenApply(manifest -> Optional.ofNullable(manifest.table()));
  }

  /** At the origin's last tick, which is past the hold and states the chain. */
  private CompletableFuture<Published> build(
      Origin origin, long number, Terms terms, Rows source, Optional<Manifest.Table> restored) {
    Tick at = Objects.requireNonNull(origin.feed().tickAt(origin.feed().head()));
    var rows = source.apply(at.position());
    drafts.put(terms.id(), new Draft(at.position(), rows));
    Versions versions = origin.versions();
    Cursors cursors = origin.consensus().cursors(1);
    List<Long> bases =
        withoutDeltas ? List.of() : versions.history().bases(terms.rollbackOf() != 0);
    boolean byDelta =
        chains
            && terms.rollbackOf() == 0
            && !bases.isEmpty()
            && versions.canExtend(bases.getFirst())
            && origin.state().control().releases().queued().isEmpty();
    var builds = new ArrayList<Build>();
    if (restored.isPresent()) {
      builds.add(Build.empty(restored.get().restoredAs(number, terms.rollbackOf()), cursors));
    } else if (!byDelta) {
      builds.add(Build.of(truth, at, number, rows, 0, cursors));
    }
    for (long base : bases) {
      Build delta = Build.of(truth, at, number, rows, base, cursors);
      builds.add(
          deltasLeadTo == null
              ? delta
              : delta.withChunksOf(Build.of(truth, at, number, deltasLeadTo, base, cursors)));
    }
    var writers = new ArrayList<Chunks.Writer>();
    List<Transfer> all = builds.stream().map(Build::transfer).toList();
    Manifest.Table table = Objects.requireNonNull(builds.getFirst().manifest().table());
    var version =
        new NewVersion(
            number,
            all.getFirst(),
            all.subList(byDelta ? 0 : 1, all.size()),
            table.rows(),
            table.rowBytes(),
            terms,
            at.position(),
            null);
    return CompletableFuture.runAsync(
            () -> builds.forEach(build -> store(origin, build, writers)), Runnable::run)
        .thenCompose(_ -> versions.replicate(new Shipment("copy-" + terms.id()), version))
        .thenCompose(_ -> versions.preload(number, at.position()))
        .thenCompose(_ ->
            byDelta
                ? versions
                    .staged(number, version.link())
                    .thenApply(staged -> witness(version, staged.next()))
                : CompletableFuture.completedFuture(version))
        .thenCombine(consent, (ready, _) -> ready)
        .thenCompose(ready -> versions.commit(ready, null, null))
        .whenComplete((_, _) -> writers.forEach(Chunks.Writer::close));
  }

  private NewVersion witness(NewVersion version, StateDigest staged) {
    Draft draft = Objects.requireNonNull(drafts.get(version.terms().id()));
    if (!Build.digest(truth.rolled(draft.rows, draft.position, staged.position()))
        .equals(staged.digest())) {
      misstaged.add(version.terms().id());
    }
    return version.witnessed(staged);
  }

  static void store(Origin origin, Build build, List<Chunks.Writer> open) {
    try {
      Chunks.Writer writer = origin.bulk().write();
      open.add(writer);
      for (int i = 0; i < build.chunks().size(); i++) {
        writer.add(build.manifest().chunks().get(i), build.chunks().get(i));
      }
      writer.finish(build.manifest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An origin shows this version for the first time. */
  void sawCommit(Published version) {
    Draft draft = drafts.remove(version.terms().id());
    if (draft == null) {
      throw new AssertionError("PUBLISHED_ONCE: nothing was built for " + version);
    } else if (misstaged.contains(version.terms().id())) {
      throw new AssertionError("WITNESSED: the origins staged other rows for " + version);
    }
    if (version.terms().rollbackOf() != 0) {
      truth.addRollback(version.number(), version.terms().rollbackOf());
    } else {
      truth.addVersion(version.number(), draft.position, draft.rows);
    }
  }
}
