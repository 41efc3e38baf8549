package io.tidemark.cli.write;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.WriteSize;
import io.tidemark.cli.TablesAction;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.Pipeline;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.load.BookmarkClient;
import io.tidemark.load.Choice;
import io.tidemark.load.FeedProof;
import io.tidemark.load.FileFollower;
import io.tidemark.load.LoadBookmarks;
import io.tidemark.load.LogFolder;
import io.tidemark.load.NamedLoad;
import io.tidemark.load.PipeFollower;
import io.tidemark.load.Sender;
import io.tidemark.load.Spool;
import io.tidemark.load.UnnamedLoad;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves changes from JSON Lines. */
@Command(
    name = "write",
    description = {
      "Save changes from JSON Lines, one change a line, retrying safely.",
      "The whole input is checked first. Up to 100,000 changes and 16 MiB are saved all or nothing.",
      "Input with increments needs --name, unless it is standard input that fits in one write.",
      "Run again, a named load goes on where it stopped, or does nothing if it had finished."
    },
    footer = {
      "",
      "Examples:",
      "  tidemark write clicks.jsonl --name clicks-2027-01-05",
      "  echo '{\"op\": \"delete\", \"key\": \"user-17\"}' | tidemark write",
      "  tidemark write --follow feed.jsonl"
    })
public final class WriteCommand extends TablesAction {
  @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
  @Nullable Path file;

