package io.tidemark.cli.pipeline;

import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.TagReport;
import io.tidemark.api.status.Words;
import io.tidemark.cli.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A publish's result in words. */
final class Summary {
  private static final int TAGS_SHOWN = 12;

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
                Words.bytes(result.rowBytes()),
                result.position()));
    if (result.base() != 0) {
      lines.add(
          "Against version %d: %,d rows added, %,d removed, %,d changed. The snapshot is %s, %s."
              .formatted(
                  result.base(),
                  result.added(),
                  result.removed(),
                  result.changed(),
                  Words.bytes(result.snapshotBytes()),
                  result.deltaBytes() == 0
                      ? "and a delta would save too little"
                      : "the delta " + Words.bytes(result.deltaBytes())));
    }
    if (result.tags() != null) {
      lines.addAll(tags(result.tags()));
    }
    lines.add(
        "A subscriber needs about %s of memory for it, and %s during the refresh."
            .formatted(
                Words.bytes(result.memoryBytes()), Words.bytes(result.refreshMemoryBytes())));
    lines.add(
        switch (result.seam()) {
          case "confirmed" -> "The seam audit confirmed the stamp: the build stands exactly there.";
          case "forced" -> "The seam audit was skipped.";
          default ->
              "The seam audit could not tell: nothing contradicts the stamp, but the build does not show that it is exact.";
        });
    if (result.notice() != null) {
      lines.add("Note: " + result.notice() + ".");
    }
    return String.join("\n", lines);
  }

  /** A line for each of the tags with the most rows, and one for each of its samples. */
  static List<String> tags(TagReport report) {
    var lines = new ArrayList<String>();
    for (TagReport.Tag tag : report.tags().subList(0, Math.min(TAGS_SHOWN, report.tags().size()))) {
      String counts =
          Stream.of(
                  Map.entry("gained by", tag.gained()),
                  Map.entry("lost by", tag.lost()),
                  Map.entry("changed in", tag.changed()))
              .filter(count -> count.getValue() > 0)
              .map(count ->
                  count.getKey()
                      + (report.estimated() ? " about " : " ")
                      + Words.count(count.getValue()))
              .collect(Collectors.joining(", "));
      lines.add("  %s: %s rows".formatted(tag.name(), counts));
      for (TagReport.Sample sample : tag.samples()) {
        lines.add(
            "    in %s, %s: %s -> %s"
                .formatted(
                    sample.key(),
                    sample.tag(),
                    Objects.requireNonNullElse(sample.before(), "none"),
                    Objects.requireNonNullElse(sample.after(), "none")));
      }
    }
    int more = report.tags().size() + report.unlisted() - TAGS_SHOWN;
    if (more > 0) {
      lines.add("  and %,d more tags or prefixes: see --json".formatted(more));
    }
    lines.replaceAll(Text::printable);
    return lines;
  }
}
