package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.VersionId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The one test of every step: may this host serve this version? Routes are chosen by it, and it is
 * asked again at the switch. Vetoes that a review gave in the served history outlast a restart.
 */
final class Admission {
  private final ReplicaParts parts;
  private final LastServed lastServed;

  /** The versions of the offered history that the host has refused, with its reasons. */
  private final NavigableMap<Long, String> vetoes = new TreeMap<>();

  /** All of this log that it has refused, which the origins may have lost since. */
  private final Map<VersionId, String> refused = new HashMap<>();

  private @Nullable Target target;
  private @Nullable UUID logId;
  private boolean foreign;
  private boolean serving;

  Admission(ReplicaParts parts, LastServed lastServed) {
    this.lastServed = lastServed;
    this.parts = parts;
  }

  /** Called before each plan. Version numbers say nothing across histories. */
  void update(Catalog catalog, Target newTarget, boolean nowServing) {
    boolean nowForeign = parts.served().foreign();
    if (!catalog.logId().equals(logId) || (nowForeign && !foreign)) {
      refused.clear();
    }
    if (!nowForeign) {
      for (VersionId version : lastServed.vetoes(catalog.logId())) {
        refused.putIfAbsent(version, "its review refused it before the last restart");
      }
    }
    logId = catalog.logId();
    foreign = nowForeign;
    target = newTarget;
    serving = nowServing;
    vetoes.clear();
    refused.forEach((version, reason) -> {
      if (catalog.hasCommitted(version)) {
        vetoes.put(version.number(), reason);
      }
    });
  }

  /** Whether the host has been let in, so that it would read what is switched to at once. */
  boolean serving() {
    return serving;
  }

  /** The version of the offered history that the table holds; 0 if it holds none. */
  long held() {
    return parts.table().loaded() && !parts.served().foreign() ? parts.table().version() : 0;
  }

  /** Whether the host may be asked about this version, and then switch to it. */
  boolean admits(Catalog catalog, long version) {
    return version == held()
        || (version > held()
            && !vetoed(version)
            && target != null
            && target.opens(catalog, version));
  }

  void veto(VersionId version, Staging.Vetoed veto) {
    refused.put(version, veto.reason());
    vetoes.put(version.number(), veto.reason());
    if (veto.answered() && logId != null && !foreign) {
      lastServed.veto(logId, version);
    }
  }

  boolean vetoed(long version) {
    return vetoes.containsKey(version);
  }

  /** The newest version that the host has refused, or {@link Health#NONE}. */
  long lastVetoed() {
    return vetoes.isEmpty() ? Health.NONE : vetoes.lastKey();
  }

  /** The veto that the table has not got past, in words; empty if there is none. */
  String problem() {
    return lastVetoed() > held()
        ? "version " + vetoes.lastKey() + " was vetoed: " + vetoes.lastEntry().getValue()
        : "";
  }
}
