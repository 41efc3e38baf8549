package io.tidemark.rig;

import io.tidemark.cli.LogLines;
import io.tidemark.rig.roles.SubscriberCommand;

/** {@code rig subscriber} without the rig's other commands, which cost time and memory to load. */
public final class SubscriberMain {
  private SubscriberMain() {}

  public static void main(String[] args) {
    LogLines.install();
    System.exit(Rig.commandLine(new SubscriberCommand(), System.getenv()).execute(args));
  }
}
