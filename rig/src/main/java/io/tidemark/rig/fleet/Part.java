package io.tidemark.rig.fleet;

import io.tidemark.net.Address;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.fleet.Member.Kind;
import io.tidemark.rig.fleet.Member.Place;
import io.tidemark.rig.history.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cluster that one machine runs.
 *
 * @param origins all of them, wherever they run
 * @param clock where the driver tells the time; null if it has this machine's clock
 */
public record Part(List<Place> here, List<Place> origins, @Nullable Address clock) {
  /** All of a layout, with a new host for each member. */
  static Part whole(Layout layout, Network network) throws IOException {
    var places = new ArrayList<Place>();
    for (Kind kind : Kind.values()) {
      for (int i = 0; i < layout.count(kind); i++) {
        String name = (kind == Kind.SIDECAR ? "sidecar" : kind.role()) + "-" + (i + 1);
        Host host =
            network.add(
                kind.role().equals(Trace.SUBSCRIBER)
                    ? Network.SUBSCRIBER_MBIT
                    : Network.SERVER_MBIT);
        String zone = "z" + (i % layout.zones() + 1);
        places.add(
            new Place(kind, name, zone, host, layout.dataFolder(kind, name), List.of(), List.of()));
      }
    }
    return new Part(places, places.subList(0, layout.count(Kind.ORIGIN)), null);
  }
}
