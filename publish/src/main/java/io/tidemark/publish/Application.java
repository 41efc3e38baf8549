package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Features;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.SourcePast;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Draft;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a publish asks of the ledger. The commit judges it. A trial of the very same request serves
 * a dry run, and spares an upload that would be refused.
 */
final class Application {
  private final BuildSite site;
  private final PublishRequest request;
  private final Set<String> unheard;
  private final boolean inThisLog;
  private final long read;

  /** The uploaders' names. The first is its publisher's. */
  private final List<String> senders;

  /** {@code standing} has the offsets against which the stamp was checked. */
  Application(
      BuildSite site, PublishRequest request, Map<String, Long> standing, List<String> senders) {
    this.site = site;
    this.senders = senders.stream().distinct().toList();
    this.request = request;
    if (request.followed() == null && Copy.VERSION_ID.matcher(request.id()).matches()) {
      throw new NotAllowedException(
          "id_reserved", "ids of this form are for `tidemark follow`: give another --id");
    }
    Map<String, Long> offsets = request.offsets();
    unheard = new TreeSet<>(offsets == null ? Set.of() : offsets.keySet());
    unheard.removeAll(standing.keySet());
    for (String source : unheard) {
      if (source.isEmpty() || source.getBytes(UTF_8).length > IdempotencyKey.NAME_BYTES) {
        throw new NotAllowedException(
            "bad_source",
            "a source's name has 1 to %d bytes, so %s is none"
                .formatted(IdempotencyKey.NAME_BYTES, Seam.quote(source)));
      }
    }
    if (request.keepsLiveCounters()) {
      checkLiveCounters();
    }
    List<Hold> cuts =
        site.versions().holds().stream()
            .filter(cut -> cut.kind() == Hold.Kind.CUT && cut.position() == request.at())
            .toList();
    boolean isCut = !cuts.isEmpty();
    read = versionRead(cuts);
    // A position of 0 is what a stamp has by default, and anyone may hold a cut there. Only a
    // cut's own stamp has a chain.
    boolean named = request.logId() != null;
    inThisLog = request.at() > 0 ? named || isCut : named && request.chain() != null;
  }

  /** A source's records before its start are only in the builds that held them. */
  private void checkLiveCounters() {
    Map<String, Long> offsets = Objects.requireNonNullElse(request.offsets(), Map.of());
    long live = site.versions().history().live().map(Published::number).orElse(0L);
    Stream<String> started =
        site.sources().cursors().sources().stream()
            .filter(source -> source.past() != null && source.past().floor() >= 0)
            .filter(source -> !source.holders().include(live))
            .map(Cursors.Source::name);
    Stream.concat(unheard.stream(), started)
        .filter(source -> offsets.getOrDefault(source, PublishRequest.NOTHING) >= 0)
        .findFirst()
        .ifPresent(source -> {
          throw new NotAllowedException(
              "counters_not_live",
              "the live counters lack records of the source %s that the build has, as the stamp creates it or the version that did is not live: publish this one build without --keep-live-counters"
                  .formatted(Seam.quote(source)));
        });
  }

  /** The oldest that the job can have read. {@code cuts} are those held at its position. */
  private long versionRead(List<Hold> cuts) {
    long live = site.versions().history().live().map(Published::number).orElse(Hold.NO_VERSION);
    long oldest = site.versions().tenures().oldestAt(request.at()).orElse(live);
    for (Hold cut : cuts) {
      if (cut.name().equals(request.cut())) {
        return cut.version();
      }
      oldest = Math.min(oldest, cut.version());
    }
    return oldest;
  }

