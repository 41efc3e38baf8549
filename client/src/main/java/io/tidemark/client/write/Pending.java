package io.tidemark.client.write;

import io.tidemark.client.Saved;
import io.tidemark.core.Change;
import java.util.List;

/**
 * One caller's write, from the queue to its answer.
 *
 * @param deadlineNanos by {@link Carrier#nanos}
 */
record Pending(List<Change> changes, long bytes, long deadlineNanos, Answer<Saved> result) {}
