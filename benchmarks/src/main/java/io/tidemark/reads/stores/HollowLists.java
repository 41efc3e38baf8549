package io.tidemark.reads.stores;

import com.netflix.hollow.core.index.HollowPrimaryKeyIndex;
import com.netflix.hollow.core.read.HollowBlobInput;
import com.netflix.hollow.core.read.engine.HollowBlobReader;
import com.netflix.hollow.core.read.engine.HollowReadStateEngine;
import com.netflix.hollow.core.read.engine.list.HollowListTypeReadState;
import com.netflix.hollow.core.read.engine.object.HollowObjectTypeReadState;
import com.netflix.hollow.core.schema.HollowListSchema;
import com.netflix.hollow.core.schema.HollowObjectSchema;
import com.netflix.hollow.core.schema.HollowObjectSchema.FieldType;
import com.netflix.hollow.core.write.HollowBlobWriter;
import com.netflix.hollow.core.write.HollowListTypeWriteState;
import com.netflix.hollow.core.write.HollowListWriteRecord;
import com.netflix.hollow.core.write.HollowObjectTypeWriteState;
import com.netflix.hollow.core.write.HollowObjectWriteRecord;
import com.netflix.hollow.core.write.HollowWriteStateEngine;
import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hollow with the smallest schema that we found: parallel lists of shared names and shared values,
 * each value a number or bytes. It only finds and matches.
 */
public final class HollowLists implements Contender {
  private final Path snapshot;
  private final Path delta;
  private final HollowReadStateEngine engine = new HollowReadStateEngine();
  private @Nullable HollowPrimaryKeyIndex index;

  public HollowLists(Path folder) {
    snapshot = folder.resolve("snapshot");
    delta = folder.resolve("delta");
  }

  @Override
  public void load(Iterator<RowChunk> chunks) throws Exception {
    produce(chunks, null);
    readSnapshot();
  }

  public void readSnapshot() throws IOException {
    try (var in = open(snapshot)) {
      new HollowBlobReader(engine).readSnapshot(in);
    }
    Files.delete(snapshot);
    index = new HollowPrimaryKeyIndex(engine, "Row", "key");
  }

  /** Moves on to the next version. Hollow keeps the arrays that it replaces, to use them again. */
  public void applyDelta() throws IOException {
    Objects.requireNonNull(index).listenForDeltaUpdates();
    try (var in = open(delta)) {
      new HollowBlobReader(engine).applyDelta(in);
    }
  }

  private static HollowBlobInput open(Path blob) throws IOException {
    return HollowBlobInput.serial(new BufferedInputStream(Files.newInputStream(blob)));
  }

  /** Writes a snapshot, and the delta that leads to a next version if there is one. */
  public void produce(Iterator<RowChunk> chunks, @Nullable Iterator<RowChunk> next)
      throws Exception {
    var producer = new HollowWriteStateEngine();
    Rows.forEach(chunks, adder(producer)::accept);
    try (var out = new BufferedOutputStream(Files.newOutputStream(snapshot), 1 << 20)) {
      new HollowBlobWriter(producer).writeSnapshot(out);
    }
    if (next != null) {
      producer.prepareForNextCycle();
      Rows.forEach(next, adder(producer)::accept);
      try (var out = new BufferedOutputStream(Files.newOutputStream(delta), 1 << 20)) {
        new HollowBlobWriter(producer).writeDelta(out);
      }
    }
  }

