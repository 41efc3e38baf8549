package io.tidemark.core.io;

import io.tidemark.core.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The connections of one shared plane. Safe on any thread. */
final class SharedPlane {
  final SlotClock slotClock = new SlotClock();

  private final Env env;
  private final Plane plane;
  private final Map<TableName, TableScope> tables;
  private final SplittableRandom random;

  /** By address, oldest first. For the loop alone. */
  private final Map<String, List<SharedConnection>> dialled = new HashMap<>();

  SharedPlane(Env env, Plane plane, Map<TableName, TableScope> tables) {
    this.env = env;
    this.plane = plane;
    this.tables = tables;
    random = new SplittableRandom(env.random().nextLong());
    env.loop().execute(() -> env.network().listen(plane, this::accept));
  }

  synchronized RandomGenerator newRandom() {
    return random.split();
  }

  private Link.Receiver accept(Link socket) {
    return new SharedConnection(env, plane, tables, _ -> socket, null);
  }

  Link connect(
      TableScope table, Loop owner, String address, Priority priority, Link.Receiver receiver) {
    var link = new TableLink(table, owner, env.loop());
    link.receiver(receiver);
    env.loop().execute(() -> connectionFor(table.name(), address, priority).open(link));
    return link;
  }

  /** A table opens a second link to a peer to have a second connection, as over a long path. */
  private SharedConnection connectionFor(TableName table, String address, Priority priority) {
    List<SharedConnection> open = dialled.computeIfAbsent(address, _ -> new ArrayList<>());
    for (SharedConnection connection : open) {
      if (!connection.carries(table) && !connection.isUnresponsive()) {
        return connection;
      }
    }
    open.add(
        new SharedConnection(
            env,
            plane,
            tables,
            receiver -> env.network().connect(address, plane, priority, receiver),
            ended -> {
              open.remove(ended);
              dialled.remove(address, List.of());
            }));
    return open.getLast();
  }
}
