package io.tidemark.publish;

import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.Digest;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.SentRows;
import io.tidemark.publish.upload.Intake;
import io.tidemark.publish.upload.Received;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;

/** A publication and its one uploader, which sends each row to whoever takes its group. */
final class TestPublication implements AutoCloseable {
  final Publication publication;

  private final SequencedMap<Groups, Intake> intakes = new LinkedHashMap<>();

  TestPublication(BuildSite site, PublishRequest request, Job job) throws IOException {
    this(site, request, job, () -> null, new Preparation(site));
  }

  TestPublication(
      BuildSite site,
      PublishRequest request,
      Job job,
      Supplier<Received> earlier,
      Preparation preparation)
      throws IOException {
    publication =
        new Publication(
            site,
            request,
            List.of(job.sender()),
            job,
            new Intake.Head(earlier, () -> preparation.share(request.cut())));
    Crew crew = publication.crew();
    crew.servers()
        .forEach(builder ->
            intakes.put(
                builder.groups(), ((TestServers) site.remote()).intake(crew.nameOf(builder))));
    if (intakes.isEmpty()) {
      intakes.put(Groups.ALL, crew.intake());
    }
  }

  /** Each reads only the partitions of its own groups. */
  void add(byte[] slice) throws IOException {
    for (Intake intake : intakes.values()) {
      intake.add(0, slice);
    }
  }

  void addNames(byte[] list) throws IOException {
    for (Intake intake : intakes.values()) {
      intake.addNames(0, list);
    }
  }

  byte[] prints(int partition, Duration patience) {
    Groups own =
        intakes.keySet().stream()
            .filter(groups -> Partitions.isIn(groups, partition))
            .findAny()
            .orElseThrow();
    return intakes.get(own).prints(partition, patience);
  }

  int nameCount() {
    return intakes.firstEntry().getValue().nameCount();
  }

  boolean resumes() {
    return intakes.firstEntry().getValue().resumes();
  }

  Received interrupt() throws IOException {
    return intakes.firstEntry().getValue().interrupt();
  }

  PublishResult finish(long rows, String digest, String excess) throws IOException {
    return publication.finish(
        List.of(
            new SentRows.Sums(
                rows, Digest.parse(digest), excess == null ? null : Digest.parse(excess))));
  }

  @Override
  public void close() {
    publication.close();
  }
}
