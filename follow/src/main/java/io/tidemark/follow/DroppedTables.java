package io.tidemark.follow;

import io.tidemark.api.status.Drops;
import io.tidemark.api.status.TableList;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import io.tidemark.transfer.backup.DropTransfer;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Copies the followed cluster's record of dropped tables, and drops the copies of those, so that
 * after a failover no subscriber waits for one or serves it. It has a thread of its own, as a call
 * may wait for a feature, and the log must not.
 */
public final class DroppedTables implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** Connects to one table of this cluster. */
  public interface Connector {
    Origins connect(TableName table) throws IOException;
  }

  private final Connector tables;
  private final Origins followed;
  private final Consumer<String> progress;
  private Drops copied = Drops.NONE;
  private String told = "";
  private volatile boolean closed;

  /** {@code followed} is for the default table, as any other may go. */
  public DroppedTables(Origins followed, Connector tables, Consumer<String> progress) {
    this.tables = tables;
    this.followed = followed;
    this.progress = progress;
  }

  /** Copies until it is closed. */
  public void start() {
    Thread.ofPlatform().name("dropped-tables").daemon().start(this::run);
  }

  private void run() {
    while (!closed) {
      tryCopy();
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  public void tryCopy() {
    try {
      copy();
    } catch (IOException | UnavailableException | RefusedException _) {
      // The copy of the log meets the same fault, and reports it.
    }
  }

  /** Copies once. */
  public synchronized void copy() throws IOException {
    Drops there = DropTransfer.read(followed).orElse(Drops.NONE);
    if (there.equals(copied)) {
      return;
    }
    String why;
    try (Origins origins = tables.connect(TableName.DEFAULT)) {
      why = dropCopies(origins, there);
      if (there.features().contains(Features.STRICT_RULES)) {
        why = DropTransfer.restore(origins, there).orElse(why);
      }
    }
    if (why.isEmpty()) {
      copied = there;
    } else if (!why.equals(told)) {
      progress.accept(
          "this cluster cannot note that %s were dropped (%s)".formatted(there.names(), why));
    }
    told = why;
  }

  /** Returns why one could not be dropped; empty if none is left. */
  private String dropCopies(Origins origins, Drops there) {
    String why = "";
    for (TableList.Table table :
        Replies.as(TableList.class, Replies.tree(origins.call(Call.get(TableList.PATH))))
            .tables()) {
      var name = new TableName(table.name());
      if (name.isDefault() || there.logs().isEmpty()) {
        continue;
      }
      try (Origins own = tables.connect(name)) {
        if (isOnlyACopy(own, there)) {
          Ticket.onceForTables(
              origins,
              Call.of("DELETE", TableList.PATH + "/" + name).query("log_id", table.logId()));
          progress.accept("dropped the table %s, as the followed cluster has".formatted(name));
        }
      } catch (IOException | RefusedException e) {
        why = String.valueOf(e.getMessage());
      }
    }
    return why;
  }

  /** One that has taken over, or has writes that nobody can send again, may be a last copy. */
  private static boolean isOnlyACopy(Origins table, Drops there) {
    JsonNode seed = Replies.tree(table.call(Call.get("/v1/seed"))).path("seed");
    String former = seed.path("former_log").asString("");
    return there.logs().stream().anyMatch(log -> log.toString().equals(former))
        && seed.path("id").asString("").equals(Copy.SEED)
        && seed.path("last_direct_write").asLong(0) == 0
        && Replies.tree(table.call(Call.get("/v1/sources")))
            .path("sources")
            .valueStream()
            .noneMatch(source ->
                source.path("name").asString().equals(Copy.SOURCE)
                    && source.path("retired").asBoolean());
  }

  @Override
  public void close() {
    closed = true;
  }
}
