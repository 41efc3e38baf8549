package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.fleet.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A release that does not exist yet: today's sources with what a release that only adds would add.
 * Its classes go first on a node's class path. It prints each addition that it receives, once, with
 * the name of the node that wrote it.
 */
final class LaterBuild {
  static final String RELEASE = NodeInfo.RELEASE + "-later";
  static final String FEATURE = "greetings";

  /** Proposes a command that only this build knows, and that needs the feature. */
  static final String ROUTE = "/v1/greet";

  /** The system property that names the node. */
  static final String NAME = "later.name";

  private static final String PROBE =
      """
      package io.tidemark.core;

      import io.tidemark.core.codec.FieldReader;
      import io.tidemark.core.codec.FieldWriter;

      public final class Later {
        private static final java.util.Set<String> SEEN = java.util.concurrent.ConcurrentHashMap.newKeySet();

        public static final ThreadLocal<Node> PEER = new ThreadLocal<>();

        public static void write(FieldWriter out) {
          out.string(900, System.getProperty("later.name"));
        }

        public static void read(String what, FieldReader in) {
          boolean relayed = PEER.get() != null && PEER.get().role() == Role.RELAY;
          String line = (relayed ? "a relay sent " : "received ") + what + " from " + in.string(900);
          if (in.has(900) && SEEN.add(line)) {
            System.err.println(line);
          }
        }

        public static byte[] message() {
          return FieldWriter.toBytes(out -> out.message(900, Later::write));
        }
      }
      """;

  private final Path sources;
  private final Set<String> files = new LinkedHashSet<>();

  private LaterBuild(Path sources) {
    this.sources = sources;
  }

  /** Returns the folder of its classes. */
  static Path compile(Path dir) throws IOException {
    var build = new LaterBuild(Files.createDirectories(dir.resolve("sources")));
    build.files.add(Files.writeString(build.sources.resolve("Later.java"), PROBE).toString());
    build.insert("core", "fleet/NodeInfo", "RELEASE = \"[^\"]*", "-later");
    build.addFields();
    build.addMessages();
    build.addFeature();

    Path classes = dir.resolve("classes");
    var args = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    args.addAll(List.of("-cp", System.getProperty("java.class.path")));
    args.addAll(build.files);
    assertThat(
            ToolProvider.getSystemJavaCompiler().run(null, null, null, args.toArray(String[]::new)))
        .isZero();
    return classes;
  }

  /** One in the tick, one in the health within a report, and one wherever a node is named. */
  private void addFields() throws IOException {
    for (String end : List.of("tree/Parent", "tree/Child")) {
      insert(
          "stream",
          end,
          "void onFrame\\(byte\\[] frame\\) \\{",
          "io.tidemark.core.Later.PEER.set(node);");
    }
    for (String type : List.of("Tick", "Health", "Node")) {
      insert("core", type, "public void write\\(FieldWriter out\\) \\{", "Later.write(out);");
      insert(
          "core",
          type,
          "static " + type + " read\\(FieldReader in\\) \\{",
          "Later.read(\"a field of " + type + "\", in);");
    }
  }

  /** One up the stream with each ping, and one down with each pong. */
  private void addMessages() throws IOException {
    String send = "link.send(io.tidemark.core.Later.message());";
    insert("stream", "tree/Parent", "private void ping\\(long now\\) \\{", send);
    insert("stream", "tree/Child", "case Up.Ping ping -> \\{", send);
    for (String type : List.of("Up", "Down")) {
      insert(
          "stream",
          "tree/" + type,
          "read\\(int kind, FieldReader in[^)]*\\) \\{",
          "if (kind == 900) io.tidemark.core.Later.read(\"a message\", in);");
    }
  }

  private void addFeature() throws IOException {
    insert(
        "core",
        "Features",
        "SUPPORTED =\\s",
        "java.util.stream.Stream.concat(java.util.stream.Stream.of(\"" + FEATURE + "\"), ");
    insert("core", "Features", "SUPPORTED =[^;]*", ".stream()).map(String::valueOf).toList()");
    insert(
        "origin",
        "control/Command",
        "readKind\\(int kind, FieldReader in\\) \\{",
        "if (kind == 900) { io.tidemark.core.Later.read(\"a command\", in); return new Barrier(); }");
    insert(
        "origin",
        "control/CommandSender",
        "class CommandSender \\{",
        """
        public CompletableFuture<byte[]> greet() {
          return raft.apply(new io.tidemark.core.codec.Encoder().u8(Command.FORMAT).raw(io.tidemark.core.Later.message()).toBytes());
        }
        """);
    insert(
        "server",
        "origin/OriginNode",
        "new TableRoutes\\([^;]*;",
        """
        http.post("%s", io.tidemark.net.tls.Permission.ADMIN, _ -> {
          io.tidemark.server.routes.ControlAnswers.await(
              java.util.concurrent.CompletableFuture.runAsync(() -> origin.features().require("%s"))
                  .thenCompose(_ -> origin.proposer().greet()));
          return io.tidemark.node.http.Response.json(java.util.Map.of());
        });
        """
            .formatted(ROUTE, FEATURE));
  }

  /** Adds code after the first match of a pattern in one of the product's source files. */
  private void insert(String module, String type, String pattern, String code) throws IOException {
    Path original = Path.of("..", module, "src/main/java/io/tidemark", module, type + ".java");
    Path copy = sources.resolve(original.getFileName());
    String source = Files.readString(files.add(copy.toString()) ? original : copy);
    var match = Pattern.compile(pattern).matcher(source);
    assertThat(match.find()).as("%s has %s", original, pattern).isTrue();
    Files.writeString(copy, new StringBuilder(source).insert(match.end(), code));
  }
}
