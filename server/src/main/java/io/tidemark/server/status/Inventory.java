package io.tidemark.server.status;

import io.tidemark.api.status.FleetStatus.Expiry;
import io.tidemark.core.fleet.Callers;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums up the nodes' releases and certificates. */
final class Inventory {
  private static final Comparator<Expiry> SOONEST =
      Comparator.comparing(Expiry::at).thenComparing(Expiry::node);

  private final long wallMillis;
  private final Map<String, Integer> releases = new TreeMap<>();
  private final List<Expiry> expiring = new ArrayList<>();
  private final Set<String> counted = new HashSet<>();
  private @Nullable Expiry first;

  Inventory(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** A node counts once, however many tables it holds. */
  void add(String node, NodeInfo nodeInfo) {
    if (!counted.add(node)) {
      return;
    }
    releases.merge(nodeInfo.release(), 1, Integer::sum);
    Validity certificate = nodeInfo.certificate();
    if (certificate != null) {
      add(node, certificate);
    }
  }

  /** A client counts once, with the first of its certificates to end. */
  void add(Callers callers) {
    callers.unrenewed().stream()
        .sorted(Comparator.comparing(use -> use.certificate().expiry()))
        .forEachOrdered(use -> {
          String name = "the client " + use.name();
          if (counted.add(name)) {
            add(name, use.certificate());
          }
        });
  }

  private void add(String node, Validity certificate) {
    var expiry = new Expiry(node, certificate.expiry());
    if (first == null || SOONEST.compare(expiry, first) < 0) {
      first = expiry;
    }
    if (certificate.isExpiring(wallMillis)) {
      expiring.add(expiry);
    }
  }

  Map<String, Integer> releases() {
    return releases;
  }

  @Nullable Expiry firstExpiry() {
    return first;
  }

  /** The soonest first. */
  List<Expiry> expiring() {
    return expiring.stream().sorted(SOONEST).toList();
  }
}
