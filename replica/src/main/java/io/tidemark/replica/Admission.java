package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Tick;
import io.tidemark.core.VersionId;
import io.tidemark.core.version.VersionState;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what a host knows of a version, and asks for the {@link Verdict}: before it starts to
 * serve, for each step that it plans, and again at the switch. Vetoes that a review gave in the
 * served history outlast a restart.
 */
final class Admission {
  private final ReplicaParts parts;
  private final LastServed lastServed;

  /** The versions of the offered history that the host has refused, with its reasons. */
  private final NavigableMap<Long, String> vetoes = new TreeMap<>();

  /** All of this log that it has refused, which the origins may have lost since. */
  private final Map<VersionId, String> refused = new HashMap<>();

  private final long startNanos;
  private Target target;
  private @Nullable UUID logId;
  private boolean foreign;

  Admission(ReplicaParts parts, LastServed lastServed, Target target) {
    this.target = target;
    this.startNanos = parts.env().clock().nanos();
    this.lastServed = lastServed;
    this.parts = parts;
  }

  /** Called before each plan. Version numbers say nothing across histories. */
  void update(Catalog catalog, Target newTarget) {
    boolean nowForeign = parts.served().foreign();
    if (!catalog.logId().equals(logId) || (nowForeign && !foreign)) {
      refused.clear();
    }
    if (!nowForeign) {
      for (VersionId version : lastServed.vetoes(catalog.logId())) {
        refused.putIfAbsent(version, "its review refused it before the last restart");
      }
    }
    logId = catalog.logId();
    foreign = nowForeign;
    target = newTarget;
    if (held() != 0 && confirmed()) {
      lastServed.heard(catalog);
    }
    vetoes.clear();
    refused.forEach((version, reason) -> {
      if (catalog.hasCommitted(version)) {
        vetoes.put(version.number(), reason);
      }
    });
  }

  private boolean serving() {
    return parts.state().admitted();
  }

  private boolean tookOver() {
    return parts.state().readers().inherited();
  }

  /** Whether it has yet to be let in, or was let in only because no origin was heard. */
  boolean isStarting() {
    return !serving() || (!tookOver() && !confirmed());
  }

  /** Whether this very process was serving the table that it has taken over, before a reload. */
  boolean servedItBefore() {
    return target.inherited(null) == parts.table().version();
  }

  /** Whether showing the table would take the readers of another file back. */
  boolean takesReadersBack() {
    return target.takesReadersBack(ownCatalog(), parts.table().version());
  }

  /** Whether attached readers are on a version that the host may not start on. */
  boolean showsUnadmittedTable() {
    return tookOver() && !serving() && !admitsTable();
  }

  /** The version of the offered history that the table holds; 0 if it holds none. */
  long held() {
    return parts.table().loaded() && !parts.served().foreign() ? parts.table().version() : 0;
  }

  /** Whether the table is loaded, and the host may serve its version. */
  boolean admitsTable() {
    return parts.table().loaded() && permitsOwn(parts.table().version());
  }

  /**
   * Whether the table is short of the version that was last served, and that may be served again.
   */
  boolean lacksLastServed() {
    long last = ownNote().served();
    return last > parts.table().version() && permitsOwn(last);
  }

  /**
   * Whether the host may take an offered version. Only a table that nobody reads, and that it may
   * not serve, goes back.
   */
  boolean admits(Catalog catalog, long version) {
    long oldest = parts.state().hasReaders() || admitsTable() ? held() : target.inherited(catalog);
    return version >= oldest && permits(version, catalog, offeredNote(catalog));
  }

  /**
   * Whether the table may switch by this step. While it has no readers, it may pass through any
   * version on its way to one that can be served, starting with the checkpoint's.
   */
  boolean admits(@Nullable Catalog catalog, Step step) {
    if (step.kind() == Step.Kind.CHECKPOINT) {
      return !serving();
    } else if (catalog == null) {
      return false;
    } else if (!lastServed.took(step)) {
      return admits(catalog, step.version());
    }
    return (!step.isLostIn(catalog) && admits(catalog, step.version()))
        || lastServed.steps().stream()
            .filter(end ->
                parts.state().hasReaders()
                    ? end.version() == step.version()
                    : end.version() >= step.version())
            .anyMatch(end -> permitsNoted(catalog, end));
  }

  /** Whether an offered version is worth fetching before its turn. */
  boolean mayPrepare(Catalog catalog, long version) {
    return verdict(version, catalog, offeredNote(catalog)) != Verdict.REFUSE;
  }

