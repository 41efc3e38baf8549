package io.tidemark.publish.work;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * The size under which ZGC tries to keep an origin's heap, and which it passes rather than stall.
 *
 * <p>While the heap grows, every thread that allocates may wait, and on memory that a virtual
 * machine has never touched that is long enough to cost an election. So the target is half of what
 * the heap starts with, which leaves room for a sudden load. An origin gets more only while it
 * builds or exports a table, or takes a flood of writes, as it would otherwise collect without
 * rest.
 *
 * <p>A flag would not do, as the JVM refuses to start if it is above the heap's limit.
 */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final HeapDemand DEMAND = new HeapDemand();

  private static boolean ours;
  private static long appliedBytes;

  private HeapTarget() {}

  /** For a process that is an origin and nothing else. An operator's own flag wins. */
  public static synchronized void set() {
    VMOption.Origin origin = jvm().getVMOption(OPTION).getOrigin();
    ours = origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC;
    apply();
  }

  /** To be called every second, with the size of the log. */
  public static synchronized void watchLog(long bytes) {
    DEMAND.onSecond(bytes);
    apply();
  }

  /** Notes that jobs have begun or ended, or hold more or less of the heap. */
  static synchronized void addJobs(int more, long bytes) {
    DEMAND.addJobs(more);
    DEMAND.addHeld(bytes);
    apply();
  }

  private static void apply() {
    if (ours && appliedBytes != DEMAND.bytes()) {
      appliedBytes = DEMAND.bytes();
      long limit = Long.parseLong(jvm().getVMOption("MaxHeapSize").getValue());
      jvm().setVMOption(OPTION, Long.toString(Math.min(limit, appliedBytes)));
    }
  }

  private static HotSpotDiagnosticMXBean jvm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
