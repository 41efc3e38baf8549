package io.tidemark.rig.sim;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.origin.parts.Capacity;
import io.tidemark.origin.parts.TableServer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The production table server on a simulated host. Only its twins, of placed tables, run anything.
 */
final class SimServer extends Member {
  /** For the table, from its next start on. */
  long memoryBytes = Long.MAX_VALUE;

  private @Nullable TableServer server;
  private @Nullable OutlivingLoop rowsLoop;

  SimServer(Fleet fleet, int number, String zone) {
    super(fleet, Role.TABLE_SERVER, number, zone);
  }

  SimServer(Fleet fleet, SimServer original) {
    super(fleet, original);
  }

  @Override
  void boot() {
    freeMemory();
    if (fleet.table().isDefault()) {
      return;
    }
    TableScope scope = openScope();
    Env env = scope.env(host.env());
    rowsLoop = new OutlivingLoop(env.loop());
    var stream = new Env(env.clock(), rowsLoop, env.workers(), env.network(), env.random());
    server =
        new TableServer(
            new TableServer.Loops(stream, scope.env(host.env()), scope.env(host.env())),
            disk(),
            node,
            fleet.directory(this, env),
            BulkSettings.defaults(),
            fleet.streamSettings(),
            new Capacity(memoryBytes));
  }

  TableServer server() {
    return Objects.requireNonNull(server);
  }

  boolean isHealthy() {
    return running() && server != null && server.problem() == null;
  }

  String describe() {
    return server == null ? "none" : "%s: %s".formatted(server.groups(), server.problem());
  }

  /** Damages a row in memory, if it has that one. */
  void rot(String key) {
    if (running() && server != null) {
      server.flipByte(key.getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  void freeMemory() {
    if (server != null) {
      Objects.requireNonNull(rowsLoop).outlive(server::closeRows);
      server = null;
    }
  }
}
