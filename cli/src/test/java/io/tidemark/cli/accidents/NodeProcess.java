package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.Main;
import io.tidemark.cli.local.Jvm;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node as a process of its own, on three loopback ports in a row. */
final class NodeProcess implements AutoCloseable {
  static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  final Path dir;
  final int port;
  final List<String> jvmFlags = new ArrayList<>(List.of("-Xms64m", "-Xmx512m"));
  final List<String> args = new ArrayList<>();
  final Map<String, String> environment = new HashMap<>();
  Class<?> main = Main.class;

  /** Classes that take the place of this build's; null for none. */
  Path classesFirst;

  private Process process;

  NodeProcess(String role, String name, Path dir, int port) {
    this.dir = dir;
    this.port = port;
    args.addAll(List.of(role, "--name", name, "--dir", dir.toString()));
    args.addAll(List.of("--listen", "127.0.0.1:" + port, "--http", "127.0.0.1:" + (port + 2)));
  }

  static ConditionFactory soon() {
    return await().atMost(Duration.ofMinutes(1)).ignoreExceptionsInstanceOf(IOException.class);
  }

  NodeProcess start() throws IOException {
    String kind = args.getFirst().equals("follow") ? "transfer" : args.getFirst();
    var command = new ArrayList<>(Jvm.command(List.of(kind, "brief"), jvmFlags, main));
    if (classesFirst != null) {
      int path = command.indexOf("-cp") + 1;
      command.set(path, classesFirst + ":" + command.get(path));
    }
    command.addAll(args);
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of(dir + ".log").toFile()))
            .start();
    return this;
  }

  NodeProcess awaitReady() {
    soon().until(() -> send(request("/readyz")).statusCode() == 200);
    return this;
  }

  String url() {
    return "http://127.0.0.1:" + (port + 2);
  }

  JsonNode firstLine(String path) throws IOException, InterruptedException {
    return JSON.readTree(lines(path).getFirst());
  }

  List<String> lines(String path) throws IOException, InterruptedException {
    return send(request(path)).body().lines().toList();
  }

  JsonNode get(String path) throws IOException, InterruptedException {
    return JSON.readTree(send(request(path)).body());
  }

  HttpResponse<String> post(String path, String body) throws IOException, InterruptedException {
    return send(request(path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(url() + path)).timeout(Duration.ofSeconds(30));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int awaitExit() {
    soon().until(() -> !isAlive());
    return process.exitValue();
  }

  String log() throws IOException {
    return Files.readString(Path.of(dir + ".log"));
  }

  void signal(String name) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  /** Every write to a file past this many bytes fails. */
  void limitFileSize(String bytes) throws IOException, InterruptedException {
    var command = List.of("prlimit", "--pid=" + process.pid(), "--fsize=" + bytes + ":");
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  /** Lets it leave cleanly. */
  void stop() {
    process.destroy();
    process.onExit().join();
  }

  /** Kills it. */
  @Override
  public void close() {
    // onExit() goes by the id, which another process may have taken since this one ended.
    if (process != null && process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Links to the files that it has open, though they are deleted. Its heap is no such file. */
  List<Path> deletedFiles() throws IOException {
    var deleted = new ArrayList<Path>();
    try (var links = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/fd"))) {
      for (Path link : links) {
        try {
          String file = Files.readSymbolicLink(link).toString();
          if (file.endsWith(" (deleted)") && !file.startsWith("/memfd:java_heap")) {
            deleted.add(link);
          }
        } catch (NoSuchFileException _) {
          // It was closed meanwhile.
        }
      }
    }
    return deleted;
  }
}
