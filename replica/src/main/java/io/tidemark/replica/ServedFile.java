package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.VersionId;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link ServedNote} on a subscriber's disk, ahead of each switch. A note that cannot be
 * replaced is spoilt, which even a full disk allows, and a spoilt note vouches for nothing.
 */
final class ServedFile implements LastServed {
  private static final Logger log = LoggerFactory.getLogger(ServedFile.class);
  private static final String FILE = "served";

  /** How long a slow disk may hold up a switch. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration RETRY = Duration.ofSeconds(1);

  private final ReplicaParts parts;
  private final Env env;
  private final Table table;
  private final Disk disk;
  private final Supplier<CompletableFuture<Void>> syncLog;
  private final UnaryOperator<CompletableFuture<Void>> dropCheckpointAfter;

  private @Nullable ServedNote note;

  /** What the disk is known to hold. Saves run one after another, off the loop. */
  private volatile @Nullable ServedNote onDisk;

  private CompletableFuture<Void> saves = CompletableFuture.completedFuture(null);
  private boolean spoilt;
  private boolean served;
  private boolean retrying;
  private String unsaved = "";

  ServedFile(
      ReplicaParts parts,
      Disk disk,
      Supplier<CompletableFuture<Void>> syncLog,
      UnaryOperator<CompletableFuture<Void>> dropCheckpointAfter) {
    this.parts = parts;
    this.env = parts.env();
    this.table = parts.table();
    this.disk = disk;
    this.syncLog = syncLog;
    this.dropCheckpointAfter = dropCheckpointAfter;
  }

  /** Never fails. */
  CompletableFuture<Void> load() {
    return env.offload(this::read)
        .handle((found, error) -> {
          spoilt = error != null;
          note = error == null ? found.orElse(null) : null;
          onDisk = note;
          return null;
        });
  }

