package io.tidemark.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.suite.Result.Outcome;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The JVM of one {@link Job}. Its arguments are the results' file, part, parts and classes. */
public final class Worker implements TestExecutionListener {
  private final TestPlan plan;
  private final Consumer<Result> results;
  private long lastNanos = System.nanoTime();

  private Worker(TestPlan plan, Consumer<Result> results) {
    this.plan = plan;
    this.results = results;
  }

  public static void main(String[] arguments) throws IOException {
    try (var file = new PrintStream(new FileOutputStream(arguments[0]), true, UTF_8)) {
      run(
          List.of(arguments).subList(3, arguments.length),
          Integer.parseInt(arguments[1]),
          Integer.parseInt(arguments[2]),
          result -> file.println(result.line()));
    }
    // Tests may have left threads running.
    System.exit(Fork.FINISHED);
  }

  static void run(List<String> classes, int part, int parts, Consumer<Result> results) {
    Launcher launcher = LauncherFactory.create();
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(classes.stream().map(DiscoverySelectors::selectClass).toList());
    TestPlan whole = launcher.discover(request.build());
    List<String> methods =
        whole.getRoots().stream()
            .flatMap(engine -> whole.getDescendants(engine).stream())
            .filter(test -> isMethod(test.getSource()))
            .map(TestIdentifier::getUniqueId)
            .sorted()
            .toList();
    PostDiscoveryFilter ours =
        test ->
            FilterResult.includedIf(
                !isMethod(test.getSource())
                    || partOf(test.getUniqueId().toString(), methods, parts) == part);
    TestPlan plan = launcher.discover(request.filters(ours).build());
    launcher.execute(plan, new Worker(plan, results));
  }

  /** The methods of a parameterized class are in no plan, and go to the first part. */
  private static int partOf(String method, List<String> planned, int parts) {
    return Math.max(0, planned.indexOf(method)) % parts;
  }

  private static boolean isMethod(Optional<TestSource> source) {
    return source.orElse(null) instanceof MethodSource;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    System.out.println("== " + test.getLegacyReportingName());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    var children = plan.getChildren(test);
    if (children.isEmpty()) {
      record(test, Outcome.SKIPPED, reason);
    }
    children.forEach(child -> executionSkipped(child, reason));
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    String detail = result.getThrowable().map(Throwable::toString).orElse("");
    switch (result.getStatus()) {
      case ABORTED -> {
        // Only a test that is expected to fail aborts with a cause, which is its failure.
        boolean failed = result.getThrowable().map(Throwable::getCause).isPresent();
        executionSkipped(test, (failed ? "failed as expected: " : "") + detail);
      }
      case FAILED -> {
        result.getThrowable().ifPresent(cause -> cause.printStackTrace(System.out));
        record(test, Outcome.FAILED, detail);
      }
      case SUCCESSFUL -> {
        if (test.isTest()) {
          record(test, Outcome.PASSED, detail);
        }
      }
    }
  }

  private synchronized void record(TestIdentifier test, Outcome outcome, String detail) {
    long now = System.nanoTime();
    long millis = (now - lastNanos) / 1_000_000;
    lastNanos = now;
    results.accept(
        new Result(outcome, millis, className(test), test.getLegacyReportingName(), detail));
  }

  private String className(TestIdentifier test) {
    return test.getSource().orElse(null) instanceof ClassSource source
        ? source.getClassName()
        : plan.getParent(test).map(this::className).orElse(test.getDisplayName());
  }
}
