package io.tidemark.server.routes;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How long this process hangs before it exits, if it runs out of heap. It can send nothing then, so
 * that silence is all that tells a command that its build, and no kill, has ended the origin.
 */
final class LastSilence {
  /** 0 if the JVM's flags give it none. */
  static final long MILLIS = read();

  private LastSilence() {}

  private static long read() {
    String hook =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("OnOutOfMemoryError")
            .getValue();
    Matcher sleep = Pattern.compile("(?m)^sleep (\\d{1,4})$").matcher(hook);
    return sleep.find() ? 1000 * Long.parseLong(sleep.group(1)) : 0;
  }
}
