package io.tidemark.cli.fleet;

import io.tidemark.api.status.TableServerList;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Groups;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "List the table servers and their groups, or move one's groups to the others.",
    footer = {
      "",
      "Examples:",
      "  tidemark table-servers list",
      "  tidemark table-servers remove ts4"
    })
public final class TableServersCommand extends Action {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** How long it waits for a server that has no part left to delete its chunks. */
  private static final Duration EMPTYING = Duration.ofMinutes(2);

  enum Verb {
    LIST,
    REMOVE
  }

  @Mixin ClusterOptions cluster;

  @Parameters(
      index = "0",
      paramLabel = "list|remove",
      arity = "0..1",
      description = "remove returns once the server's groups have three copies without it.")
  Verb verb = Verb.LIST;

  @Parameters(index = "1", paramLabel = "NAME", arity = "0..1", description = "The table server.")
  @Nullable String name;

  @Override
  public Integer call() throws IOException {
    if ((verb == Verb.LIST) != (name == null)) {
      throw usage("give `list` or `remove NAME`");
    }
    try (Origins origins = cluster.connectToCluster()) {
      TableServerList list = ask(origins, Call.get(TableServerList.PATH));
      if (name != null) {
        list = remove(origins, name, list);
      }
      return result(list, describe(list));
    }
  }

  private static TableServerList ask(Origins origins, Call call) {
    return Replies.as(TableServerList.class, Replies.tree(origins.call(call)));
  }

  private TableServerList remove(Origins origins, String server, TableServerList before) {
    if (!before.idle().contains(server)
        && before.servers().stream().noneMatch(each -> each.name().equals(server))) {
      throw new Failure(
          "there is no table server %s: `tidemark table-servers list` names them"
              .formatted(server));
    }
    for (int said = 0; ; LockSupport.parkNanos(PAUSE.toNanos())) {
      try {
        TableServerList list =
            ask(origins, Call.post(TableServerList.PATH + "/remove").query("name", server));
        int left =
            list.servers().stream()
                .filter(each -> each.name().equals(server))
                .mapToInt(each -> each.groups().size())
                .sum();
        if (left == 0) {
          return awaitEmpty(origins, server, list);
        } else if (left != said) {
          progress("waiting for the others to copy %d groups".formatted(left));
          said = left;
        }
      } catch (RefusedException e) {
        if (!e.code().equals("placement_moved")) {
          throw e;
        }
      }
    }
  }

  /** Its parts are safe by now, so this is no reason to fail. */
  private TableServerList awaitEmpty(Origins origins, String server, TableServerList moved) {
    TableServerList list = moved;
    long end = System.nanoTime() + EMPTYING.toNanos();
    while (keepingRows(list, server).anyMatch(each -> each.problem() == null)
        && System.nanoTime() < end) {
      LockSupport.parkNanos(PAUSE.toNanos());
      list = ask(origins, Call.get(TableServerList.PATH));
    }
    if (keepingRows(list, server).findAny().isPresent()) {
      progress(
          "its disk may still have rows: if you stop it now, destroy that, and run `tidemark forget %s`"
              .formatted(server));
    }
    return list;
  }

  private static Stream<TableServerList.Server> keepingRows(TableServerList list, String server) {
    return list.servers().stream()
        .filter(each -> each.name().equals(server) && Boolean.TRUE.equals(each.keepsRows()));
  }

  private static String describe(TableServerList list) {
    if (list.servers().isEmpty() && list.idle().isEmpty()) {
      return "No table server answers. `tidemark table-server` runs one.";
    }
    var columns = new Columns("SERVER", "TABLE", "ZONE", "STATE", "GROUPS");
    for (TableServerList.Server server : list.servers()) {
      columns.add(
          server.name(),
          server.table(),
          server.zone(),
          Objects.requireNonNullElse(
              server.problem(),
              server.removed() ? "removed" : server.full() ? "healthy, full" : "healthy"),
          Groups.of(server.groups())
              + (server.joining().isEmpty() ? "" : "; copying " + Groups.of(server.joining())));
    }
    list.idle().forEach(server -> columns.add(server, "none", "", "idle", "none"));
    return columns.toString();
  }
}
