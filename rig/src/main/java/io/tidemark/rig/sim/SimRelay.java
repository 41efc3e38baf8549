package io.tidemark.rig.sim;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.Relay;
import org.jspecify.annotations.Nullable;

/** The production relay on a simulated host. */
final class SimRelay extends Member {
  private @Nullable Relay relay;

  SimRelay(Fleet fleet, int number, String zone) {
    super(fleet, Role.RELAY, number, zone);
  }

  @Override
  void boot() {
    Bulk bulk = startBulk();
    Env env = host.env();
    relay =
        new Relay(
            env,
            bulk,
            host.disk().folder("log"),
            node,
            fleet.directory(this, env),
            fleet.streamSettings());
  }

  @Nullable Catalog catalog() {
    return relay == null ? null : relay.catalog();
  }

  long position() {
    return relay == null ? Health.NONE : relay.position();
  }
}
