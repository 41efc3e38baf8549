package io.tidemark.cli.local;

import io.tidemark.cli.Main;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The command that starts another JVM on the same code, as {@code bin/tidemark} would. */
final class Jvm {
  private Jvm() {}

  /** Everything before the command's own arguments, with these files of {@code conf/jvm}. */
  static List<String> command(List<String> flagFiles) {
    Path home = Path.of(System.getProperty("tidemark.home", "")).toAbsolutePath();
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + home.resolve("conf/jvm/all"));
    flagFiles.forEach(file -> command.add("@" + home.resolve("conf/jvm").resolve(file)));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(flag -> flag.startsWith("-XX:AOTCache="))
        .forEach(command::add);
    String extra = System.getenv().getOrDefault("TIDEMARK_JAVA_OPTS", "");
    Arrays.stream(extra.split("\\s+")).filter(flag -> !flag.isEmpty()).forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    return command;
  }
}
