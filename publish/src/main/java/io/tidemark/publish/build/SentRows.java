package io.tidemark.publish.build;

import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Groups;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.rows.NameSample;
import io.tidemark.publish.upload.BuiltRows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import io.tidemark.publish.work.Workers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A finished upload, as the origin sees it: its rows are with the {@link Crew}. */
public final class SentRows implements BuiltRows {
  /**
   * What the uploaders say that they have sent.
   *
   * @param digest the sum of the hashes
   * @param excess see {@link UploadBlock#excess}; null from a command of 0.4.1
   */
  public record Sums(long rows, Digest digest, @Nullable Digest excess) {
    public Sums plus(Sums other) {
      return new Sums(
          rows + other.rows,
          digest.plus(other.digest),
          excess == null || other.excess == null ? null : excess.plus(other.excess));
    }
  }

  private final Crew crew;
  private final Sums sent;
  private final boolean changedOnly;
  private final UploadTask.Ended ended;
  private final LongPredicate named;

  /** {@code files} has how each file's places begin. */
  public SentRows(Crew crew, List<String> files, Sums sent, boolean changedOnly, Job job) {
    this.crew = crew;
    this.sent = sent;
    this.changedOnly = changedOnly;
    ended =
        crew.sum(
            new UploadTask.End(files, sent.rows(), sent.excess() != null),
            job,
            UploadTask.Ended::plus);
    if (changedOnly) {
      var filter = new KeyFilter(sent.rows());
      crew.each(new UploadTask.Named(), job, hashes -> Arrays.stream(hashes).forEach(filter::add));
      named = filter.predicate();
    } else {
      named = _ -> true;
    }
  }

  /** The sum of the rows' hashes. */
  public Digest digest() {
    return sent.digest().plus(ended.overLines());
  }

  public long uploadedBytes() {
    return ended.uploadedBytes();
  }

  /** Compares the shares' counts and sums with the uploaders', once every row has been read. */
  public void checkArrived(Job job) throws IOException {
    BuildTotals arrived = crew.sum(new UploadTask.Arrived(), job, BuildTotals::plus);
    if (arrived.rows() != sent.rows()) {
      throw new IOException(sent.rows() + " rows were sent, but " + arrived.rows() + " arrived");
    } else if (!arrived
        .digest()
        .equals(digest().plus(Objects.requireNonNullElse(sent.excess(), Digest.ZERO)))) {
      throw new IOException("the rows that arrived are not those that were read");
    }
  }

  /** Throws the refusal of a row that is past the limit. */
  public void refuseAsTooLarge(EncodedRow key, Job job) {
    crew.each(groups -> has(groups, key) ? new UploadTask.TooLarge(key) : null, job, _ -> {});
  }

  /** Gives the keys of about so many rows that have tags, and adds those tags' names. */
  public List<EncodedRow> sample(int rows, NameSample names, Job job) {
    var keys = new ArrayList<EncodedRow>();
    for (Groups next : crew.groups()) {
      int left = rows - keys.size();
      crew.each(
          groups -> left > 0 && groups.equals(next) ? new UploadTask.Sample(left) : null,
          job,
          (UploadTask.Sampled some) -> {
            keys.addAll(some.keys());
            some.names().forEach(names::add);
          });
    }
    return keys;
  }

  private static boolean has(Groups groups, EncodedRow key) {
    return groups.hasShard(Shards.of(key.hash()));
  }

  @Override
  public Weight weight() {
    return ended.weight();
  }

  @Override
  public boolean isChangedOnly() {
    return changedOnly;
  }

  @Override
  public LongPredicate mayKnow() {
    return named;
  }

  @Override
  public void look(
      Collection<EncodedRow> keys, int sampled, Workers workers, Job job, Consumer<Seen> results) {
    crew.each(
        groups -> {
          List<EncodedRow> own = keys.stream().filter(key -> has(groups, key)).toList();
          return own.isEmpty() ? null : new UploadTask.Look(own, sampled);
        },
        job,
        results);
  }

  /** How many the uploaders have sent, deletions included. */
  public long count() {
    return sent.rows();
  }
}
