package io.tidemark.cli.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.RefusedException;
import io.tidemark.client.feed.Prover;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.follow.ClusterFollower;
import io.tidemark.follow.DirectWritesSource;
import io.tidemark.follow.DroppedTables;
import io.tidemark.follow.ErasuresBack;
import io.tidemark.follow.LoadsBack;
import io.tidemark.follow.PlacesBack;
import io.tidemark.follow.Rewrites;
import io.tidemark.follow.Upstream;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Credentials;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a follower until it is stopped. */
@Command(
    description = {
      "Keep this cluster level with another, exactly once: a standby, or the next release.",
      "An empty cluster first takes the other's table. Run it again to go on after any stop."
    },
    footer = {
      "",
      "Examples:",
      "  tidemark follow --from http://old-1:7402,http://old-2:7402,http://old-3:7402",
      "  tidemark follow --from $PRIMARY --reload    # a standby, which takes each night's table"
    })
public final class FollowCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "URL[,URL...]",
      description = "The HTTP addresses of the followed cluster's origins.")
  List<String> from;

  @Option(
      names = "--from-table",
      paramLabel = "NAME",
      description = "The followed cluster's table. Default: that of --table.")
  @Nullable TableName fromTable;

  @Option(
      names = "--from-credentials",
      paramLabel = "DIR",
      description = "Credentials for the followed cluster. Default: those of --credentials.")
  @Nullable Path fromCredentials;

  @Option(
      names = "--reload",
      description = "When the followed cluster changes its version, publish its table here.")
  boolean reload;

  @Option(
      names = "--drop-direct-writes",
      description = "Take a table although it lacks writes with no source that were made here.")
  boolean dropDirectWrites;

  @Option(
      names = "--allow-doubled-lines",
      description =
          "Go on although a followed file, named load or named writer has gone on in both clusters.")
  boolean allowDoubles;

  @Option(names = "--until-end", description = "Exit once the followed log's present end is saved.")
  boolean untilEnd;

  @Option(
      names = "--send-erasures-back",
      description =
          "For the way back from an upgrade: give the followed cluster this one's erasures, its places in followed files and a note of its direct writes, and exit once level.")
  boolean erasuresBack;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Credentials theirs =
        fromCredentials == null ? cluster.credentials() : Credentials.load(fromCredentials);
    try (var primary = new Origins(from, theirs);
        // With another name, the clusters do not mean the same tables by their names.
        var dropped =
            fromTable == null || fromTable.equals(cluster.table())
                ? new DroppedTables(primary, cluster.table(), this::connectTo, this::progress)
                : null) {
      try {
        return follow(theirs, dropped);
      } catch (RefusedException | Failure e) {
        if (dropped != null && !erasuresBack) {
          dropped.tryCopy(); // It may have ended because its table was dropped.
        }
        throw e;
      }
    }
  }

  private int follow(@Nullable Credentials theirs, @Nullable DroppedTables dropped)
      throws IOException, InterruptedException, ExecutionException {
    try (Origins origins = cluster.connect();
        var followed = new Origins(from, theirs)) {
      followed.table(fromTable == null ? origins.table() : fromTable);
      if (untilEnd || erasuresBack) {
        // A follower waits out any failure, and at a wrong address a script would never go on.
        ClusterFollower.requireTables(followed);
        List.of(origins, followed).forEach(each -> each.call(Call.get("/v1/status")));
      }
      var options = new ClusterFollower.Options(reload, dropDirectWrites, allowDoubles);
      var follower = new ClusterFollower(new Upstream(followed), origins, options, this::progress);
      if (erasuresBack) {
        return sendBack(follower, new Upstream(followed), origins);
      }
      try (var _ = untilEnd ? null : Prover.start(origins, Copy.SOURCE, follower::ends)) {
        if (dropped != null && !untilEnd) {
          dropped.start();
        }
        long position = follower.run(untilEnd);
        if (dropped != null) {
          dropped.copy();
        }
        Long due = new Upstream(origins).dueVersion();
        if (due != null) {
          progress(
              "version %d is not live here yet, so a backup or a standby of this cluster still gets an earlier table: see `tidemark rollout status`"
                  .formatted(due));
        }
        return result(
            Json.object("position", position),
            "Level with the followed cluster at its position %,d.".formatted(position));
      }
    }
  }

  private Origins connectTo(TableName table) throws IOException {
    return table.isDefault() ? cluster.connectToCluster() : cluster.connect(table).onlyLog(null);
  }

  private int sendBack(ClusterFollower follower, Upstream upstream, Origins origins)
      throws IOException, InterruptedException, ExecutionException {
    Rewrites.resume(upstream);
    follower.run(/* untilEnd= */ true);
    follower.bring(new PlacesBack(upstream, origins, allowDoubles).send());
    long loadsLeft = new LoadsBack(upstream, origins).send();
    ErasuresBack.Result done = new ErasuresBack(upstream, origins).send();
    DirectWritesSource direct = DirectWritesSource.place(upstream, origins);
    long position;
    do {
      position = follower.run(/* untilEnd= */ true);
    } while (direct != null && !direct.isCopied());
    String source = direct == null ? null : direct.name();
    if (direct != null) {
      progress(
          "in the followed cluster, the source %s stands for this one's direct writes"
              .formatted(source));
      if (!direct.retire()) {
        progress("as an admin there, run `tidemark sources retire %s`".formatted(source));
      }
    }
    String rest =
        done.unknown() == 0
            ? ""
            : " %,d more may differ there. They are in neither table and no longer in the log, so only their hashes are left: send their erase or unerase there again."
                .formatted(done.unknown());
    if (done.trimmed() > 0) {
      rest +=
          " %,d of them went without their tags that have a deadline, which release 0.3.0 cannot hold. Put those tags here again with no ttl, or remove them, and run this again."
              .formatted(done.trimmed());
    }
    boolean loadsOpen = loadsLeft > 0 && !allowDoubles;
    if (loadsOpen) {
      rest +=
          " %,d named loads have run here, and release 0.3.0 cannot take their bookmarks, so a retry there would save their lines again. Finish each here. Once no job can retry one, add --allow-doubled-lines."
              .formatted(loadsLeft);
    }
    result(
        Json.object(
            "position",
            position,
            "sent",
            done.sent(),
            "unknown",
            done.unknown(),
            "source",
            source,
            "trimmed",
            done.trimmed(),
            "loads_left",
            loadsLeft),
        "Sent back %,d keys.%s".formatted(done.sent(), rest));
    return done.unknown() == 0 && done.trimmed() == 0 && !loadsOpen ? 0 : 1;
  }
}
