package io.tidemark.core.io;

import io.tidemark.core.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The connections of one shared plane. Safe on any thread. */
final class SharedPlane {
  private final Env env;
  private final Plane plane;
  private final Map<TableName, TableScope> tables;
  private final SplittableRandom random;

  /** By address, the connection that takes new links. For the loop alone. */
  private final Map<String, SharedConnection> newest = new HashMap<>();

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
    env.loop().execute(() -> connectionTo(address, priority).open(link));
    return link;
  }

  private SharedConnection connectionTo(String address, Priority priority) {
    SharedConnection connection = newest.get(address);
    if (connection == null || connection.isUnresponsive()) {
      connection =
          new SharedConnection(
              env,
              plane,
              tables,
              receiver -> env.network().connect(address, plane, priority, receiver),
              ended -> newest.remove(address, ended));
      newest.put(address, connection);
    }
    return connection;
  }
}
