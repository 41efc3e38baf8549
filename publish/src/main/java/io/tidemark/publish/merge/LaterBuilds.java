package io.tidemark.publish.merge;

import io.tidemark.api.publish.Guess;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.formats.BytesJson;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.merge.Descent.Kept;
import io.tidemark.publish.roll.DeltaChunk;
import io.tidemark.publish.roll.Misfits;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.roll.StoredChunks;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link BuildEdits} of the builds that a job has not seen. Safe on any thread. */
public final class LaterBuilds implements AutoCloseable {
  record Value(ByteBuffer bytes, long deadline) {}

  /** A row as a build left it at a position; null if it left none. */
  private record Left(long position, @Nullable EncodedRow row) {}

  /** What they did to one row. */
  private static final class Edit {
    private final Set<ByteBuffer> names = new HashSet<>();
    private final Set<ByteBuffer> prefixes = new HashSet<>();
    private boolean whole;
    private boolean changed;
    private long intactIn;

    /** By the last of them; null if its record does not say. */
    private @Nullable Left left;

    /** Whether the job has passed all of them, so that only these tags are theirs. */
    private boolean passed = true;

    private final List<BareRows.Entry> entries = new ArrayList<>();

    boolean has(ByteBuffer name) {
      return names.contains(name) || (!prefixes.isEmpty() && BuildEdits.isUnder(prefixes, name));
    }
  }

  /** What they did to one partition. */
  static final class Part {
    private final Map<EncodedRow, Edit> edits;
    private final Keys built;

    private Part(Map<EncodedRow, Edit> edits, Keys built) {
      this.edits = edits;
      this.built = built;
    }

    /** Whether nothing of the job's row counts. */
    boolean supplies(EncodedRow key) {
      Edit edit = edits.get(key);
      return edit != null && (edit.whole || !(edit.passed || built.contains(key)));
    }

    boolean supplies(EncodedRow key, ByteBuffer name) {
      Edit edit = edits.get(key);
      return edit != null && (edit.has(name) || supplies(key));
    }
  }

  private record Recorded(StoredChunks<DeltaChunk> edits, Kept build, long cutTime) {}

  private final Stamp stamp;
  private final BareRows bareRows;

  /** The rows that reverts have changed since. Only the base has those mended. */
  private final Divergence mended;

  private final List<Recorded> records = new ArrayList<>();

  /** By number, those of the versions with their intact rows that are still stored. */
  private final Map<Long, StoredChain> intact = new HashMap<>();

