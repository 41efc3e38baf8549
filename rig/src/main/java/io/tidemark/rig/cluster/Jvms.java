package io.tidemark.rig.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Spells the commands that start JVMs. */
public final class Jvms {
  private Jvms() {}

  /** The flags that {@code bin/tidemark} takes from these files of {@code conf/jvm}. */
  public static List<String> flags(String... files) {
    return Stream.of(files).map(file -> "@" + home().resolve("conf/jvm").resolve(file)).toList();
  }

  /** The checkout or release that this process was started from. */
  public static Path home() {
    return Path.of(System.getProperty("tidemark.home", "")).toAbsolutePath();
  }

  /** A {@code tidemark} command of this build. */
  public static List<String> tidemark(List<String> flags, List<String> arguments) {
    return java(flags, "io.tidemark.cli.Main", arguments);
  }

  /** A command that runs a class of this build on this JDK. */
  public static List<String> java(List<String> flags, String mainClass, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags("all"));
    command.add("-Dtidemark.home=" + home());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(flags);
    command.add(mainClass);
    command.addAll(arguments);
    return command;
  }
}
