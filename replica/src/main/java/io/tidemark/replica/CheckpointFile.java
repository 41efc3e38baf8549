package io.tidemark.replica;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Groups;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The small file that names a checkpoint's manifests. Whatever touches the disk blocks. */
final class CheckpointFile {
  private static final String NAME = "checkpoint";
  private static final int FORMAT = 3;

  /**
   * What it says. A replica that takes over a shared table never loads the manifest, and learns
   * here which state that has.
   *
   * @param logId null if an earlier release wrote the file
   */
  record Saved(Step step, @Nullable UUID logId, long version, long position) {
    boolean isOf(@Nullable UUID log, EpochHistory history) {
      return Objects.equals(logId, log) && !step.commit().forksFrom(history);
    }
  }

  private final Disk disk;

  /** Counts adoptions, so that a checkpoint that was begun before one is not kept after it. */
  private volatile int era;

  /** The era of what is on the disk. The lock is held across disk access, so never on the loop. */
  private int savedEra;

  CheckpointFile(Disk disk) {
    this.disk = disk;
  }

  Optional<Saved> load() throws IOException {
    return Optional.ofNullable(disk.load(NAME))
        .map(bytes -> Decoder.whole(bytes, CheckpointFile::decode));
  }

  private static Saved decode(Decoder in) {
    int format = in.format(NAME, 1, FORMAT);
    if (format == FORMAT) {
      FieldReader fields = in.fields();
      var links = new ArrayList<>(List.of(fields.value(1, ChunkId::decode)));
      links.addAll(fields.messages(3, delta -> delta.value(1, ChunkId::decode)));
      Step step =
          Step.checkpoint(links, Groups.read(fields, 4))
              .committedIn(fields.message(2, EpochHistory::read));
      return new Saved(step, fields.optionalUuid(5), fields.uint(6), fields.uint(7));
    }
    Step step =
        Step.checkpoint(List.of(ChunkId.decode(in)))
            .committedIn(Step.publishedAt(format == 1 ? 0 : in.varint()));
    return new Saved(step, null, 0, 0);
  }

  int era() {
    return era;
  }

  /** On the loop: what was begun until now will not be saved. Returns the new era. */
  int endEra() {
    int next = era + 1;
    era = next;
    return next;
  }

  /** Does nothing if that era has ended. */
  synchronized Saved save(Saved saved, int begunIn) throws IOException {
    List<ChunkId> links = saved.step().manifests();
    var out = new Encoder().u8(FORMAT);
    var fields = new FieldWriter(out);
    fields
        .value(1, links.getFirst(), ChunkId::encode)
        .message(2, saved.step().commit()::write)
        .messages(3, links.subList(1, links.size()), (id, to) -> to.value(1, id, ChunkId::encode));
    Groups.of(saved.step().shards()).write(fields, 4);
    fields.uuid(5, saved.logId()).uint(6, saved.version()).uint(7, saved.position());
    if (begunIn == era) {
      disk.save(NAME, out.toBytes());
      savedEra = begunIn;
    }
    return saved;
  }

  synchronized void deleteIfBefore(int laterEra) throws IOException {
    if (savedEra < laterEra) {
      disk.delete(NAME);
      disk.sync();
    }
  }
}