  @Option(
      names = "--follow",
      description =
          "Save lines as they arrive, until a bad one. A FILE is resumed, also after rotation.")
  boolean follow;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to retry a write. Default: 30s, besides up to 10m in which the origins load their tables or a large write crosses a slow link.")
  @Nullable Duration timeout;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      defaultValue = "",
      description =
          "Names this piece of work, so that it counts once. With --follow FILE, keeps apart machines that each have a file at that path.")
  String name;

  @Option(
      names = "--again",
      description =
          "Save all of the input under a name that is used. With --follow FILE, answers that the file at the path is new.")
  boolean again;

  @Option(
      names = "--resume",
      description =
          "The named input is mended or has grown: go on after the lines that are saved. With --follow FILE, accepts the reading that its question gave.")
  boolean resume;

  @Option(
      names = "--forget-oldest",
      description =
          "Take the name as new though it may be that of an old load of which the origins have no trace.")
  boolean forgetOldest;

  @Option(
      names = "--erased",
      paramLabel = "ask|skip|save",
      defaultValue = "ask",
      description =
          "What to do with a line that may be older than its key's erasure, after a restore or in a follower's backlog. Default: ${DEFAULT-VALUE}.")
  Erased erased;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file != null && Files.isDirectory(file)) {
      throw new Failure(file + " is a folder; give one file of JSON Lines");
    } else if (!timeout().isPositive()) {
      throw usage("--timeout must be positive");
    } else if (resume && again) {
      throw usage("--resume does not go with --again");
    }
    if (isForSeveral() && (follow || resume || again || isGiven("--name"))) {
      throw usage("several tables do not go with --follow, --name, --resume or --again");
    }
    cluster.urls(); // Wrong usage is told before any input is read.
    Path path = file == null || file.toString().equals("-") ? null : file.toAbsolutePath();
    // A file that has just been rotated may be missing for a moment.
    if (follow && path != null && (Files.isRegularFile(path) || Files.notExists(path))) {
      followFile(path);
    }
    try (InputStream in = path == null ? System.in : Files.newInputStream(path)) {
      if (follow) {
        followPipe(in);
      } else if (isForSeveral()) {
        return eraseInSeveral(in);
      } else {
        load(in, path);
      }
    }
    return 0;
  }

  /** TIDEMARK_NAME names nodes, and differs from pod to pod. So it names no load. */
  private String givenName() {
    return isGiven("--name") ? name : "";
  }

  private Choice choice() {
    return resume ? Choice.RESUME : again ? Choice.AGAIN : Choice.ASK;
  }

  private void followFile(Path given) throws IOException, InterruptedException {
    Path path = LogFolder.inRealFolder(given);
    try (Origins origins = cluster.connect()) {
      WriteSender sender = sender(origins);
      LoadBookmarks bookmarks = bookmarks(origins, sender, name);
      BookmarkClient own = bookmarks.ofFollower(path);
      if (!name.equals(givenName()) && own.read().note() == null) {
        throw usage(
            "TIDEMARK_NAME is set, and may be a node's. Say whose file this is: --name NAME if each machine has its own at this path, or --name '' if not");
      }
      try (var proof = new FeedProof(origins, path, own.name())) {
        new FileFollower(given, path, bookmarks, sender::log, proof, this::progress).run(choice());
      }
    }
  }

  private void followPipe(InputStream in) throws IOException {
    if (!givenName().isEmpty()) {
      try (Origins origins = cluster.connect()) {
        report(
            PipeFollower.follow(in, bookmarks(origins, sender(origins), name), choice()), !resume);
      }
    } else if (resume) {
      throw usage("a pipe cannot be resumed without --name");
    } else {
      progress(
          "a pipe cannot be resumed without --name; `write --follow FILE` goes on where it stopped");
      try (Origins origins = cluster.connect()) {
        report(PipeFollower.follow(in, sender(origins), timeout(), erased), true);
      }
    }
  }

  private void load(InputStream in, @Nullable Path path) throws IOException {
    try (var input = new Spool()) {
      input.fill(in);
      boolean named = !givenName().isEmpty();
      // A script that pipes in an increment means it each time, unless it meant to name it.
      boolean command = path == null && input.fitsOneWrite() && !isGiven("--name");
      if (!named && input.hasIncrements() && !command) {
        throw new Failure(
            "nothing was saved: this input has increments, which would count twice if it were written again. Add --name with a name for this piece of work, such as --name clicks-2027-01-05. Use the same name to retry it, and a new one for new work");
      } else if (!named && resume && input.fitsOneWrite()) {
        throw UnnamedLoad.nothingToResume();
      }
      requireTableForErasures(input);
      if (!named && !input.isEmpty() && path != null && isNamedFile(path)) {
        announceUnnamed(input, path);
      }
      awaitFeeds(new Backlogs(), input, cluster.table());
      boolean oneWrite = input.isEmpty() || (!named && input.fitsOneWrite());
      report(
          oneWrite
              ? saveInOneWrite(input, cluster.table(), nameOfLoad(path))
              : saveInPieces(input, path),
          oneWrite);
    }
  }

  /** An erasure is meant for a key wherever it is, unless it comes among one table's changes. */
  private void requireTableForErasures(Spool input) throws IOException {
    if (!input.hasErasures() || !cluster.tables().isEmpty()) {
      return;
    }
    var ops = EnumSet.noneOf(Change.Op.class);
    input.replay((_, change) -> ops.add(change.op()));
    if (Set.of(Change.Op.ERASE, Change.Op.UNERASE).containsAll(ops)
        && cluster.tableSpecs().size() > 1) {
      throw new Failure(
          "nothing was saved: this cluster has several tables. Add --all-tables to erase in all of them, or name each with --table");
    }
  }

  private Sender saveInPieces(Spool input, @Nullable Path path) throws IOException {
    Path regular = path != null && isNamedFile(path) ? path : null;
    try (Origins origins = cluster.connect()) {
      LoadBookmarks bookmarks = bookmarks(origins, sender(origins), givenName());
      return givenName().isEmpty()
          ? UnnamedLoad.save(input, bookmarks, choice(), this::progress)
          : new NamedLoad(input, regular, bookmarks, choice(), this::progress).save();
    } catch (UnavailableException e) {
      throw unanswered(e);
    }
  }

  private void announceUnnamed(Spool input, Path path) throws IOException {
    try (Origins origins = cluster.connect()) {
      UnnamedLoad.announce(input, path, bookmarks(origins, sender(origins), ""), choice());
    } catch (UnavailableException e) {
      throw unanswered(e);
    }
  }

  private static Failure unanswered(UnavailableException e) {
    return new Failure("no origin answered, and nothing more was saved: " + e.getCause(), e);
  }

  /** {@code /dev/stdin} can lead to a file that was removed, which no follower can reach. */
  private static boolean isNamedFile(Path path) throws IOException {
    try {
      return Files.isRegularFile(path) && Files.exists(path.toRealPath());
    } catch (NoSuchFileException removed) {
      return false;
    }
  }

  /** Only input with an erasure waits for the feeds. */
  private void awaitFeeds(Backlogs backlogs, Spool input, TableName table) throws IOException {
    if (input.hasErasures()) {
      try (Origins origins = cluster.connect(table)) {
        backlogs.await(origins);
      }
    }
  }

  /** No write spans tables, so this takes only what is meant for a key wherever it is. */
  private int eraseInSeveral(InputStream in) throws IOException {
    try (var input = new Spool()) {
      input.fill(in);
      input.replay((line, change) -> {
        if (change.op() != Change.Op.ERASE && change.op() != Change.Op.UNERASE) {
          throw new Failure(
              "line %d: only erase and unerase can go to several tables; nothing was saved"
                  .formatted(line));
        }
      });
      if (!input.fitsOneWrite()) {
        throw new Failure("nothing was saved: split the input, as " + WriteSize.TOO_LARGE);
      }
      var backlogs = new Backlogs();
      return forEach(
          knownTables(),
          table -> {
            awaitFeeds(backlogs, input, table);
            return outcome(saveInOneWrite(input, table, ""), true);
          });
    }
  }

  /**
   * It is drawn, as a hash of a short file could betray an erased key. What a script pipes in has
   * none, so that one revert takes back all of its commands.
   */
  private static String nameOfLoad(@Nullable Path path) {
    return path == null ? "" : Bookmark.OF_RUN + UUID.randomUUID().toString().replace("-", "");
  }

  private Sender saveInOneWrite(Spool input, TableName table, String load) throws IOException {
    try (Origins origins = cluster.connect(table).choosingLog(false)) {
      var pipeline =
          new Pipeline(sender(origins), Limits.WRITE_BYTES, timeout(), erased).named(load);
      try {
        String advice = input.hasIncrements() ? "; only a write with --name is safe to repeat" : "";
        var sender =
            new Sender((changes, _) -> () -> pipeline.submit(changes, 0).join(), true, advice);
        input.replay(sender::add);
        sender.flush();
        return sender;
      } finally {
        pipeline.close();
      }
    }
  }

  private Duration timeout() {
    return timeout == null ? WriteSender.DEFAULT_TIMEOUT : timeout;
  }

  private WriteSender sender(Origins origins) {
    WriteSender sender =
        WriteSender.loyal(origins, timeout == null ? WriteSender.DEFAULT_LOADING : Duration.ZERO);
    return follow ? sender.waitingWhileRestricted() : sender;
  }

  private LoadBookmarks bookmarks(Origins origins, WriteSender sender, String under) {
    Call earlier = Call.get(Bookmark.EARLIER_FOLLOWERS_PATH).retryFor(timeout());
    return new LoadBookmarks(
        under,
        each -> new BookmarkClient(sender, timeout(), each, erased, under),
        () ->
            Replies.as(LogCursors.class, Replies.tree(origins.call(earlier))).cursors().bookmarks(),
        forgetOldest);
  }

  private void report(Sender sender, boolean fresh) {
    Result saved = outcome(sender, fresh);
    result(saved.forPrograms(), saved.forPeople());
    out().flush();
  }

  private static Result outcome(Sender sender, boolean fresh) {
    Saved range = sender.range();
    if (range == null) {
      return new Result(
          Json.object("changes", 0, "first", null, "last", null),
          fresh ? "No changes to save" : "All of it was already saved");
    }
    return new Result(
        Json.object("changes", sender.count(), "first", range.first(), "last", range.last()),
        sender.count() == 1
            ? "Saved 1 change at position " + range.last()
            : "Saved %,d changes at positions %d to %d"
                .formatted(sender.count(), range.first(), range.last()));
  }
}
