package io.tidemark.publish.build;

import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.VersionChain;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What other builds have changed since a job read its version. Their deltas are replayed on that
 * version, each at its position. Where one is no longer kept, that version is compared with the
 * base instead. Safe on any thread.
 */
final class LaterBuilds implements Closeable {
  private record Value(ByteBuffer bytes, long deadline) {}

  /** What they did to one row. */
  private static final class Edit {
    private final Set<ByteBuffer> names = new HashSet<>();
    private boolean whole;
  }

  private final StoredChain read;
  private final Divergence divergence;
  private final int firstDelta;

  /** That of each of their deltas. */
  private final List<Long> times;

  /** {@code cut} holds the version that was read. */
  LaterBuilds(BuildSite site, Hold cut, long base, long position, Job job) throws IOException {
    VersionChain chain = Objects.requireNonNull(cut.chain());
    List<Transfer> deltas = deltas(site.versions(), cut.version(), chain.last().position());
    firstDelta = chain.deltas().size();
    times = deltas.stream().map(delta -> site.log().timeAt(delta.position())).toList();
    var all =
        new VersionChain(
            chain.snapshot(), Stream.concat(chain.deltas().stream(), deltas.stream()).toList());
    read = StoredChain.at(site, all, position, job);
    divergence = new Divergence(site, cut.version(), base, job);
  }

  /** Those that lead on from a version which stands at a position; none unless all are kept. */
  private static List<Transfer> deltas(Versions versions, long version, long position) {
    VersionHistory history = versions.history();
    var deltas = new ArrayList<Transfer>();
    long reached = history.buildBehind(version);
    for (Published build : history.buildsSince(version).orElse(List.of()).reversed()) {
      long from = reached;
      long after = deltas.isEmpty() ? position : deltas.getLast().position();
      Optional<Transfer> own =
          build.deltas().stream()
              .filter(delta ->
                  history.buildBehind(delta.base()) == from
                      && delta.position() >= after
                      && !versions.isLost(delta.manifest()))
              .findAny();
      if (own.isEmpty()) {
        return List.of();
      }
      deltas.add(own.get());
      reached = build.number();
    }
    return deltas;
  }

  /**
   * Applies their edits to one partition of the job's build, which stands where the base does.
   *
   * @param built the keys that the job gave a row
   */
  void keep(int partition, Keys built, Rows next, Rows base, long time) {
    var edits = new HashMap<EncodedRow, Edit>();
    Rows before =
        read.read(
            partition,
            divergence.in(partition),
            (delta, rows, apply) -> {
              if (delta < firstDelta) {
                apply.run();
                return;
              }
              var old = new Rows(rows.scope());
              rows.all().forEach(old::add);
              apply.run();
              compare(old, rows, times.get(delta - firstDelta), edits);
            });
    if (times.isEmpty()) {
      compare(before, base, time, edits);
    }
    edits.forEach((key, edit) -> {
      if (next.knows(key)) {
        next.set(
            key,
            edit.whole || !built.contains(key)
                ? base.get(key)
                : merged(key, next.at(key, time), base.at(key, time), edit.names));
      }
    });
  }

  private static void compare(Rows before, Rows after, long time, Map<EncodedRow, Edit> edits) {
    List<EncodedRow> changed =
        Stream.concat(
                before.all().stream().filter(row -> !after.has(row)),
                after.all().stream().filter(row -> before.knows(row) && before.get(row) == null))
            .toList();
    for (EncodedRow key : changed) {
      EncodedRow old = before.at(key, time);
      EncodedRow later = after.at(key, time);
      Map<ByteBuffer, Value> olds = tags(old);
      Map<ByteBuffer, Value> laters = tags(later);
      if ((old == null) != (later == null) || !olds.equals(laters)) {
        Edit edit = edits.computeIfAbsent(key, _ -> new Edit());
        Stream.concat(olds.keySet().stream(), laters.keySet().stream())
            .filter(name -> !Objects.equals(olds.get(name), laters.get(name)))
            .forEach(edit.names::add);
        edit.whole |= later == null;
      }
    }
  }

  /** The job's row, with these tags as the later row has them. */
  private static @Nullable EncodedRow merged(
      EncodedRow key, @Nullable EncodedRow own, @Nullable EncodedRow later, Set<ByteBuffer> names) {
    Map<ByteBuffer, Value> tags = tags(own);
    tags.keySet().removeAll(names);
    tags(later)
        .forEach((name, value) -> {
          if (names.contains(name)) {
            tags.put(name, value);
          }
        });
    if (tags.isEmpty() && (own == null || later == null)) {
      return tags(later).isEmpty() ? later : null;
    }
    var merged = new Tags.Builder();
    tags.forEach((name, value) ->
        merged.put(Counters.bytes(name), Counters.bytes(value.bytes), value.deadline));
    return EncodedRow.of(key.key(), merged.build());
  }

  private static Map<ByteBuffer, Value> tags(@Nullable EncodedRow row) {
    var tags = new HashMap<ByteBuffer, Value>();
    for (TagCursor tag = row == null ? Tags.EMPTY.cursor() : row.tags(); tag.next(); ) {
      tags.put(
          ByteBuffer.wrap(tag.name()), new Value(ByteBuffer.wrap(tag.value()), tag.deadline()));
    }
    return tags;
  }

  @Override
  public void close() throws IOException {
    divergence.close();
    read.close();
  }
}
