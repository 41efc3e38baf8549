package io.tidemark.origin.control;

import io.tidemark.api.publish.Reverted;
import io.tidemark.origin.control.Published.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The last thousand versions, and any since a revert whose changes the log has, oldest first. */
public record VersionHistory(List<Published> all) {
  static final VersionHistory EMPTY = new VersionHistory(List.of());
  private static final int KEPT = 1_000;

  /** The number that the next version takes. */
  public long next() {
    return all.isEmpty() ? 1 : all.getLast().number() + 1;
  }

  public Optional<Published> get(long number) {
    return newest(version -> version.number() == number);
  }

  /** The version itself, or if it is a rollback, the build whose table it restores. */
  public long buildBehind(long version) {
    long restored = get(version).map(known -> known.terms().rollbackOf()).orElse(0L);
    return restored == 0 ? version : buildBehind(restored);
  }

  public VersionHistory through(long version) {
    return new VersionHistory(all.stream().filter(old -> old.number() <= version).toList());
  }

  /** The builds that led to a version's table, newest first. Those rolled back are left out. */
  public List<Published> ancestry(long version) {
    var builds = new ArrayList<Published>();
    for (var at = get(buildBehind(version)); at.isPresent(); ) {
      builds.add(at.get());
      at = buildBefore(at.get());
    }
    return builds;
  }

  /** The last build of the whole table on the way to a version, or else the first that is known. */
  public Published wholeBuildBehind(Published version) {
    Published build = get(buildBehind(version.number())).orElse(version);
    while (build.isChangedOnly()) {
      Optional<Published> earlier = buildBefore(build);
      if (earlier.isEmpty()) {
        break;
      }
      build = earlier.get();
    }
    return build;
  }

  private Optional<Published> buildBefore(Published build) {
    return before(build.number()).flatMap(base -> get(buildBehind(base.number())));
  }

  /** Those that lead from a version's table to {@link #latest}; empty if it was rolled back. */
  public Optional<List<Published>> buildsSince(long version) {
    List<Published> builds = ancestry(latest().map(Published::number).orElse(0L));
    int place = builds.stream().map(Published::number).toList().indexOf(buildBehind(version));
    return place < 0 ? Optional.empty() : Optional.of(builds.subList(0, place));
  }

  private Optional<Published> before(long version) {
    return newest(old -> old.number() < version && !old.status().stopped());
  }

  /** The rollback by which the fleet has left this version's table, unless another led back. */
  public Optional<Published> rollbackFrom(long version) {
    Optional<Published> at = latest();
    while (at.isPresent() && at.get().number() > version) {
      long number = at.get().number();
      long restored = at.get().terms().rollbackOf();
      if (restored != 0 && restored < version) {
        return at.filter(_ -> buildBehind(restored) != buildBehind(version));
      }
      at = restored != 0 ? get(restored) : before(number);
    }
    return Optional.empty();
  }

  /** Since its table was built, which a rollback does not make younger. */
  public long ageMillis(Published version, long nowMillis) {
    Published build = get(buildBehind(version.number())).orElse(version);
    return Math.max(0, nowMillis - build.publishedMillis()) + build.terms().ageMillis();
  }

  public Optional<Published> withId(String id) {
    return newest(version -> !id.isEmpty() && version.terms().id().equals(id));
  }

  public Optional<Published> live() {
    return newest(version -> version.status() == Status.LIVE);
  }

  /** The version that the fleet is heading for, against which a new build is measured. */
  public Optional<Published> latest() {
    return newest(version -> !version.status().stopped());
  }

  public List<Published> inService() {
    return all.stream().filter(version -> version.status().inService()).toList();
  }

  /**
   * The versions that subscribers will be on when a new one reaches them. A build waits its turn,
   * while a rollback cuts in.
   */
  public List<Long> bases(boolean rollback) {
    long latest = latest().map(Published::number).orElse(0L);
    return inService().stream()
        .filter(
            version -> rollback ? version.status() != Status.QUEUED : version.number() >= latest)
        .map(Published::number)
        .toList();
  }

  Optional<Published> newest(Predicate<Published> test) {
    // Every write's check comes this way.
    for (int i = all.size() - 1; i >= 0; i--) {
      if (test.test(all.get(i))) {
        return Optional.of(all.get(i));
      }
    }
    return Optional.empty();
  }

  /** The log begins after {@code logAfter}. */
  VersionHistory add(Published version, long logAfter) {
    var versions = new ArrayList<>(all);
    versions.add(version);
    // Whether a revert stands depends on every rollback since, so those stay with it.
    versions.removeAll(
        versions.stream()
            .filter(old -> !old.status().inService())
            .takeWhile(old -> !voidsChangesAfter(old, logAfter))
            .limit(Math.max(0, versions.size() - KEPT))
            .toList());
    return new VersionHistory(List.copyOf(versions));
  }

  /** False for a revert that origins of release 0.5.0 may have applied, as they would drop it. */
  private static boolean voidsChangesAfter(Published version, long position) {
    Reverted reverted = version.terms().reverted();
    return reverted != null && reverted.firstOffsets() != null && reverted.through() > position;
  }

  /**
   * A thousand stamps of ten thousand sources would fill the heap. One stays whole only while its
   * build can be served, itself or through rollbacks.
   */
  VersionHistory folded() {
    var versions = new ArrayList<>(all);
    var restored = new HashSet<Long>();
    var later = new HashMap<String, Long>();
    for (int i = versions.size() - 1; i >= 0; i--) {
      Published version = versions.get(i);
      Basis basis = version.terms().basis();
      if (version.status().inService()
          || version.snapshot() != null
          || restored.contains(version.number())) {
        restored.add(version.terms().rollbackOf());
      } else if (basis != null) {
        versions.set(i, version.with(basis.folded(later)));
      }
      if (basis != null && basis.offsets() != null) {
        basis.offsets().forEach((source, offset) -> later.merge(source, offset, Math::max));
      }
    }
    return new VersionHistory(List.copyOf(versions));
  }

  VersionHistory map(UnaryOperator<Published> change) {
    return new VersionHistory(all.stream().map(change).toList());
  }

  VersionHistory replace(Published version) {
    return map(old -> old.number() == version.number() ? version : old);
  }
}