  private static void declare(HollowWriteStateEngine producer) {
    var rowSchema = new HollowObjectSchema("Row", 3);
    rowSchema.addField("key", FieldType.BYTES);
    rowSchema.addField("names", FieldType.REFERENCE, "Names");
    rowSchema.addField("values", FieldType.REFERENCE, "Values");
    var nameSchema = new HollowObjectSchema("Name", 1);
    nameSchema.addField("text", FieldType.BYTES);
    var valueSchema = new HollowObjectSchema("Value", 2);
    valueSchema.addField("number", FieldType.LONG);
    valueSchema.addField("text", FieldType.BYTES);
    producer.addTypeState(new HollowObjectTypeWriteState(nameSchema));
    producer.addTypeState(new HollowObjectTypeWriteState(valueSchema));
    producer.addTypeState(new HollowListTypeWriteState(new HollowListSchema("Names", "Name")));
    producer.addTypeState(new HollowListTypeWriteState(new HollowListSchema("Values", "Value")));
    producer.addTypeState(new HollowObjectTypeWriteState(rowSchema));
  }

  /** Adds rows by their keys and tags. For one thread. */
  public static BiConsumer<byte[], byte[]> adder(HollowWriteStateEngine producer) {
    if (producer.getSchemas().isEmpty()) {
      declare(producer);
    }
    var row = new HollowObjectWriteRecord((HollowObjectSchema) producer.getSchema("Row"));
    var name = new HollowObjectWriteRecord((HollowObjectSchema) producer.getSchema("Name"));
    var value = new HollowObjectWriteRecord((HollowObjectSchema) producer.getSchema("Value"));
    return (key, tags) -> {
      var names = new HollowListWriteRecord();
      var values = new HollowListWriteRecord();
      for (var tag = new TagCursor().reset(tags, 0, tags.length); tag.next(); ) {
        name.reset();
        name.setBytes("text", tag.name());
        names.addElement(producer.add("Name", name));
        value.reset();
        long number = Wanted.number(tag);
        value.setLong("number", number);
        if (!Long.toString(number).equals(MapStore.text(tag.value()))) {
          value.setBytes("text", tag.value());
        }
        values.addElement(producer.add("Value", value));
      }
      row.reset();
      row.setBytes("key", key);
      row.setReference("names", producer.add("Names", names));
      row.setReference("values", producer.add("Values", values));
      producer.add("Row", row);
    };
  }

  @Override
  public boolean takesChanges() {
    return false;
  }

  @Override
  public long memoryBytes() {
    return engine.calcApproxDataSize() + Objects.requireNonNull(index).approxHeapFootprintInBytes();
  }

  @Override
  public Reader reader() {
    HollowPrimaryKeyIndex keys = Objects.requireNonNull(index);
    return new Reader() {
      @Override
      public boolean has(byte[] key) {
        return keys.getMatchingOrdinal((Object) key) >= 0;
      }

      @Override
      public int row(byte[] key, byte[] into) {
        throw new UnsupportedOperationException("this store only finds and matches");
      }

      @Override
      public Matcher matcher(Wanted wanted) {
        return HollowLists.this.matcher(keys, wanted);
      }
    };
  }

  private Matcher matcher(HollowPrimaryKeyIndex keys, Wanted wanted) {
    var rows = (HollowObjectTypeReadState) engine.getTypeState("Row");
    var names = (HollowObjectTypeReadState) engine.getTypeState("Name");
    var values = (HollowObjectTypeReadState) engine.getTypeState("Value");
    var nameLists = (HollowListTypeReadState) engine.getTypeState("Names");
    var valueLists = (HollowListTypeReadState) engine.getTypeState("Values");
    var flags = new boolean[names.maxOrdinal() + 1];
    for (int name = 0; name < flags.length; name++) {
      flags[name] = wanted.names.contains(MapStore.text(names.readBytes(name, 0)));
    }
    return key -> {
      int row = keys.getMatchingOrdinal((Object) key);
      if (row < 0) {
        return -1;
      }
      long answer = 0;
      int list = rows.readOrdinal(row, 1);
      for (int i = 0, size = nameLists.size(list); i < size; i++) {
        if (flags[nameLists.getElementOrdinal(list, i)]) {
          answer +=
              1 + values.readLong(valueLists.getElementOrdinal(rows.readOrdinal(row, 2), i), 0);
        }
      }
      return answer;
    };
  }
}
