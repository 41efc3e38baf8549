package io.tidemark.rig.sim;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.stream.Relay;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The production relay on a simulated host. */
final class SimRelay extends Member {
  private @Nullable Bulk bulk;
  private @Nullable Relay relay;

  SimRelay(Fleet fleet, int number, String zone) {
    super(fleet, Role.RELAY, number, zone);
  }

  SimRelay(Fleet fleet, SimRelay original) {
    super(fleet, original);
  }

  Bulk bulk() {
    return Objects.requireNonNull(bulk);
  }

  @Override
  void boot() {
    TableScope scope = openScope();
    bulk = new Bulk(scope.env(host.env()), disk().folder("chunks"), node, BulkSettings.defaults());
    Env env = scope.env(host.env());
    relay =
        new Relay(
            env,
            bulk,
            disk().folder("log"),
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

  Health health() {
    return Objects.requireNonNull(relay).health();
  }
}
