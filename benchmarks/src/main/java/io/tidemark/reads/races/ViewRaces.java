package io.tidemark.reads.races;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import java.time.Duration;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/**
 * A reader against each thing that the writer does. Results are those of {@link SmallTable#read}.
 */
public final class ViewRaces {
  private static final Duration FOR_EVER = Duration.ofDays(100_000);

  private ViewRaces() {}

  /** A pinned view sees all of a write or none, while replaced rows are freed and reused. */
  @JCStressTest
  @Outcome(id = "0", expect = ACCEPTABLE, desc = "One whole state")
  @Outcome(expect = FORBIDDEN, desc = "A torn write, reused memory or a false expiry")
  @State
  public static class AgainstChanges {
    private static final SmallTable TABLE = new SmallTable(FOR_EVER);

    @Actor
    public void writer() {
      TABLE.increment();
    }

    @Actor
    public void reader(I_Result result) {
      result.r1 = TABLE.read();
    }
  }

  /** A view sees one version, while the old one is folded away. */
  @JCStressTest
  @Outcome(id = "0", expect = ACCEPTABLE, desc = "One whole version")
  @Outcome(expect = FORBIDDEN, desc = "Two versions, reused memory or a false expiry")
  @State
  public static class AgainstTheSwitch {
    private static final SmallTable TABLE = new SmallTable(FOR_EVER);

    @Actor
    public void writer() {
      TABLE.refresh();
      TABLE.increment();
    }

    @Actor
    public void reader(I_Result result) {
      result.r1 = TABLE.read();
    }
  }

  /** Every write expires the open views and reuses their rows at once. */
  @JCStressTest
  @Outcome(id = "0", expect = ACCEPTABLE, desc = "One whole state")
  @Outcome(id = "1", expect = ACCEPTABLE, desc = "Expired")
  @Outcome(expect = FORBIDDEN, desc = "Reused memory")
  @State
  public static class AgainstExpiry {
    private static final SmallTable TABLE = new SmallTable(Duration.ofNanos(1));

    @Actor
    public void writer() {
      TABLE.increment();
      TABLE.increment();
    }

    @Actor
    public void reader(I_Result result) {
      result.r1 = TABLE.read();
    }
  }
}