  LaterBuilds(
      RowSite site, List<Kept> builds, List<Published> reverts, Stamp stamp, long position, Job job)
      throws IOException {
    this.stamp = stamp;
    bareRows = new BareRows(site, stamp, job);
    long oldest = builds.stream().mapToLong(Kept::version).min().orElseThrow();
    mended =
        new Divergence(
            site,
            reverts.stream()
                .filter(revert -> revert.number() > oldest)
                .flatMap(revert -> Stream.ofNullable(revert.terms().edits()))
                .toList(),
            job);
    try {
      for (Kept build : builds.stream().sorted(Comparator.comparingLong(Kept::version)).toList()) {
        ChunkId edits = build.edits().manifest();
        records.add(
            new Recorded(
                new StoredChunks<>(site, edits, Chunks.Fetch.TABLE, job, DeltaChunk::unpack),
                build,
                build.cut() > site.catalog().logAfter() ? site.log().timeAt(build.cut()) : 0));
      }
      for (long version : builds.stream().map(Kept::intactIn).distinct().toList()) {
        VersionChain chain =
            site.versions().history().get(version).map(Published::chain).orElse(null);
        if (chain != null && !site.versions().hasLostChain(version)) {
          intact.put(version, StoredChain.at(site, chain, position, job));
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** {@code built} has the job's rows as it gave them. */
  Part read(int partition, Keys built, RollForward log) {
    Map<EncodedRow, Edit> edits = edits(partition, log);
    // A merge that changed nothing in a row does not keep the job from dropping it.
    edits.entrySet().removeIf(row -> !row.getValue().changed && !built.contains(row.getKey()));
    return new Part(edits, built);
  }

  /**
   * Applies their edits to one partition of the job's build, which stands where the base does.
   *
   * @param doubts hears of a row with no tags that could be empty or absent
   * @return the keys of the merged rows that are past the limit
   */
  List<EncodedRow> keep(
      int partition,
      Part part,
      Rows next,
      Rows base,
      RollForward log,
      Consumer<EncodedRow> doubts) {
    long time = log.time();
    Map<EncodedRow, Edit> edits = part.edits;
    var bare = new HashMap<EncodedRow, List<BareRows.Entry>>();
    var earlier = new HashMap<Long, Keys>();
    var recorded = new HashMap<Long, Keys>();
    Keys reverted = mended.in(partition);
    edits.forEach((key, edit) -> {
      if (!next.knows(key)) {
        return;
      }
      if (!part.supplies(key)) {
        Tags tags = merged(next.at(key, time), base.at(key, time), edit::has);
        if (tags.equals(Tags.EMPTY) && !part.built.contains(key)) {
          // The job has passed these edits. A replay would miss a later deletion that it has too.
          EncodedRow later = base.at(key, time);
          boolean exists = later != null && (next.at(key, time) != null || tags(later).isEmpty());
          next.set(key, exists ? EncodedRow.ofKey(key.key()) : null);
        } else if (tags.equals(Tags.EMPTY)) {
          bare.put(key, edit.entries);
        } else {
          next.set(key, EncodedRow.of(key.key(), tags));
        }
      } else if (edit.whole
          || edit.intactIn == Kept.NEWEST
          || reverted == null
          || reverted.contains(key)) {
        next.set(key, base.get(key));
      } else if (edit.left != null) {
        next.set(key, edit.left.row);
        recorded.computeIfAbsent(edit.left.position, _ -> new Keys()).add(key);
      } else {
        earlier.computeIfAbsent(edit.intactIn, _ -> new Keys()).add(key);
      }
    });
    EncodedRow doubted = bareRows.settle(partition, bare, part.built, next, base, log);
    if (doubted != null) {
      doubts.accept(doubted);
    }
    recorded.forEach((position, keys) -> {
      var rows = new Rows(keys);
      keys.all().forEach(key -> rows.set(key, next.get(key)));
      log.apply(partition, List.of(rows), List.of(Stamp.at(position)));
      keys.all().forEach(key -> next.set(key, rows.get(key)));
    });
    earlier.forEach((version, keys) -> {
      Rows rows = intactRows(version, partition, keys);
      keys.all().forEach(key -> next.set(key, rows.get(key)));
    });
    return edits.keySet().stream().filter(key -> Misfits.isOverfull(next.get(key))).toList();
  }

  private Map<EncodedRow, Edit> edits(int partition, RollForward log) {
    var edits = new HashMap<EncodedRow, Edit>();
    Map<EncodedRow, Written> direct =
        records.stream().anyMatch(record -> record.build.passed())
            ? directWrites(partition, log)
            : Map.of();
    for (Recorded record : records) {
      Kept build = record.build;
      DeltaChunk.Visitor collect =
          (entry, row) -> {
            EncodedRow key = EncodedRow.ofKey(row.key());
            long published = build.edits().position();
            if (BuildEdits.isWholeRow(entry)) {
              Edit edit = edits.get(key);
              if (edit != null && !build.passed()) {
                edit.left = new Left(published, BuildEdits.isAbsent(entry) ? null : row);
              }
              return;
            }
            boolean whole = entry.kind() == RowChunk.Kind.TOMBSTONE;
            Set<ByteBuffer> names = tags(row).keySet();
            Written written = direct.get(key);
            if (build.passed() && (written == null || written.row > published)) {
              names = written == null ? Set.of() : written.tagsBy(published, whole ? null : names);
              whole = false;
              if (names.isEmpty()) {
                return;
              }
            }
            Edit edit = edits.computeIfAbsent(key, _ -> new Edit());
            edit.whole |= whole;
            edit.changed |= !BuildEdits.onlyConfirms(row);
            edit.names.addAll(names);
            Map<ByteBuffer, Value> recorded =
                entry.kind() == RowChunk.Kind.TOMBSTONE ? null : tags(row);
            edit.entries.add(new BareRows.Entry(build, record.cutTime, recorded, names));
            if (!build.passed()) {
              edit.passed = false;
              edit.prefixes.addAll(BuildEdits.prefixes(row));
              edit.left = null;
              edit.intactIn = Math.max(edit.intactIn, build.intactIn());
            }
          };
      if (!build.passed() || !direct.isEmpty()) {
        record.edits.read(partition).forEach(chunk -> chunk.forEach(partition, collect));
      }
    }
    return edits;
  }

  /** The first positions at which direct writes replaced one row, and changed each of its tags. */
  private static final class Written {
    private final Map<ByteBuffer, Long> tags = new HashMap<>();
    private long row = Long.MAX_VALUE;

    /** Among these names, or with null among all. */
    Set<ByteBuffer> tagsBy(long position, @Nullable Set<ByteBuffer> names) {
      return tags.entrySet().stream()
          .filter(tag -> tag.getValue() <= position)
          .map(Map.Entry::getKey)
          .filter(name -> names == null || names.contains(name))
          .collect(Collectors.toSet());
    }
  }

  /** Those that the job lacks. The log applies them again, and so would undo their corrections. */
  private Map<EncodedRow, Written> directWrites(int partition, RollForward log) {
    var rows = new HashMap<EncodedRow, Written>();
    log.stretch(partition, null)
        .forEachPiece(piece -> {
          for (Logged logged : piece) {
            Change change = logged.change();
            if (logged.source().isEmpty() && stamp.lacks(logged) && !change.op().isListed()) {
              Written own =
                  rows.computeIfAbsent(EncodedRow.ofKey(change.key()), _ -> new Written());
              own.row = change.op().replaces() ? Math.min(own.row, logged.position()) : own.row;
              for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
                own.tags.putIfAbsent(ByteBuffer.wrap(tag.name()), logged.position());
              }
            }
          }
        });
    return rows;
  }

  private Rows intactRows(long version, int partition, Keys keys) {
    StoredChain stored = intact.get(version);
    if (stored == null) {
      throw new NotAllowedException(
          "base_replaced",
          "the build leaves out the row %s, which a later --changed-only build changed. Another whole build has since been merged into that row, and the origins no longer have it as it was in version %d. Give the row in the build, or build again from later offsets, or to keep nothing of later builds add %s"
              .formatted(
                  BytesJson.quote(keys.all().iterator().next().key()),
                  version,
                  Guess.OLDER.flag()));
    }
    return stored.read(partition, keys);
  }

  /** The job's tags, with these as the later row has them. */
  private static Tags merged(
      @Nullable EncodedRow own, @Nullable EncodedRow later, Predicate<ByteBuffer> names) {
    Map<ByteBuffer, Value> tags = tags(own);
    tags.keySet().removeIf(names);
    tags(later)
        .forEach((name, value) -> {
          if (names.test(name)) {
            tags.put(name, value);
          }
        });
    return encode(tags);
  }

  private static Tags encode(Map<ByteBuffer, Value> tags) {
    var encoded = new Tags.Builder();
    tags.forEach((name, value) ->
        encoded.put(Counters.bytes(name), Counters.bytes(value.bytes), value.deadline));
    return encoded.build();
  }

  static EncodedRow row(EncodedRow key, Map<ByteBuffer, Value> tags) {
    return EncodedRow.of(key.key(), encode(tags));
  }

  public static Map<ByteBuffer, Value> tags(@Nullable EncodedRow row) {
    var tags = new HashMap<ByteBuffer, Value>();
    for (TagCursor tag = row == null ? Tags.EMPTY.cursor() : row.tags(); tag.next(); ) {
      tags.put(
          ByteBuffer.wrap(tag.name()), new Value(ByteBuffer.wrap(tag.value()), tag.deadline()));
    }
    return tags;
  }

  @Override
  public void close() throws IOException {
    records.forEach(build -> build.edits.close());
    for (StoredChain stored : intact.values()) {
      stored.close();
    }
    mended.close();
    bareRows.close();
  }
}
