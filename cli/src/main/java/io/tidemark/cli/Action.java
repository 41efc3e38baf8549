package io.tidemark.cli;

import io.tidemark.transfer.Failure;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command. It returns its exit code, or throws a {@link Failure} or a node's refusal. */
public abstract class Action implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  /** Whether {@code --json} was given, here or before a subcommand. */
  protected final boolean json() {
    CommandSpec parent = spec.parent();
    return json || (parent != null && parent.userObject() instanceof Action above && above.json());
  }

  /** Whether a flag is on the command line, and not taken from the environment. */
  protected final boolean isGiven(String flag) {
    return spec.commandLine().getParseResult().hasMatchedOption(flag);
  }

  /** Standard output. */
  protected final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  /** Prints the result for a program (a map, record or tree) or for people, and returns 0. */
  protected final int result(Object forPrograms, String forPeople) {
    out().println(json() ? Text.json(forPrograms) : forPeople);
    return 0;
  }

  /** One line on standard error. */
  protected final void progress(String line) {
    spec.commandLine().getErr().println(Text.printable(ClusterOptions.advised(spec, line)));
  }

  /** To be thrown for wrong usage, which exits with 2. */
  protected final CommandLine.ParameterException usage(String problem) {
    return new CommandLine.ParameterException(spec.commandLine(), problem);
  }
}
