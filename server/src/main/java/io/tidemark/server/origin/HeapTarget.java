package io.tidemark.server.origin;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;

/**
 * The size under which ZGC tries to keep an origin's heap, and which it passes rather than stall. A
 * publish or an export makes gigabytes of garbage a second, most of which is dead at once.
 *
 * <p>A flag would not do, as the JVM refuses to start if it is above the heap's limit.
 */
public final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long BYTES = 2L << 30;

  private HeapTarget() {}

  /** For a process that is an origin and nothing else. An operator's own flag wins. */
  public static void set() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption option = jvm.getVMOption(OPTION);
    boolean chosen =
        option.getOrigin() != VMOption.Origin.DEFAULT
            && option.getOrigin() != VMOption.Origin.ERGONOMIC;
    if (!chosen && Long.parseLong(option.getValue()) > BYTES) {
      jvm.setVMOption(OPTION, Long.toString(BYTES));
    }
  }
}
