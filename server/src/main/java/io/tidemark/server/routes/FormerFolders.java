package io.tidemark.server.routes;

import io.tidemark.api.status.TableServerList;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The folders of one table's former logs that running table servers keep. No erasure reaches them,
 * but one may be the last copy, so only an adoption lets it go. Safe on any thread.
 */
public final class FormerFolders {
  /** A server tells each origin every few seconds. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MOST = 1000;
  private static final int BODY_BYTES = 1 << 20;

  /** {@code state} is null if the server does not know what the folder has. */
  record Folder(String server, UUID log, @Nullable HeldState state) {}

  private record Told(long nanos, boolean givenUp) {}

  private final Supplier<@Nullable UUID> ownLog;
  private final Map<Folder, Told> told = new HashMap<>();

  public FormerFolders(Supplier<@Nullable UUID> ownLog) {
    this.ownLog = ownLog;
  }

  public void register(HttpServer http) {
    http.post(
        TableServerList.FORMER_PATH,
        Permission.SERVE,
        request -> Response.json(note(read(request))));
  }

  private static Folder read(Request request) throws IOException {
    byte[] state = request.bytes(BODY_BYTES);
    try {
      return new Folder(
          request.requiredQuery(TableServerList.CALLER).replaceAll("\\p{Cc}", "?"),
          UUID.fromString(request.requiredQuery("former")),
          state.length == 0 ? null : HeldState.read(FieldReader.of(state)));
    } catch (IllegalArgumentException | MalformedException e) {
      throw ApiException.badRequest("`former` must be a log id, and the body its state");
    }
  }

  /** Whether the server is to delete it. */
  private synchronized boolean note(Folder folder) {
    UUID own = ownLog.get();
    if (own == null || own.equals(folder.log) || heard().size() > MOST) {
      return false;
    }
    Told before = told.get(folder);
    boolean givenUp = before != null && before.givenUp;
    told.put(folder, new Told(System.nanoTime(), givenUp));
    return givenUp;
  }

  synchronized List<Folder> heard() {
    told.values().removeIf(last -> System.nanoTime() - last.nanos > REMEMBERED_NANOS);
    return List.copyOf(told.keySet());
  }

  synchronized void giveUp(List<Folder> folders) {
    folders.forEach(folder -> told.put(folder, new Told(System.nanoTime(), true)));
  }

  /** The servers that keep any. */
  public List<String> servers() {
    return serversOf(heard(), _ -> true);
  }

  static List<String> serversOf(List<Folder> folders, Predicate<Folder> test) {
    return folders.stream().filter(test).map(Folder::server).distinct().sorted().toList();
  }
}
