package io.tidemark.publish.upload;

import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Limits;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowChecker;
import io.tidemark.publish.work.Spill;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Consumer;

/** What has come of an upload, over all its attempts: rows in a spill, and their names. */
public final class Received implements Closeable {
  private static final int MAX_TEXT_BYTES = 16 * UploadNames.TEXT_BYTES;

  private final Spill spill;
  private volatile NameTable names = new NameTable(1, 0);

  /** Takes over the spill. */
  public Received(Spill spill) {
    this.spill = spill;
  }

  public Spill spill() {
    return spill;
  }

  /** Takes the next list of {@link UploadNames}. Safe on any thread. */
  public synchronized void addNames(byte[] list) {
    var in = new Decoder(list);
    Decoder.require(in.varint() == names.size() + 1, "a list of names is out of turn");
    while (in.hasMore()) {
      int length = in.upTo(Limits.TAG_NAME_BYTES);
      int id = names.size() + 1;
      Decoder.require(
          id <= NameTable.MAX_ID && names.textBytes() < MAX_TEXT_BYTES, "too many names");
      int name = in.skip(length);
      NameTable roomy = names.withRoomFor(id, length);
      // A later attempt names them again, and then no one id stands for a name.
      if (roomy.find(list, name, length, NameTable.hash(list, name, length)) != 0) {
        roomy = roomy.findingNothing();
      }
      roomy.add(id, list, name, length);
      names = roomy;
    }
  }

  /** How many ids are in use. */
  public synchronized int nameCount() {
    return names.size();
  }

  /** That of the names so far. */
  RowChecker.Order order() {
    return new RowChecker.Order(names);
  }

  /** Gives a visitor the records of each of the spill's segments that it is given. One thread. */
  Consumer<byte[]> reader(Consumer<UploadRecords> visitor) {
    var record = new UploadRecords();
    return segment -> {
      for (record.reset(segment, names); record.next(); ) {
        visitor.accept(record);
      }
    };
  }

  @Override
  public void close() throws IOException {
    spill.close();
  }
}
