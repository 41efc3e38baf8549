package io.tidemark.cli.local;

import io.tidemark.cli.Main;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The command that starts another JVM on the same code, as {@code bin/tidemark} would. */
public final class Jvm {
  private Jvm() {}

  /** Everything before a node's own arguments, with these files of {@code conf/jvm}. */
  static List<String> command(List<String> flagFiles) {
    var flags = new ArrayList<String>();
    String caches = System.getProperty("tidemark.caches");
    if (caches != null) {
      String kind = flagFiles.contains("origin") ? "origin" : "nodes";
      flags.add("-XX:AOTCache=" + caches + "-" + kind + ".aot");
    }
    String extra = System.getenv().getOrDefault("TIDEMARK_JAVA_OPTS", "");
    Arrays.stream(extra.split("\\s+")).filter(flag -> !flag.isEmpty()).forEach(flags::add);
    return command(flagFiles, flags, Main.class);
  }

  /** Everything before a class's own arguments, with these files and then these flags. */
  public static List<String> command(List<String> flagFiles, List<String> flags, Class<?> main) {
    Path home = Path.of(System.getProperty("tidemark.home", "")).toAbsolutePath();
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("conf/jvm/all"));
    flagFiles.forEach(file -> command.add("@" + home.resolve("conf/jvm").resolve(file)));
    command.addAll(flags);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    return command;
  }
}
