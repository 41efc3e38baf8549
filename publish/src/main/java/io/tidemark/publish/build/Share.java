package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Failures;
import io.tidemark.core.version.VersionChain;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Some groups of one build or rollback, where their rows are: all of them at an origin, or a few on
 * a table server. It keeps what lasts from one {@link Task} to the next, and decides nothing. Tasks
 * may run side by side, and none does once it is closed.
 */
public final class Share implements Closeable {
  final Lead lead;

  /** Stops what goes on between tasks. */
  final Job job;

  private final Scans scans;
  private final Intake.Head start;
  private final Map<Integer, Piece> pieces = new ConcurrentHashMap<>();
  private final Map<VersionChain, StoredChain> chains = new HashMap<>();
  private volatile @Nullable Intake intake;

  public Share(Lead lead, Scans scans, Intake.Head start, Job job) {
    this.lead = lead;
    this.scans = scans;
    this.start = start;
    this.job = job;
  }

  void open(UploadTask.Open upload, RowSite site) throws IOException {
    intake = new Intake(site, upload, start, lead, job);
  }

  /** Null unless it has been opened for an upload. */
  public @Nullable Intake intakeIfAny() {
    return intake;
  }

  public Intake intake() {
    return Objects.requireNonNull(intake, "this build has no upload");
  }

  RowSource rowsOf(Order.Base base) {
    return new ScannedRows(base, scans);
  }

  synchronized StoredChain stored(VersionChain chain, RowSite site) throws IOException {
    StoredChain known = chains.get(chain);
    if (known == null) {
      known = new StoredChain(site, chain, Chunks.Fetch.TABLE, job);
      chains.put(chain, known);
    }
    return known;
  }

  Plan plan(Order order, RowSite site, Job own) throws IOException {
    Order.Restored restored = order.restored();
    Intake upload = intake;
    RowSource rows = new NoRows();
    Plan.Kin kin = null;
    if (restored != null) {
      kin = new Plan.Kin(restored.version(), order.seam().first());
      if (restored.pinned() != null) {
        rows = rowsOf(restored.pinned());
      } else {
        stored(restored.chain(), site).rollTo(0, own);
        rows = stored(restored.chain(), site);
      }
    } else if (upload != null) {
      rows = upload.rows();
      kin = order.changes() != 0 ? new Plan.Kin(order.changes(), null) : upload.kin();
    }
    return new Plan(
        order.number(),
        rows,
        order.seam(),
        kin,
        restored != null,
        order.store(),
        upload == null ? null : upload.sorted(),
        order.descent(),
        lead);
  }

  Piece start(int id, RowSite site, boolean stores) {
    return pieces.computeIfAbsent(id, _ -> new Piece(site, stores));
  }

  Piece piece(int id) {
    return Objects.requireNonNull(pieces.get(id), "no such piece");
  }

  void drop(int id) throws IOException {
    Piece piece = pieces.remove(id);
    if (piece != null) {
      piece.close();
    }
  }

  @Override
  public synchronized void close() {
    var open = new ArrayDeque<AutoCloseable>(pieces.values());
    open.addAll(chains.values());
    Optional.ofNullable(intake).ifPresent(open::add);
    pieces.clear();
    chains.clear();
    Failures.closeAll(open);
  }

  private record NoRows() implements RowSource {
    @Override
    public Rows read(int partition, @Nullable Keys keys) {
      return new Rows();
    }

    @Override
    public Weight weight() {
      return Weight.NONE;
    }
  }
}
