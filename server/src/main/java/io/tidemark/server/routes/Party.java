package io.tidemark.server.routes;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.node.http.ApiException;
import io.tidemark.publish.build.SentRows;
import io.tidemark.publish.work.Job;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The commands that upload one build: one, or each of its parts. The build starts once all are
 * there, and lasts only while all stay. Safe on any thread.
 */
final class Party {
  /** One command. {@code series} is the same for all its attempts. */
  record Member(PublishRequest asked, @Nullable String series, String sender) {}

  final Job job;

  /** Completes once it has all its members. */
  final CompletableFuture<Boolean> whole = new CompletableFuture<>();

  /** Completes once the rows may come, with the event that says where. */
  final CompletableFuture<Map<String, @Nullable Object>> opened = new CompletableFuture<>();

  /** Completes once all have come. */
  final CompletableFuture<List<SentRows.Sums>> sent = new CompletableFuture<>();

  /** The last event of every member. */
  final CompletableFuture<Object> last = new CompletableFuture<>();

  private final int size;
  private final NavigableMap<Integer, Member> members = new TreeMap<>();
  private final SequencedMap<Integer, SentRows.Sums> sums = new LinkedHashMap<>();
  private long joinedNanos = System.nanoTime();
  private boolean over;
  private volatile int withdrawn = -1;

  Party(int size, Job job) {
    this.size = size;
    this.job = job;
  }

  int size() {
    return size;
  }

  /** False if it is over, so that the member must start another. Uploaders count from 0. */
  synchronized boolean admits(int uploader, int of, Member member) {
    Member before = members.get(uploader);
    boolean returns =
        before != null && before.series() != null && before.series().equals(member.series());
    if (returns && whole.isDone()) {
      leave(uploader, before);
    }
    if (over || last.isDone()) {
      return false;
    }
    if (of != size
        || members.values().stream()
            .anyMatch(other -> !other.asked().isOfOneBuildWith(member.asked()))) {
      throw new ApiException(
          409,
          "parts_differ",
          "another command with this --id has another number of parts, another stamp or other options");
    } else if (before != null && !returns) {
      throw new ApiException(
          409,
          "part_repeated",
          "another command is uploading part %d of this build".formatted(uploader + 1));
    }
    for (Member other : members.values()) {
      Optional<String> difference = member.asked().readsOtherwiseThan(other.asked());
      if (difference.isPresent()) {
        throw new ApiException(
            409, "parts_differ", "another command with this --id has " + difference.get());
      }
    }
    members.put(uploader, member);
    joinedNanos = System.nanoTime();
    if (members.size() == size) {
      whole.complete(true);
    }
    return true;
  }

  /** Ends the build, if that has started. */
  @SuppressWarnings("ReferenceEquality") // Its next attempt may be equal, and have taken its place.
  synchronized void leave(int uploader, @Nullable Member member) {
    if (members.get(uploader) != member) {
      return;
    } else if (whole.isDone()) {
      over = true;
      job.cancel(
          size == 1
              ? "the work was cancelled"
              : "the command of part %d has gone".formatted(uploader + 1));
    } else {
      members.remove(uploader);
      over = members.isEmpty();
    }
  }

  synchronized boolean isOver() {
    return over;
  }

  /** The parts that it lacks, such as "2, 5". */
  synchronized String missing() {
    List<String> parts =
        IntStream.range(0, size)
            .filter(uploader -> !members.containsKey(uploader))
            .mapToObj(uploader -> Integer.toString(uploader + 1))
            .toList();
    return String.join(", ", parts.subList(0, Math.min(10, parts.size())))
        + (parts.size() > 10 ? " and more" : "");
  }

  synchronized Duration sinceLastJoined() {
    return Duration.ofNanos(System.nanoTime() - joinedNanos);
  }

  private static List<String> unfit(Member member) {
    return Objects.requireNonNullElse(member.asked().unfit(), List.of());
  }

  /**
   * That of the whole build, with every member's files in turn. Refuses an option that fits none.
   */
  synchronized PublishRequest request() {
    for (String complaint : unfit(members.firstEntry().getValue())) {
      if (members.values().stream().allMatch(member -> unfit(member).contains(complaint))) {
        throw ApiException.badRequest(complaint);
      }
    }
    return PublishRequest.ofParts(members.values().stream().map(Member::asked).toList());
  }

  synchronized List<String> senders() {
    return members.values().stream().map(Member::sender).toList();
  }

  /** Where a member's files start among those. */
  synchronized int firstFileOf(int uploader) {
    return members.headMap(uploader).values().stream()
        .mapToInt(member -> member.asked().files().size())
        .sum();
  }

  /** A member has sent all its rows. */
  synchronized void end(int uploader, SentRows.Sums own) {
    if (!members.containsKey(uploader) || sums.putIfAbsent(uploader, own) != null) {
      throw IntakeRoutes.noSuchUpload();
    }
    if (sums.size() == size) {
      sent.complete(List.copyOf(new TreeMap<>(sums).values()));
    }
  }

  /** The last to finish is asked to confirm the commit. */
  synchronized boolean confirms(int uploader) {
    return sums.size() == size && sums.lastEntry().getKey() == uploader;
  }

  /** A member's files are at fault. */
  void withdraw(int uploader) {
    withdrawn = uploader;
  }

  /** That member; -1 if there is none. */
  int withdrawn() {
    return withdrawn;
  }
}
