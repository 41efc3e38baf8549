package io.tidemark.publish.content;

import io.tidemark.api.publish.TagReport;
import io.tidemark.origin.control.NotAllowedException;
import java.util.HashMap;
import java.util.Map;

/** Adds up tallies and drops no family, or else refuses. For one thread. */
public final class ExactTally {
  /** A tag's counts, with its examples. */
  private static final int COUNTS_BYTES = 1000;

  private final Map<String, Family> families = new HashMap<>();
  private final long mostCounts;
  private long counts;

  public ExactTally(long heapBytes) {
    mostCounts = heapBytes / COUNTS_BYTES;
  }

  public void add(Tallier part) {
    part.families()
        .forEach((label, family) -> {
          Family old = families.get(label);
          Family sum = old == null ? family.trimmed() : old.plus(family);
          families.put(label, sum);
          counts += sum.names().size() + (old == null ? 1 : -old.names().size());
        });
    if (counts > mostCounts) {
      throw new NotAllowedException(
          "too_many_tags",
          "these versions differ in more kinds of tags than this origin has the memory to count: compare their exports");
    }
  }

  public TagReport report() {
    return TagTally.report(families, /* estimated= */ false);
  }
}
