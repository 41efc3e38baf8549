package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.StorePaths;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Failures;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableFile.Format;
import io.tidemark.net.OwnerOnly;
import io.tidemark.transfer.DurableFiles;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.WholeLines;
import io.tidemark.transfer.upload.StampFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that prints JSON Lines from an origin. It fails if they are cut short. */
abstract class LinesCommand extends Action {
  /** An origin may first have to sort hours of log, and says nothing meanwhile. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final int BUFFER = 1 << 18;

  @Mixin ClusterOptions cluster;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      converter = StorePaths.class,
      description =
          "Write to this file, which appears only once it is whole, and which only you can read.")
  @Nullable Path output;

  @Option(
      names = "--stamp",
      paramLabel = "PATH",
      converter = StorePaths.class,
      description = "Read up to the cut of this stamp file, or of the one in this folder.")
  @Nullable Path stamp;

  /** The log that the stamp files name. */
  private @Nullable String logId;

  /** The cuts, chains and points that the stamp files give, by the names of their parameters. */
  private final Map<String, @Nullable String> ties = new TreeMap<>();

  /** The position to read up to: the stamp's, or the one typed with a flag. */
  final @Nullable Long end(@Nullable Long typed, String flag) throws IOException {
    if (stamp != null && typed != null) {
      throw usage("give only one of --stamp and " + flag);
    }
    return stamp == null ? typed : Long.valueOf(position(stamp, ""));
  }

  /** {@code prefix} starts the names of the parameters that tie the position to its history. */
  final long position(Path stampPath, String prefix) throws IOException {
    StampFile file = StampFile.read(stampPath);
    if (file.offsets() != null) {
      throw new Failure(stampPath + " has offsets, which are no one position of the log");
    } else if (logId != null && !logId.equals(file.logId())) {
      throw new Failure("the two stamps were cut from different logs");
    }
    logId = file.logId();
    ties.put(prefix + "chain", file.chain());
    ties.put(prefix + "point", file.point());
    ties.put(prefix + "cut", file.cut());
    return file.position();
  }

  /** Copies the answer to the output, and returns the exit code. */
  final int print(Call plain) throws IOException {
    if (output != null && Files.isDirectory(output)) {
      throw usage(output + " is a folder: give --output a file's name");
    } else if (output != null && Format.byName(output).orElse(Format.JSONL) != Format.JSONL) {
      throw usage(
          "this writes JSON Lines, but the name "
              + output
              + " promises another format: end it in .jsonl");
    }
    Call call = WholeLines.counted(plain).query("log_id", logId).patience(PATIENCE);
    for (var tie : ties.entrySet()) {
      call = call.query(tie.getKey(), tie.getValue());
    }
    try (Origins origins = cluster.connect()) {
      origins.call(Call.get("/readyz")); // Passes over a frozen origin quickly.
      try (Reply reply = origins.open(call)) {
        String version = reply.header("Tidemark-Version");
        if (version != null) {
          progress("exporting version " + version);
        }
        InputStream lines = WholeLines.of(reply);
        return output == null ? show(lines) : save(lines, output);
      } catch (IOException e) {
        throw new Failure(
            "the output is incomplete (" + Failures.describe(e) + "): run the command again", e);
      }
    }
  }

  private int show(InputStream lines) throws IOException {
    var text = new InputStreamReader(lines, UTF_8);
    var buffer = new char[BUFFER];
    for (int count; (count = text.read(buffer)) >= 0; ) {
      out().write(buffer, 0, count);
      if (out().checkError()) {
        throw new IOException("standard output is closed or full");
      }
    }
    return 0;
  }

  private int save(InputStream lines, Path file) throws IOException {
    var bytes = new AtomicLong();
    DurableFiles.replace(
        file,
        out -> {
          try (OutputStream packed = TableFile.Packing.byName(file).pack(out)) {
            bytes.set(lines.transferTo(packed));
          }
        },
        OwnerOnly.FILE);
    return result(
        Json.object("file", file.toString(), "bytes", bytes.get()),
        "Wrote " + Text.printable(file.toString()) + ".");
  }
}
