package io.tidemark.origin.control;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The holds in force, oldest first. One that has expired still holds until it is swept. */
public record Holds(List<Hold> all) {
  static final Holds EMPTY = new Holds(List.of());

  /** Long enough for a loader's report to arrive and the leader to renew, across an election. */
  static final Duration DOWNLOAD_LIFETIME = Duration.ofSeconds(20);

  private static final int MAX_HOLDS = 1_000;

  public Optional<Hold> get(String name) {
    return all.stream().filter(hold -> hold.name().equals(name)).findFirst();
  }

  Holds take(Command.TakeHold wanted, VersionHistory history, long logAfter, Context context) {
    long now = context.wallMillis();
    long expires = now + Math.clamp(wanted.lifetimeMillis(), 0, Long.MAX_VALUE / 2);
    Hold known = get(wanted.name()).orElse(null);
    if (known != null) {
      return new Holds(
          all.stream().map(hold -> hold.equals(known) ? hold.until(expires) : hold).toList());
    }
    if (wanted.kind() == Hold.Kind.DOWNLOAD) {
      // The renewal came too late, and what the hold kept may be gone.
      return this;
    }
    // Cuts cannot use up the room that publishing needs.
    if (all.stream().filter(hold -> hold.kind() == wanted.kind()).count() >= MAX_HOLDS) {
      throw new NotAllowedException(
          "too_many_holds",
          MAX_HOLDS + " holds are in force: release some with 'tidemark cut release'");
    }
    long position = wanted.position() == Hold.HEAD ? context.head() : wanted.position();
    if (position > context.head()) {
      throw new NotAllowedException(
          "past_head", "position %d is past the head, %d".formatted(position, context.head()));
    }
    if (position < logAfter) {
      throw new NotAllowedException(
          "log_dropped",
          "the log through position %d has been dropped, so position %d is too old: take a cut before a build starts"
              .formatted(logAfter, position));
    }
    Published version = version(wanted.version(), history);
    return plus(
        new Hold(
            wanted.name(),
            wanted.kind(),
            position,
            version == null ? 0 : version.number(),
            version == null ? null : version.chain(),
            wanted.manifests(),
            now,
            expires));
  }

  private static @Nullable Published version(long wanted, VersionHistory history) {
    if (wanted == Hold.LIVE || wanted == Hold.NO_VERSION) {
      return history.live().filter(_ -> wanted == Hold.LIVE).orElse(null);
    }
    return history
        .get(wanted)
        .filter(version -> version.snapshot() != null)
        .orElseThrow(() ->
            new NotAllowedException("version_gone", "version %d is not kept".formatted(wanted)));
  }

  Holds forDownloads(Collection<Transfer> transfers, long nowMillis) {
    Holds next = this;
    for (Transfer transfer : transfers) {
      String name = "download-" + transfer.manifest();
      next =
          next.without(hold -> hold.name().equals(name))
              .plus(
                  new Hold(
                      name,
                      Hold.Kind.DOWNLOAD,
                      transfer.position(),
                      0,
                      null,
                      List.of(transfer.manifest()),
                      nowMillis,
                      nowMillis + DOWNLOAD_LIFETIME.toMillis()));
    }
    return next;
  }

  Holds without(Predicate<Hold> ended) {
    List<Hold> left = all.stream().filter(ended.negate()).toList();
    return new Holds(
        left.stream()
            .filter(hold ->
                hold.kind() != Hold.Kind.READ
                    || left.stream()
                        .anyMatch(cut -> hold.marksAsRead(cut) || hold.marksAsReread(cut)))
            .toList());
  }

  private Holds plus(Hold hold) {
    var next = new ArrayList<>(all);
    next.add(hold);
    return new Holds(List.copyOf(next));
  }
}
