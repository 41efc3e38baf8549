package io.tidemark.publish.upload;

import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import io.tidemark.publish.work.Workers;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** The rows of an upload, as the seam's audit looks at them. Safe on any thread. */
public interface BuiltRows {
  /** How many tags the audit takes its odds from. */
  int REFERENCE_TAGS = 100_000;

  /**
   * What one partition has for some keys.
   *
   * @param unknown those that a build of changed rows says nothing of
   * @param references any of its rows, until there have been {@link #REFERENCE_TAGS}
   */
  record Seen(List<EncodedRow> rows, List<EncodedRow> unknown, List<EncodedRow> references) {}

  /** About what reading all of it brings into memory. */
  Weight weight();

  boolean isChangedOnly();

  /** Tells by a key's hash whether a read may know the key. The result is safe on any thread. */
  LongPredicate mayKnow();

  /** Looks keys up. From the partition {@code sampled} on, it need read no other rows. */
  void look(
      Collection<EncodedRow> keys, int sampled, Workers workers, Job job, Consumer<Seen> results);
}