  /** A note that cannot be written now may have missed a switch for the same reason. */
  private Optional<ServedNote> read() throws IOException {
    byte[] bytes = disk.load(FILE);
    if (bytes == null) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(FILE)) {
      file.rewrite(0, file.size());
      file.sync();
    }
    return Optional.of(ServedNote.fromBytes(bytes));
  }

  @Override
  public CompletableFuture<Void> switching(Step step, Manifest.Table to, ChainDownload download) {
    if (parts.served().foreign() && (served || !took(step))) {
      return patiently(adopting(step, to, download));
    }
    if (step.kind() == Step.Kind.CHECKPOINT
        || spoilt
        || !change(after(noteOf(to.logId()), step, to))) {
      return CompletableFuture.completedFuture(null);
    }
    // A first load serves as soon as it can: its chunks are all that a crash would cost.
    return patiently(
        table.loaded() ? CompletableFuture.allOf(saves, download.stored(), syncLog.get()) : saves);
  }

  private ServedNote after(ServedNote before, Step step, Manifest.Table to) {
    ServedNote next = before.after(step, to, parts.feed().catalog());
    return next.equals(before) ? before : next.narrowedTo(table.groups());
  }

  /** Leaves nothing of the former history, which may have the same log id and version numbers. */
  private CompletableFuture<Void> adopting(Step step, Manifest.Table to, ChainDownload download) {
    change(after(ServedNote.blank(to.logId()), step, to));
    CompletableFuture<Void> catalog = parts.feed().giveUpFormerLog();
    return dropCheckpointAfter.apply(
        CompletableFuture.allOf(saves, download.stored(), catalog, syncLog.get()));
  }

  private CompletableFuture<Void> patiently(CompletableFuture<Void> durable) {
    var noted = env.after(PATIENCE);
    durable.whenCompleteAsync((_, _) -> noted.complete(null), env.loop());
    return noted;
  }

  @Override
  public void serving() {
    UUID logId = Objects.requireNonNull(parts.served().logId());
    served = true;
    spoilt = false;
    if (note != null && !note.logId().equals(logId) && parts.served().foreign()) {
      return; // A shared table was taken over, and the disk may have the last copy of another log.
    }
    if (note != null && note.version() > table.version() && parts.served().foreign()) {
      return; // Only an adoption gives up the steps to a version that the origins may have lost.
    }
    if (note == null || !note.logId().equals(logId) || note.version() != table.version()) {
      change(noteOf(logId).serving(table.version()));
    }
  }

  @Override
  public void heard(Catalog catalog) {
    // Any other change of state waits for the next switch, or the whole fleet would sync for it.
    if (note != null
        && note.logId().equals(catalog.logId())
        && !note.states().undone().equals(catalog.states().undone())
        && note.steps().stream().noneMatch(step -> step.isLostIn(catalog))) {
      change(note.knowing(catalog.states()));
    }
  }

  @Override
  public Verdict.Note note(@Nullable UUID logId) {
    if (note == null) {
      return spoilt ? Verdict.Note.UNUSABLE : Verdict.Note.MISSING;
    }
    return note.logId().equals(logId)
        ? new Verdict.Note(Verdict.Note.Kind.WHOLE, note.version(), note.states())
        : Verdict.Note.UNUSABLE;
  }

  @Override
  public @Nullable Step nextStep() {
    Catalog catalog = parts.feed().catalog();
    if (served || note == null || catalog == null || !catalog.logId().equals(note.logId())) {
      return null;
    }
    long from = note.logId().equals(parts.served().logId()) ? table.version() : 0;
    return note.steps().stream()
        .filter(step -> step.whole() ? step.version() > from : step.transfer().base() == from)
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean took(Step step) {
    return steps().stream().anyMatch(taken -> taken.links().equals(step.links()));
  }

  @Override
  public Groups reviewed() {
    return note == null ? Groups.ALL : note.reviewed();
  }

  @Override
  public void veto(UUID logId, VersionId version) {
    if (note != null && note.logId().equals(logId)) {
      change(note.vetoing(version));
    }
  }

  @Override
  public List<VersionId> vetoes(UUID logId) {
    return noteOf(logId).vetoes();
  }

  @Override
  public List<Step> steps() {
    return note == null ? List.of() : note.steps();
  }

  @Override
  public @Nullable Step offered() {
    return note != null && note.logId().equals(parts.served().logId()) ? note.offered() : null;
  }

  /** A checkpoint is durable, so the steps that led to it are needed no more. */
  void checkpointed(UUID logId, long version) {
    if (note != null && note.logId().equals(logId)) {
      change(note.keeping(step -> step.version() > version));
    }
  }

  /** An earlier checkpoint is in use again, and so are the steps that followed it. */
  void restore(List<Step> earlier) {
    if (note != null) {
      change(note.from(earlier));
    }
  }

  /** Whether this process has served anything. */
  boolean hasServed() {
    return served;
  }

  private ServedNote noteOf(UUID logId) {
    return note != null && note.logId().equals(logId) ? note : ServedNote.blank(logId);
  }

  /** Tells whether there was anything to change. */
  private boolean change(ServedNote next) {
    if (next.equals(note)) {
      return false;
    }
    note = next;
    save();
    return true;
  }

  private void save() {
    ServedNote latest = Objects.requireNonNull(note);
    saves =
        saves
            .thenCompose(_ -> env.offload(() -> write(latest)))
            .handle((_, error) -> {
              unsaved =
                  error == null
                      ? ""
                      : "could not note the served version: " + Failures.describe(error);
              if (error != null && !retrying) {
                log.debug(unsaved);
                retrying = true;
                env.loop().schedule(env.jitter(RETRY), this::retry);
              }
              return null;
            });
  }

  private void retry() {
    retrying = false;
    var _ = saveIfMissed();
  }

  @Override
  public CompletableFuture<Void> saveIfMissed() {
    if (!unsaved.isEmpty()) {
      save();
    }
    return saves.isDone() ? saves : patiently(saves);
  }

  /** Why a restart would not know of the last switch; empty if it would. */
  String unsaved() {
    return unsaved;
  }

  private ServedNote write(ServedNote latest) throws IOException {
    try {
      disk.save(FILE, latest.toBytes());
      onDisk = latest;
      return latest;
    } catch (IOException e) {
      ServedNote kept = onDisk;
      // A note that lacks only a veto still says rightly what was served.
      if (kept != null && kept.servesAs(latest)) {
        throw e;
      }
      onDisk = null;
      try (Disk.File outdated = disk.open(FILE)) {
        outdated.truncate(0);
        outdated.sync();
      }
      throw e;
    }
  }
}
