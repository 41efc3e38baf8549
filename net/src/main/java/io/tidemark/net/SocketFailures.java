package io.tidemark.net;

import java.util.Objects;
import java.util.Set;

/** Reads the exceptions of sockets and of TLS. */
public final class SocketFailures {
  private static final String REFUSED_OURS = "it refused these credentials";
  private static final String REFUSED_THEIRS = "its authority is not in ca.crt";

  private SocketFailures() {}

  /** The innermost reason for a failure, with the libraries' codes put into words. */
  public static String describe(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName())
        .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
        .replaceFirst("^error:.*_ALERT_(.*CERTIFICATE.*|UNKNOWN_CA)", REFUSED_OURS)
        .replaceFirst("^unable to find valid certification path.*", REFUSED_THEIRS);
  }

  /** Whether one end does not trust the other's certificate, which trying again will not cure. */
  public static boolean isDistrust(Throwable failure) {
    return Set.of(REFUSED_OURS, REFUSED_THEIRS).contains(describe(failure));
  }
}