  private boolean permitsOwn(long version) {
    return permits(version, ownCatalog(), ownNote());
  }

  private boolean permitsNoted(Catalog catalog, Step step) {
    boolean forked = parts.served().foreign() && catalog.logId().equals(parts.served().logId());
    boolean lost = forked || step.isLostIn(catalog);
    return permits(step.version(), lost ? null : catalog, lastServed.note(catalog.logId()));
  }

  private boolean permits(long version, @Nullable Catalog catalog, Verdict.Note note) {
    long shown =
        !serving() ? target.inherited(catalog) : catalog == null ? parts.table().version() : held();
    return verdict(version, catalog, note)
        .permits(
            version == shown || (version == held() && confirmed() && tookOverInRollout(catalog)));
  }

  /** Whether the rollout under way has reached its readers, whatever its name and disk say. */
  private boolean tookOverInRollout(@Nullable Catalog catalog) {
    return tookOver() && catalog != null && catalog.state(held()) == VersionState.ROLLING;
  }

  private Verdict verdict(long version, @Nullable Catalog catalog, Verdict.Note note) {
    boolean vetoed = catalog != null && vetoed(version);
    // A new folder goes by any catalog for its wave's version, and so for the one in its place.
    boolean standsIn =
        catalog != null
            && note.kind() == Verdict.Note.Kind.MISSING
            && version == catalog.live()
            && vetoed(target.wanted(catalog));
    return target.verdict(
        version,
        host -> new Verdict.Evidence(host, catalog, standsIn || confirmed(), note, vetoed));
  }

  /** A tick comes after its catalog, so one from this process's time shows that to be recent. */
  boolean confirmed() {
    Tick newest = parts.feed().tickAt(Long.MAX_VALUE);
    return newest != null && newest.atNanos() >= startNanos;
  }

  private @Nullable Catalog ownCatalog() {
    return parts.served().foreign() ? null : parts.feed().catalog();
  }

  private Verdict.Note ownNote() {
    return lastServed.note(parts.served().logId());
  }

  private Verdict.Note offeredNote(Catalog catalog) {
    return parts.served().foreign() ? Verdict.Note.UNUSABLE : lastServed.note(catalog.logId());
  }

  void veto(VersionId version, Staging.Vetoed veto) {
    refused.put(version, veto.reason());
    vetoes.put(version.number(), veto.reason());
    if (veto.answered() && logId != null && !foreign) {
      lastServed.veto(logId, version);
    }
  }

  boolean vetoed(long version) {
    return vetoes.containsKey(version);
  }

  /** The newest version that the host has refused, or {@link Health#NONE}. */
  long lastVetoed() {
    return vetoes.isEmpty() ? Health.NONE : vetoes.lastKey();
  }

  /** The versions of a catalog's history that the host has refused. */
  Stream<VersionId> refusedIn(Catalog catalog) {
    return refused.keySet().stream().filter(catalog::hasCommitted);
  }

  /** Why a table that is loaded is not served, in words; empty if its version is not the reason. */
  String obstacle() {
    if (serving() || !parts.table().loaded()) {
      return "";
    }
    Verdict.Note note = ownNote();
    if (admitsTable()) {
      return lacksLastServed()
          ? "it has not been able to rebuild version %d, which it last served"
              .formatted(note.served())
          : "";
    }
    long version = parts.table().version();
    Catalog catalog = ownCatalog();
    VersionState state =
        catalog != null && catalog.state(version).undone()
            ? catalog.state(version)
            : note.states().get(version);
    if (state.undone()) {
      String last =
          note.served() > version ? "it last served version %d, and ".formatted(note.served()) : "";
      return "%sversion %d is %s, so it starts only on %s"
          .formatted(
              last,
              version,
              state.words(),
              tookOver() ? "a later one, as its readers have that" : "another");
    }
    String unlessNamed = ", so it serves no other unless the origins name it";
    return switch (note.kind()) {
      case WHOLE -> "it last served version " + note.served() + unlessNamed;
      case UNUSABLE ->
          "it cannot read which version it last served, or cannot write there" + unlessNamed;
      case MISSING -> "";
    };
  }

  /** The veto that the table has not got past, in words; empty if there is none. */
  String problem() {
    return lastVetoed() > held()
        ? "version " + vetoes.lastKey() + " was vetoed: " + vetoes.lastEntry().getValue()
        : "";
  }
}
