package io.tidemark.reads.races;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Hands over to jcstress, which fails on a forbidden outcome. */
@Command(name = "races", description = "Runs the jcstress tests of views and the switch.")
public final class RacesCommand implements Callable<Integer> {
  @Option(names = "--mode", description = "A jcstress preset: sanity, quick, default or tough.")
  private String mode = "quick";

  @Option(names = "--cpus", description = "How many processors to use.")
  private int cpus = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(names = "--report", description = "The folder for jcstress's report.")
  private Path report = Path.of("target", "jcstress");

  @Override
  public Integer call() throws Exception {
    org.openjdk.jcstress.Main.main(
        new String[] {
          "-t",
          getClass().getPackageName(),
          "-m",
          mode,
          "-c",
          "" + cpus,
          "-r",
          report.toString(),
          "-jvmArgsPrepend",
          "--enable-native-access=ALL-UNNAMED"
        });
    return 0;
  }
}