  /** Changed rows say nothing of what another version has changed since their cut. */
  void checkBase(VersionHistory history) {
    long newest = history.next() - 1;
    if (!request.changedOnly() || history.withId(request.id()).isPresent()) {
      return;
    } else if (newest == 0) {
      throw new NotAllowedException(
          "no_version", "--changed-only needs a table to change: publish a whole one first");
    } else if (read != newest) {
      throw new NotAllowedException(
          "base_replaced",
          "--changed-only needs the stamp of a cut of the newest version, and this one may be from before version %d was live. Build again from a `cut --stamp` that is taken once it is, or publish the whole table"
              .formatted(newest));
    }
    checkSources(newest);
  }

  /** Offsets speak for the whole table, and changed rows bring no records to the others. */
  private void checkSources(long base) {
    if (request.offsets() == null || request.forces(Guess.GAP)) {
      return;
    }
    for (Cursors.Source source : site.sources().cursors().sources()) {
      SourcePast past = source.past();
      if (past != null && past.floor() >= 0 && !past.holders().include(base)) {
        throw claimsRecords(base, source.name(), past.floor());
      }
    }
    request
        .offsets()
        .forEach((source, offset) -> {
          if (offset >= 0 && unheard.contains(source)) {
            throw claimsRecords(base, source, offset);
          }
        });
  }

  private static NotAllowedException claimsRecords(long base, String source, long offset) {
    return new NotAllowedException(
        "stamp_before_start",
        "version %d lacks the records of the source %s up to offset %d, and the offsets of a --changed-only build would claim them for every row. Publish a whole table, or stamp this build by its cut alone. If it has every row that they changed, add %s"
            .formatted(base, Seam.quote(source), offset, Guess.GAP.flag()));
  }

  /**
   * Refuses what the commit would refuse now.
   *
   * @param files the digest of the rows; null if it is not known yet
   */
  void trial(long position, @Nullable String files, Job job) {
    var basis = new Basis(request.at(), request.offsets(), 0, "");
    Premises premises = premises(position, false);
    // Before the feature release-5-1, an entry is judged by one name alone.
    for (String name : premises.senders() == null ? senders : senders.subList(0, 1)) {
      job.await(site.versions().trial(terms(basis).by(name), premises));
    }
    site.versions()
        .history()
        .withId(request.id())
        .ifPresent(earlier -> Provenance.checkRetry(earlier, request, files));
  }

  long commit(Draft draft, Basis basis) throws IOException {
    Published version =
        draft.commit(
            terms(basis), premises(draft.measures().position(), draft.found().sawDeadline()));
    // Another publish may have taken the id meanwhile.
    Provenance.checkRetry(version, request, basis.files());
    return version.number();
  }

  private Terms terms(Basis basis) {
    return new Terms(
        request.id(),
        0,
        request.hold(),
        request.oneWave(),
        basis,
        Objects.requireNonNullElse(request.ageMs(), 0L),
        senders.getFirst(),
        request.reverted(),
        site.catalog().features().contains(Features.RELEASE_5_1) ? request.formerReverts() : null);
  }

  private Premises premises(long position, boolean hasDeadlines) {
    return new Premises(
        position,
        read,
        unheard,
        inThisLog,
        Premises.judged(request.force()),
        site.sources().awaitsRestore(),
        request.followed(),
        Objects.requireNonNullElse(request.epochs(), Map.of()),
        hasDeadlines,
        inKafkaMillis(),
        readAtMillis(),
        Objects.requireNonNullElse(request.timestampTags(), Set.of()),
        blockable());
  }

  /** See {@link Premises#senders}. */
  private @Nullable List<String> blockable() {
    if (!site.catalog().features().contains(Features.RELEASE_5_1)) {
      return null;
    }
    return request.reverts() ? List.of() : senders;
  }

  boolean hasOtherSenders() {
    return senders.size() > 1;
  }

  private long inKafkaMillis() {
    long now = System.currentTimeMillis();
    return request.forces(Guess.REUSED)
        ? now
        : Math.max(now - site.versions().logRetention().toMillis(), readAtMillis());
  }

  private long readAtMillis() {
    return 1000 * Objects.requireNonNullElse(request.readAt(), 0L);
  }
}
