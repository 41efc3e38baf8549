package io.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/**
 * A reader from {@code clients/}, driven through a pipe. The one in C runs under the sanitizers.
 *
 * <p>A command is a line, with its arguments in hex: {@code attach TABLE}, {@code detach}, {@code
 * open}, {@code staleness}, {@code scan}, {@code names NAME...}, or {@code slices}, {@code get},
 * {@code batch}, {@code match} or {@code floats} with keys. The answer is a line whose last word is
 * the status.
 */
public final class ReaderProcess implements AutoCloseable {
  static final HexFormat HEX = HexFormat.of();

  private static final Path CLIENTS = Path.of("../clients").toAbsolutePath();

  public enum Language {
    C,
    PYTHON,
    GO;

    /** Builds its driver or its example in a folder, and returns the command for it. */
    ProcessBuilder build(Path built, String program) throws IOException {
      require("make");
      require("cc");
      String target =
          switch (this) {
            case C -> program;
            case PYTHON -> "libtidemark.so";
            case GO -> "libtidemark.a";
          };
      run(
          new ProcessBuilder(
              "make", "-j4", "-C", CLIENTS + "/c", "OUT=" + built, built + "/" + target));
      return switch (this) {
        case C -> new ProcessBuilder(built + "/" + program);
        case PYTHON -> {
          require("python3");
          var python =
              new ProcessBuilder(
                  "python3",
                  "-B",
                  CLIENTS
                      + (program.equals("driver")
                          ? "/python/test/driver.py"
                          : "/python/example.py"));
          python.environment().put("PYTHONPATH", CLIENTS + "/python");
          python.environment().put("TIDEMARK_LIBRARY", built + "/" + target);
          yield python;
        }
        case GO -> {
          require("go");
          String binary = built + "/go-" + program;
          var go =
              new ProcessBuilder(
                  "go",
                  "build",
                  "-buildvcs=false",
                  "-o",
                  binary,
                  program.equals("driver") ? "./internal/driver" : "./example");
          go.environment().put("CGO_LDFLAGS", "-L" + built);
          go.environment().put("GOCACHE", built + "/go-cache");
          if (!Files.exists(Path.of(binary))) {
            run(go.directory(CLIENTS.resolve("go").toFile()));
          }
          yield new ProcessBuilder(binary);
        }
      };
    }
  }

  private final Process process;
  private final Path errors;

  public ReaderProcess(Language language, Path built, Path shared, String... prefix)
      throws IOException {
    ProcessBuilder driver = language.build(built, "driver");
    driver.command().add(shared.toString());
    driver.command().addAll(0, List.of(prefix));
    errors = Files.createTempFile(built, "errors", "");
    process = driver.redirectError(errors.toFile()).start();
  }

  private static void require(String program) {
    if (Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .noneMatch(folder -> Files.isExecutable(Path.of(folder, program)))) {
      Assumptions.abort(program + " is not installed");
    }
  }

  /** Skips the test unless a command can run behind this one, which may need root. */
  public static void assumePossible(String... prefix) throws IOException {
    require(prefix[0]);
    var trial = new ProcessBuilder(Stream.concat(Stream.of(prefix), Stream.of("true")).toList());
    Assumptions.assumeTrue(trial.start().onExit().join().exitValue() == 0, "needs namespaces");
  }

  static String run(ProcessBuilder command) throws IOException {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }

  /** A row as the drivers write it. */
  public static String show(Tags tags) {
    if (tags == null) {
      return "none";
    }
    var text = new StringBuilder();
    for (var at = tags.cursor(); at.next(); ) {
      text.append(show(at.name(), at.value(), at.deadline()));
    }
    return text + ";";
  }

  static String show(byte[] name, byte[] value, long deadline) {
    return HEX.formatHex(name)
        + "="
        + HEX.formatHex(value)
        + "@"
        + (deadline == Deadlines.NEVER ? -1 : deadline)
        + ",";
  }

  public record Answer(String status, List<String> words) {
    public List<String> ok() {
      assertThat(status).isEqualTo("ok");
      return words;
    }

    public long number(int index) {
      return Long.parseLong(ok().get(index));
    }
  }

  public Answer ask(String command, String... arguments) {
    return ask(command, Stream.of(arguments).map(Model::bytes).toList());
  }

  Answer ask(String command, List<byte[]> arguments) {
    try {
      var out = process.outputWriter(UTF_8).append(command);
      for (byte[] argument : arguments) {
        out.append(' ').append(HEX.formatHex(argument));
      }
      out.append('\n').flush();
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw new AssertionError("the reader has died: " + Files.readString(errors));
      }
      List<String> words = List.of(line.split(" "));
      return new Answer(words.getLast(), words.subList(0, words.size() - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    int status = process.onExit().join().exitValue();
    assertThat(Files.readString(errors)).isEmpty();
    assertThat(status).isZero();
  }
}
