package io.tidemark.core.io;

import io.tidemark.core.HeapShare;
import io.tidemark.core.TableName;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Gives each of a node's tables a {@link TableScope}. The default table runs on the node's own
 * loops and connections. All the others share connections. Safe on any thread.
 */
public final class SharedEnvs {
  private final Map<Plane, SharedPlane> planes = new EnumMap<>(Plane.class);
  private final Map<TableName, TableScope> open = new ConcurrentHashMap<>();
  private final Map<Turn.Work, Turns> turns = new EnumMap<>(Turn.Work.class);
  private final LogRoom logRoom;
  private final Function<Env, Loop> newLoop;

  /** With everything on the loops that are there, and one turn at a time, as in a simulation. */
  public SharedEnvs(Env env) {
    this(env, env, Env::loop, 0);
  }

  /**
   * Starts to listen.
   *
   * @param urgent runs the shared connections, except those that {@code bulk} runs
   * @param newLoop makes a table's own loop, as urgent as that of the given world
   */
  public SharedEnvs(Env urgent, Env bulk, Function<Env, Loop> newLoop) {
    this(urgent, bulk, newLoop, HeapShare.heapBytes());
  }

  private SharedEnvs(Env urgent, Env bulk, Function<Env, Loop> newLoop, long heapBytes) {
    this.newLoop = newLoop;
    logRoom = new LogRoom(heapBytes);
    for (Turn.Work work : Turn.Work.values()) {
      turns.put(work, new Turns(heapBytes));
    }
    for (Plane plane : Plane.values()) {
      if (plane.isShared()) {
        Env env = plane == Plane.SHARED_BULK ? bulk : urgent;
        planes.put(plane.carried(), new SharedPlane(env, plane, open));
      }
    }
  }

  /** Throws {@link IllegalStateException} if a scope of that name has yet to be closed. */
  public TableScope open(TableName table) {
    if (table.isDefault()) {
      return TableScope.ofDefault();
    }
    var scope =
        new TableScope(
            table,
            planes,
            turns,
            logRoom.newShare(),
            newLoop,
            closed -> open.remove(table, closed));
    if (open.putIfAbsent(table, scope) != null) {
      throw new IllegalStateException("the table " + table + " is open already");
    }
    return scope;
  }
}
