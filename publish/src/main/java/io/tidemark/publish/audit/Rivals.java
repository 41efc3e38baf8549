package io.tidemark.publish.audit;

import io.tidemark.api.publish.Guess;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.audit.Rival.Prior;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the origins know of a stamp without looking at the build: the cuts and which were read, and
 * what earlier versions were published from. It suggests the mistakes that the stamp could be.
 *
 * @param travelled whether the stamp came in a file that {@code cut} wrote
 * @param files the digest of the build's rows
 */
public record Rivals(
    Seam seam,
    boolean travelled,
    String files,
    VersionHistory history,
    List<Hold> holds,
    Set<Guess> forced) {
  /** Each rival adds a column to every trace. */
  private static final int MAX_CUTS = 4;

  /** The rivals, with those that best explain a mistake first. */
  List<Rival> all(long head) {
    var rivals = new ArrayList<Rival>();
    holds.stream()
        .filter(cut -> cut.kind() == Hold.Kind.CUT && cut.position() != stamp().at())
        .filter(cut -> cut.position() <= head && (isFresh(cut) || cut.position() > stamp().at()))
        .sorted(Comparator.comparing(this::wasRead).thenComparingLong(Hold::position).reversed())
        .limit(MAX_CUTS)
        .forEach(cut -> rivals.add(ofCut(cut)));
    Map<String, Long> offsets = stamp().offsets();
    if (offsets != null) {
      rivals.add(committed(offsets));
      for (long through : List.of(seam.last(), head)) {
        if (through > stamp().at()) {
          rivals.add(sourceless(through, stamp().at() == 0 ? Prior.LIKELY : Prior.POSSIBLE));
        }
      }
    }
    newest().ifPresent(version -> basis(version).ifPresent(basis -> add(version, basis, rivals)));
    return rivals.stream().filter(rival -> !rival.guess().passedBy(forced)).toList();
  }

  /** Whether the stamp is a cut that was read, and that no version has been published since. */
  boolean vouched() {
    return holds.stream()
        .filter(cut -> cut.kind() == Hold.Kind.CUT && cut.position() == stamp().at())
        .anyMatch(cut -> stamp().offsets() == null && isFresh(cut) && (travelled || wasRead(cut)));
  }

  /** A position past which the stamp and all its rivals hold nothing. Offsets can lie anywhere. */
  long last(long head) {
    Optional<Basis> newest = newest().flatMap(Rivals::basis);
    if (stamp().offsets() != null || newest.filter(basis -> basis.offsets() != null).isPresent()) {
      return head;
    }
    long last = Math.max(stamp().at(), newest.map(Basis::at).orElse(0L));
    return holds.stream()
        .filter(hold -> hold.kind() == Hold.Kind.CUT)
        .mapToLong(Hold::position)
        .reduce(last, Math::max);
  }

  /** Whether the stamp is the first cut since the newest build, so that no other could be meant. */
  boolean isFirstCut() {
    return stamp().offsets() == null
        && holds.stream()
            .filter(cut -> cut.kind() == Hold.Kind.CUT && isFresh(cut))
            .map(Hold::position)
            .min(Comparator.naturalOrder())
            .equals(Optional.of(stamp().at()));
  }

  /** Whether a change is one that the newest version's build already held. */
  Predicate<Logged> beforeNewest() {
    Stamp last = newest().flatMap(Rivals::basis).map(Rivals::stampOf).orElse(Stamp.at(0));
    return change -> !last.lacks(change);
  }

  private Stamp stamp() {
    return seam.stamp();
  }

  /** The build behind the version that the fleet is heading for, through any rollbacks. */
  private Optional<Published> newest() {
    Optional<Published> version = history.latest();
    while (version.isPresent() && version.get().terms().rollbackOf() != 0) {
      version = history.get(version.get().terms().rollbackOf());
    }
    return version;
  }

  private static Optional<Basis> basis(Published version) {
    return Optional.ofNullable(version.terms().basis());
  }

  private static Stamp stampOf(Basis basis) {
    return new Stamp(basis.at(), basis.offsets());
  }

  /**
   * Whether no build has used a cut up: it was taken since the newest one, or lies past its stamp.
   */
  private boolean isFresh(Hold cut) {
    Published version = newest().orElse(null);
    return version == null
        || cut.version() >= version.number()
        || basis(version)
            .filter(old -> Math.max(old.at(), old.first()) < cut.position())
            .isPresent();
  }

  private boolean wasRead(Hold cut) {
    return holds.stream().anyMatch(hold -> hold.marksAsRead(cut));
  }

  /** Files that were published with this very stamp before are being put back on purpose. */
  private boolean publishedBefore() {
    return history.all().stream()
        .flatMap(version -> basis(version).stream())
        .anyMatch(
            old -> old.files().equals(files) && old.hasStamp(stamp().at(), stamp().offsets()));
  }

  private Rival ofCut(Hold cut) {
    long position = cut.position();
    if (stamp().offsets() != null && position > stamp().at()) {
      boolean read = wasRead(cut) && isFresh(cut) && !publishedBefore();
      return sourceless(
          position, stamp().at() > 0 ? Prior.POSSIBLE : read ? Prior.PRESUMED : Prior.LIKELY);
    }
    boolean used =
        newest().flatMap(Rivals::basis).filter(basis -> stamp().at() <= basis.at()).isPresent();
    boolean presumed =
        stamp().offsets() == null
            && wasRead(cut)
            && isFresh(cut)
            && (position < stamp().at() || used)
            && !vouched()
            && !publishedBefore();
    return new Rival(
        Guess.CUT,
        isBeside(cut) ? Prior.BESIDE : presumed ? Prior.PRESUMED : Prior.POSSIBLE,
        new Stamp(position, stamp().offsets())::lacks,
        position,
        Map.of(Stamp.POSITIONS, position),
        "the build seems to come from the cut at position %d%s, so the stamp %d is too %s"
            .formatted(
                position,
                wasRead(cut) ? ", which was read" : "",
                stamp().at(),
                AuditVerdict.harm(position < stamp().at())));
  }

  /** Whether a typed position that is no cut lies a few changes from one that was read. */
  private boolean isBeside(Hold cut) {
    long at = stamp().at();
    return stamp().offsets() == null
        && !travelled
        && at > 0
        && Math.abs(cut.position() - at) < Duel.MANY_CHANGES
        && wasRead(cut)
        && isFresh(cut)
        && holds.stream().noneMatch(hold -> hold.kind() == Hold.Kind.CUT && hold.position() == at)
        && !publishedBefore();
  }

  private Rival committed(Map<String, Long> offsets) {
    var lower = new TreeMap<>(offsets);
    lower.replaceAll((_, offset) -> Math.max(Stamp.NOTHING, offset - 1));
    return new Rival(
        Guess.OFFSETS,
        Prior.POSSIBLE,
        new Stamp(stamp().at(), lower)::lacks,
        seam.first(),
        lower,
        "the build lacks the change at each offset given, as when they are Kafka's committed offsets, which are one more than the last one read");
  }

  private Rival sourceless(long through, Prior prior) {
    return new Rival(
        Guess.SOURCELESS,
        prior,
        new Stamp(through, stamp().offsets())::lacks,
        seam.first(),
        Map.of(Stamp.POSITIONS, through),
        "the build seems to hold changes that have no source, perhaps through position %d, which --at %d would apply twice"
            .formatted(through, stamp().at()));
  }

  private void add(Published version, Basis basis, List<Rival> rivals) {
    Stamp last = stampOf(basis);
    Map<String, Long> fits =
        basis.offsets() == null ? Map.of(Stamp.POSITIONS, last.at()) : Map.of();
    if (publishedBefore()) {
      return;
    } else if (basis.files().equals(files)) {
      rivals.add(
          new Rival(
              Guess.SEAM,
              Prior.POSSIBLE,
              last::lacks,
              basis.isChangedOnly() ? basis.at() : basis.first(),
              fits,
              "these are the very rows of version %d, under another stamp"
                  .formatted(version.number())));
    }
    rivals.add(
        new Rival(
            Guess.OLDER,
            Prior.PRESUMED,
            change -> stamp().lacks(change) && last.lacks(change),
            seam.first(),
            Map.of(),
            "the stamp is behind that of version %d (--at %d%s), and the changes between, which the build may well hold, would be applied again"
                .formatted(
                    version.number(), last.at(), last.offsets() == null ? "" : " with offsets")));
  }
}
