package io.tidemark.cli.write;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Erased;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.Saved;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Json;
import io.tidemark.formats.Lines;
import io.tidemark.load.FeedProof;
import io.tidemark.load.FileFollower;
import io.tidemark.load.Followed;
import io.tidemark.load.Marker;
import io.tidemark.load.Openings;
import io.tidemark.load.Recording;
import io.tidemark.load.Run;
import io.tidemark.load.RunIndex;
import io.tidemark.load.Sender;
import io.tidemark.load.Spool;
import io.tidemark.transfer.Failure;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves changes from JSON Lines. */
@Command(
    name = "write",
    description = {
      "Save changes from JSON Lines, one change a line, retrying safely.",
      "The whole input is checked first. Up to 100,000 changes and 16 MiB are saved all or nothing.",
      "If a run does not finish, the next of the same bytes goes on from where it stopped.",
      "A file's increments are not saved a second time, unless you say so."
    },
    footer = {
      "",
      "Examples:",
      "  tidemark write changes.jsonl",
      "  echo '{\"op\": \"delete\", \"key\": \"user-17\"}' | tidemark write",
      "  tidemark write --follow feed.jsonl"
    })
public final class WriteCommand extends Action {
  @Mixin ClusterOptions cluster;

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
          "Keeps this input's progress apart from that of the same bytes or the same followed path.")
  String name;

  @Option(
      names = "--again",
      description = "Save all of the input, even if an earlier run has saved the same increments.")
  boolean again;

  @Option(
      names = "--resume",
      description =
          "The input is mended or has grown: go on after the lines that an earlier run has saved. With --follow, also: no rotated file was removed unread.")
  boolean resume;

  @Option(
      names = "--erased",
      paramLabel = "ask|skip|save",
      defaultValue = "ask",
      description =
          "After a restore, what to do with a line for a key that was erased since the backup. Default: ${DEFAULT-VALUE}.")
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
    cluster.urls(); // Wrong usage is told before any input is read.
    Path path = file == null || file.toString().equals("-") ? null : file.toAbsolutePath();
    // A file that has just been rotated may be missing for a moment.
    if (follow && path != null && (Files.isRegularFile(path) || Files.notExists(path))) {
      followFile(real(path));
    }
    try (InputStream in = path == null ? System.in : Files.newInputStream(path)) {
      if (follow && resume) {
        throw usage("a pipe cannot be resumed");
      } else if (follow) {
        progress("a pipe cannot be resumed; `write --follow FILE` goes on where it stopped");
        try (Writer writer = writer();
            var pipe = new Recording(in)) {
          report(follow(pipe, writer), true);
        }
      } else if (path != null && Files.isRegularFile(path)) {
        whole(in, path);
      } else {
        try (var pipe = new Recording(in)) {
          whole(pipe, path);
        }
      }
    }
    return 0;
  }

  private static Path real(Path path) throws IOException {
    return path.resolveSibling("").toRealPath().resolve(path.getFileName());
  }

  private void followFile(Path real) throws IOException, InterruptedException {
    try (Origins origins = cluster.connect()) {
      RunIndex runs = index(writeSender(origins), index -> index.ofFollower(real));
      if (!runs.name().equals(name)) {
        throw usage(
            "TIDEMARK_NAME is set, and may be a node's. Say whose file this is: --name NAME if each machine has its own at this path, or --name '' if not");
      }
      String bookmark = runs.ofFollower(real);
      try (var proof = new FeedProof(origins, real, bookmark)) {
        new FileFollower(real, runs.markers().apply(bookmark), runs, proof, again, this::progress)
            .run(resume);
      }
    }
  }

  /**
   * TIDEMARK_NAME also names nodes, and so differs from pod to pod. It counts only for an input
   * that has a bookmark under it.
   */
  private RunIndex index(WriteSender writeSender, Function<RunIndex, String> own) {
    Function<String, Marker> markers =
        bookmark -> new Marker(writeSender, timeout(), bookmark, erased);
    var named = new RunIndex(name, markers);
    return name.isEmpty()
            || isGiven("--name")
            || markers.apply(own.apply(named)).read().note() != null
        ? named
        : new RunIndex("", markers);
  }

  private void whole(InputStream in, @Nullable Path path) throws IOException, InterruptedException {
    try (var spool = new Spool()) {
      MessageDigest digest = sha256();
      try {
        read(new DigestInputStream(in, digest), spool::add);
      } catch (FormatException e) {
        throw new Failure(e.getMessage() + "; nothing was saved", e);
      }
      if (spool.isHarmlessToRepeat() && !resume) {
        try (Writer writer = writer()) {
          var sender = new Sender((changes, _) -> writer.write(changes).join(), true, "");
          spool.replay(sender::add);
          sender.flush();
          report(sender, true);
        }
      } else {
        try (Origins origins = cluster.connect()) {
          var writeSender = writeSender(origins);
          byte[] bytes = digest.digest();
          RunIndex runs = index(writeSender, index -> index.ofRun(bytes));
          // A script that pipes in an increment means it each time. A file is a load, to save once.
          boolean command = path == null && spool.fitsOneWrite();
          boolean meant = again || command;
          var repeat = resume ? Run.Repeat.RESUME : meant ? Run.Repeat.AGAIN : Run.Repeat.ASK;
          var run =
              new Run(
                  spool,
                  runs.ofRun(bytes),
                  runs.markers(),
                  runs.relatives(spool),
                  command || !spool.hasIncrements() ? null : runs.earlier(spool, path),
                  repeat,
                  this::progress);
          writeSender.onNewLog(run::onNewLog);
          run.save(
              () -> {
                if (spool.hasIncrements() && !again) {
                  requireUnfollowed(in, path, runs, !command);
                }
              },
              sender -> report(sender, false));
        }
      }
    }
  }

  private void requireUnfollowed(InputStream in, @Nullable Path path, RunIndex runs, boolean load)
      throws IOException {
    for (RunIndex each : Stream.of(runs, new RunIndex(name, runs.markers())).distinct().toList()) {
      if (in instanceof Recording pipe) {
        new Openings(each).requireNoCopy(pipe.soFar(), null, load, null);
      } else if (path != null) {
        Followed.requireNot(real(path), each);
      }
    }
  }

  /** Judges a followed pipe by what came before its first write, as it cannot wait for more. */
  private void requireUnfollowed(Recording pipe, List<Change> first) {
    try (pipe) {
      if (!again && first.stream().anyMatch(change -> change.op() == Change.Op.INCREMENT)) {
        try (Origins origins = cluster.connect()) {
          requireUnfollowed(pipe, null, index(writeSender(origins), _ -> Bookmark.OF_RUN), false);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Duration timeout() {
    return timeout == null ? WriteSender.DEFAULT_TIMEOUT : timeout;
  }

  private WriteSender writeSender(Origins origins) {
    return WriteSender.loyal(
        origins, timeout == null ? WriteSender.DEFAULT_LOADING : Duration.ZERO);
  }

  private Writer writer() {
    var builder = Writer.builder().origins(cluster.urls()).erased(erased);
    Optional.ofNullable(timeout).ifPresent(builder::timeout);
    Optional.ofNullable(cluster.credentialsFolder()).ifPresent(builder::credentials);
    Optional.ofNullable(cluster.logId()).ifPresent(builder::logId);
    return builder.connect();
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private void report(Sender sender, boolean fresh) {
    Saved range = sender.range();
    if (range == null) {
      result(
          Json.object("changes", 0, "first", null, "last", null),
          fresh ? "No changes to save" : "All of it was already saved");
    } else {
      result(
          Json.object("changes", sender.count(), "first", range.first(), "last", range.last()),
          sender.count() == 1
              ? "Saved 1 change at position " + range.last()
              : "Saved %,d changes at positions %d to %d"
                  .formatted(sender.count(), range.first(), range.last()));
    }
    out().flush();
  }

  private Sender follow(Recording in, Writer writer) throws IOException {
    Sender.Sink sink =
        (changes, _) -> {
          if (in.isOn()) {
            requireUnfollowed(in, changes);
          }
          return writer.write(changes).join();
        };
    var sender = new Sender(sink, false, "");
    var flushing =
        new FilterInputStream(in) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            if (available() == 0) {
              sender.flush(); // The read may wait for a long time.
            }
            return super.read(into, offset, length);
          }
        };
    try {
      read(flushing, sender::add);
    } catch (FormatException e) {
      sender.flush();
      throw new Failure(e.getMessage() + "; " + sender.saved(), e);
    }
    sender.flush();
    return sender;
  }

  private static void read(InputStream in, Spool.Visitor visitor) throws IOException {
    Lines.forEach(
        in,
        (line, bytes, offset, length) ->
            visitor.change(line, ChangeJson.parse(bytes, offset, length)));
  }
}
