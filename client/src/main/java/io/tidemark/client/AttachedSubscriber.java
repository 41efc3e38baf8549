package io.tidemark.client;

import io.tidemark.client.scan.AgentScan;
import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Clock;
import io.tidemark.net.SystemClock;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads one of the tables that an agent shares. That of {@code default} owns the others. */
final class AttachedSubscriber extends TableSubscriber {
  private static final Node SELF =
      new Node("attached", Role.SUBSCRIBER, Node.DEFAULT_REGION, "default", "", "");

  private final SharedFolder folder;
  private final TableName name;
  private final AttachedTable table;
  private final UnaryOperator<TableView> reopening;
  private final AttachedSubscriber owner;
  private final Map<String, AttachedSubscriber> owned = new ConcurrentHashMap<>();
  private volatile boolean closed;

  AttachedSubscriber(SharedFolder folder, TableName name, @Nullable AttachedSubscriber owner) {
    this.folder = folder;
    this.name = name;
    this.owner = owner == null ? this : owner;
    try {
      table =
          owner != null && name.isDefault()
              ? owner.table
              : new AttachedTable(folder.fileOf(name), SystemClock.INSTANCE);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    if (owner == null) {
      table.letGo(); // The host may read only other tables.
    }
    reopening = table::open;
  }

  @Override
  TableName name() {
    return name;
  }

  @Override
  Clock clock() {
    return SystemClock.INSTANCE;
  }

  @Override
  public List<String> tables() {
    return equals(owner) ? folder.tables() : super.tables();
  }

  @Override
  public Subscriber table(String wanted) {
    if (!equals(owner)) {
      return super.table(wanted);
    }
    AttachedSubscriber known = owned.get(wanted);
    return known != null ? known : attach(new TableName(wanted));
  }

  private synchronized AttachedSubscriber attach(TableName wanted) {
    AttachedSubscriber other =
        owned.computeIfAbsent(wanted.value(), _ -> new AttachedSubscriber(folder, wanted, this));
    if (closed) {
      other.table.close();
    }
    return other;
  }

  @Override
  public View view() {
    return new View(table.open(null), reopening, clock(), reads());
  }

  @Override
  public boolean isReady() {
    return status().ready();
  }

  @Override
  boolean answersReads() {
    return AttachedHealth.of(table, null).answersReads();
  }

  /** It cannot tell a dropped table from one that is yet to come. */
  @Override
  public boolean isDropped() {
    return false;
  }

  @Override
  boolean followedOriginsAt(long nanos) {
    try (TableView view = table.open(null)) {
      return Math.max(view.freshAsOfNanos(), table.logFreshAsOfNanos()) >= nanos;
    } catch (NotReadyException | DivergedException e) {
      return false;
    }
  }

  @Override
  public Status status() {
    AttachedHealth now = AttachedHealth.of(table, null);
    return new Status(SELF, now.isReady(), now.health(), null, 0, 0, 0, now.rows(), 0, 0, 0, 0, 0);
  }

  @Override
  public Scan scan() {
    try (View shown = view()) {
      Scan scan = AgentScan.open(folder.path(), name.value());
      if (scan.position() < shown.position()) {
        scan.close();
        throw new NotReadyException("the agent has yet to reach the state that views show");
      }
      try {
        requireViewsAt(scan.position());
        return scan;
      } catch (RuntimeException e) {
        scan.close();
        throw e;
      }
    }
  }

  /** The agent may scan a new file, for which views look only once a second. */
  private void requireViewsAt(long position) {
    table.check();
    try (View later = view()) {
      if (later.position() < position) {
        throw new NotReadyException("the agent has yet to share the state that it scans");
      }
    }
  }

  @Override
  public Watch watch(WatchOptions options) {
    throw new UnsupportedOperationException(
        "only the agent sees each change, so ask it: GET /v1/watch");
  }

  @Override
  public Capture capture() {
    throw new UnsupportedOperationException(
        "only the agent knows where the sources stand, so back up from its HTTP port");
  }

  @Override
  boolean isClosed() {
    return owner.closed;
  }

  @Override
  public synchronized void close() {
    if (equals(owner)) {
      closed = true;
      table.close();
      owned.values().forEach(other -> other.table.close());
    }
  }
}
