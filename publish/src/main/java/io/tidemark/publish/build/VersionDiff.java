package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.TagReport;
import io.tidemark.core.HeapShare;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Versions;
import io.tidemark.publish.content.ExactTally;
import io.tidemark.publish.content.Tallier;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Compares two stored versions exactly, with the log applied to both. */
public record VersionDiff(
    long from, long to, long position, long added, long removed, long changed, TagReport tags) {
  private record Part(Difference rows, Tallier tags) {}

  /** {@code time} is the Unix second by which tags have expired. */
  public static VersionDiff of(long from, long to, long time, BuildSite site, Job job)
      throws IOException {
    job.await(site.versions().sync());
    VersionChain first = chainOf(from, site.versions());
    VersionChain second = chainOf(to, site.versions());
    long head = job.await(site.versions().sync());
    try (var _ = LogLease.forChains(site, List.of(first, second), job);
        var olds = StoredChain.at(site, first, head, job);
        var news = StoredChain.at(site, second, head, job)) {
      var sum = new Difference[] {Difference.NONE};
      var tags = new ExactTally(HeapShare.BUILDS.bytes() / 8);
      site.workers()
          .eachPartition(
              job,
              "comparing",
              Partitions.COUNT,
              olds.weight().plus(news.weight()).copies(3),
              partition ->
                  () -> compare(olds.read(partition, null), news.read(partition, null), time),
              part -> {
                sum[0] = sum[0].plus(part.rows);
                tags.add(part.tags);
              });
      return new VersionDiff(
          from, to, head, sum[0].added(), sum[0].removed(), sum[0].changed(), tags.report());
    }
  }

  private static VersionChain chainOf(long version, Versions versions) {
    Published known =
        versions
            .history()
            .get(version)
            .orElseThrow(() ->
                new NotAllowedException(
                    "no_such_version",
                    "there is no version %d: see `tidemark versions`".formatted(version)));
    return Stream.concat(
            Stream.ofNullable(known.chain()),
            versions.past().eras().reversed().stream()
                .filter(era -> era.version() == version)
                .map(Past.Era::chain))
        .findFirst()
        .orElseThrow(() ->
            new NotAllowedException(
                "version_gone",
                "version %d is no longer stored. Those that were live since version %d are"
                    .formatted(
                        version,
                        versions.past().eras().stream()
                            .mapToLong(Past.Era::version)
                            .min()
                            .orElse(versions.history().next() - 1))));
  }

  private static Part compare(Rows base, Rows next, long time) {
    base.sweep(_ -> time);
    next.sweep(_ -> time);
    List<EncodedRow> keys = TagSample.differing(base, next, 1);
    long added = keys.stream().filter(key -> base.get(key) == null).count();
    long removed = keys.stream().filter(key -> next.get(key) == null).count();
    return new Part(
        new Difference(added, removed, keys.size() - added - removed, 0),
        TagSample.tally(keys, base, next, new Tallier(time, 1, true)));
  }
}
