package io.tidemark.cli.rehearsal;

import io.tidemark.cli.LogLines;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs a sidecar as {@link Nodes} does, and a {@link Drill} each with large rows and small ones.
 */
public final class Host {
  private Host() {}

  /** The arguments are the rehearsal's folder and the origin's URL. */
  public static void main(String[] args) throws Exception {
    LogLines.install();
    new Drill(60).run();
    new Drill(2).run();
    Nodes.runSidecar(Path.of(args[0]), "host", List.of(args[1]));
    Commands.finish();
  }
}
