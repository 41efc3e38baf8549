package io.tidemark.reads;

import io.tidemark.net.FileTrees;
import io.tidemark.reads.stores.Contender;
import io.tidemark.reads.stores.Kind;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.workload.WorkloadOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that measures each chosen store in a fresh JVM, so that none affects another. */
abstract class Measurement implements Callable<Integer> {
  /** Names the store that this JVM was started for. */
  private static final String STORE_PROPERTY = "reads.store";

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions workload;

  @Option(names = "--store", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<Kind> stores = List.of(Kind.TIDEMARK);

  @Option(names = "--runs", description = "How many JVMs to run for each store, in turn.")
  private int runs = 1;

  @Option(names = "--dir", description = "Where stores keep their files.")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--jvm", description = "A flag for the measured JVMs, as in --jvm=-XX:+UseZGC.")
  private List<String> jvmFlags = List.of();

  @Option(
      names = "--deadlines",
      description = "Give every tag of the table a deadline. Use with --rate 0.")
  private boolean deadlines;

  /** Measures a loaded store. */
  abstract void measure(Kind kind, Contender store, Dataset data) throws Exception;

  /** Flags beside the user's. Heaps get huge pages too, which speeds the stores that live there. */
  List<String> defaultJvmFlags() {
    return List.of("-XX:+UseTransparentHugePages", "-Xmx31g");
  }

  @Override
  public final Integer call() throws Exception {
    String own = System.getProperty(STORE_PROPERTY);
    if (own != null) {
      runHere(Kind.valueOf(own));
      return 0;
    }
    for (int run = 0; run < runs; run++) {
      for (Kind kind : stores) {
        var flags = new ArrayList<>(defaultJvmFlags());
        flags.add("-D" + STORE_PROPERTY + "=" + kind);
        flags.addAll(jvmFlags);
        List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
        if (new ProcessBuilder(Jvms.java(flags, Reads.class.getName(), arguments))
                .inheritIO()
                .start()
                .waitFor()
            != 0) {
          return 1;
        }
      }
    }
    return 0;
  }

  private void runHere(Kind kind) throws Exception {
    Path folder = Files.createTempDirectory(dir, "reads");
    try (Contender store = kind.create(folder)) {
      var data = new Dataset(workload.workload(), deadlines);
      store.load(data.snapshot());
      measure(kind, store, data);
    } finally {
      FileTrees.delete(folder);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void print(Kind kind, String format, Object... values) {
    System.out.printf(
        Locale.ROOT,
        "%-9s %s%n",
        kind.name().toLowerCase(Locale.ROOT),
        String.format(Locale.ROOT, format, values));
  }
}
