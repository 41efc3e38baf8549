package io.tidemark.server.routes;

import io.tidemark.api.status.TableServerList;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Request;
import io.tidemark.origin.control.FeatureGate.TableServer;
import io.tidemark.origin.parts.ServerReply;
import java.time.Duration;
import java.util.HexFormat;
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

  private record Called(NodeInfo build, long atNanos) {}

  /** By name, the one that called last at the end. */
  private final SequencedMap<String, Called> calls = new LinkedHashMap<>();

  synchronized void note(Request request) {
    String name = request.query(TableServerList.CALLER);
    if (name != null && name.length() <= NAME_CHARS && request.seesAllTables()) {
      calls.putLast(name.replaceAll("\\p{Cc}", "?"), new Called(build(request), System.nanoTime()));
      if (calls.size() > MOST) {
        calls.pollFirstEntry();
      }
    }
  }

  private static NodeInfo build(Request request) {
    String hex = request.query(TableServerList.BUILD);
    try {
      return hex == null
          ? ServerReply.FIRST_BUILD
          : NodeInfo.read(FieldReader.of(HexFormat.of().parseHex(hex)));
    } catch (IllegalArgumentException | MalformedException _) {
      throw ApiException.badRequest("build is not as a table server gives it");
    }
  }

  List<String> heard() {
    return builds().stream().map(TableServer::name).sorted().toList();
  }

  public synchronized List<TableServer> builds() {
    long now = System.nanoTime();
    calls.values().removeIf(call -> now - call.atNanos > REMEMBERED_NANOS);
    return calls.entrySet().stream()
        .map(each ->
            new TableServer(
                each.getKey(),
                each.getValue().build,
                Duration.ofNanos(now - each.getValue().atNanos)))
        .toList();
  }
}
