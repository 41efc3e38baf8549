package io.tidemark.cli.pipeline;

import io.tidemark.server.origin.publish.PublishResult;
import java.util.ArrayList;

/** A publish's result in words. */
final class Summary {
  private Summary() {}

  static String of(PublishResult result) {
    var lines = new ArrayList<String>();
    lines.add(
        "%s %,d rows, %s, rolled forward to position %d."
            .formatted(
                result.version() == null
                    ? "Dry run, nothing published:"
                    : "Published version " + result.version() + ":",
                result.rows(),
                size(result.rowBytes()),
                result.position()));
    if (result.base() != 0) {
      lines.add(
          "Against version %d: %,d rows added, %,d removed, %,d changed. The delta is %s, the snapshot %s."
              .formatted(
                  result.base(),
                  result.added(),
                  result.removed(),
                  result.changed(),
                  size(result.deltaBytes()),
                  size(result.snapshotBytes())));
    }
    lines.add(
        "A subscriber needs about %s of memory for it, and %s during the refresh."
            .formatted(size(result.memoryBytes()), size(result.refreshMemoryBytes())));
    lines.add(
        switch (result.seam()) {
          case "confirmed" -> "The seam audit confirmed the stamp.";
          case "forced" -> "The seam audit was skipped.";
          default -> "The seam audit could not tell: the build shows too little of the log.";
        });
    return String.join("\n", lines);
  }

  private static String size(long bytes) {
    return bytes >= 1e9
        ? "%.1f GB".formatted(bytes / 1e9)
        : bytes >= 1e6 ? "%.1f MB".formatted(bytes / 1e6) : "%.1f kB".formatted(bytes / 1e3);
  }
}
