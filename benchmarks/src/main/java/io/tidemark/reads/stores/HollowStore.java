package io.tidemark.reads.stores;

import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.HollowBlobInput;
import com.netflix.hollow.core.read.engine.HollowBlobReader;
import com.netflix.hollow.core.read.engine.HollowReadStateEngine;
import com.netflix.hollow.core.read.engine.object.HollowObjectTypeReadState;
import com.netflix.hollow.core.schema.HollowObjectSchema;
import com.netflix.hollow.core.write.HollowBlobWriter;
import com.netflix.hollow.core.write.HollowObjectTypeWriteState;
import com.netflix.hollow.core.write.HollowObjectWriteRecord;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import io.tidemark.core.RowChunk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Hollow's read state with a primary key index, below its generated API and with inline fields. */
public final class HollowStore implements Contender {
  private static final String TYPE = "Row";
  private static final int TAGS_FIELD = 1;

  private final Path snapshot;
  private final HollowReadStateEngine engine = new HollowReadStateEngine();
  private @Nullable HollowPrimaryKeyIndex index;

  HollowStore(Path folder) {
    snapshot = folder.resolve("snapshot");
  }

  @Override
  public void load(Iterator<RowChunk> chunks) throws Exception {
    produce(chunks);
    try (var in = HollowBlobInput.serial(new BufferedInputStream(Files.newInputStream(snapshot)))) {
      new HollowBlobReader(engine).readSnapshot(in);
    }
    Files.delete(snapshot);
    index = new HollowPrimaryKeyIndex(engine, TYPE, "key");
  }

  /** Adds rows by their keys and tags. For one thread. */
  public static BiConsumer<byte[], byte[]> adder(HollowWriteStateEngine producer) {
    var schema = new HollowObjectSchema(TYPE, 2);
    schema.addField("key", HollowObjectSchema.FieldType.BYTES);
    schema.addField("tags", HollowObjectSchema.FieldType.BYTES);
    if (producer.getSchemas().isEmpty()) {
      producer.addTypeState(new HollowObjectTypeWriteState(schema));
    }
    var row = new HollowObjectWriteRecord(schema);
    return (key, tags) -> {
      row.reset();
      row.setBytes("key", key);
      row.setBytes("tags", tags);
      producer.add(TYPE, row);
    };
  }

  private void produce(Iterator<RowChunk> chunks) throws Exception {
    var producer = new HollowWriteStateEngine();
    Rows.forEach(chunks, adder(producer)::accept);
    try (var out = new BufferedOutputStream(Files.newOutputStream(snapshot), 1 << 20)) {
      new HollowBlobWriter(producer).writeSnapshot(out);
    }
  }

  @Override
  public boolean takesChanges() {
    return false;
  }

  @Override
  public Reader reader() {
    var rows = (HollowObjectTypeReadState) engine.getTypeState(TYPE);
    HollowPrimaryKeyIndex keys = Objects.requireNonNull(index);
    return new Reader() {
      @Override
      public boolean has(byte[] key) {
        return keys.getMatchingOrdinal((Object) key) >= 0;
      }

      @Override
      public int row(byte[] key, byte[] into) {
        int ordinal = keys.getMatchingOrdinal((Object) key);
        return ordinal < 0 ? -1 : copy(rows.readBytes(ordinal, TAGS_FIELD), into);
      }
    };
  }
}
