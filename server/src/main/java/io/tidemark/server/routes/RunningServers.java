package io.tidemark.server.routes;

import io.tidemark.api.status.TableServerList;
import io.tidemark.node.http.Request;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The table servers that have lately asked this origin for the list of tables. Until a table is
 * placed, that is all that an origin hears of them. Safe on any thread.
 */
public final class RunningServers {
  /** A server asks each origin every few seconds. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(20).toNanos();

  private static final int MOST = 1000;
  private static final int NAME_CHARS = 255;

  /** By name, the one that called last at the end. */
  private final SequencedMap<String, Long> calledNanos = new LinkedHashMap<>();

  synchronized void note(Request request) {
    String name = request.query(TableServerList.CALLER);
    if (name != null && name.length() <= NAME_CHARS && request.seesAllTables()) {
      calledNanos.putLast(name.replaceAll("\\p{Cc}", "?"), System.nanoTime());
      if (calledNanos.size() > MOST) {
        calledNanos.pollFirstEntry();
      }
    }
  }

  synchronized List<String> heard() {
    calledNanos.values().removeIf(nanos -> System.nanoTime() - nanos > REMEMBERED_NANOS);
    return calledNanos.keySet().stream().sorted().toList();
  }
}
