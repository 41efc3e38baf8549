package io.tidemark.publish.build;

import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Decoder;
import io.tidemark.core.Limits;
import io.tidemark.core.NameTable;
import java.io.Closeable;
import java.io.IOException;

/** What has come of an upload, over all its attempts: rows in a spill, and their names. */
public final class Received implements Closeable {
  private static final int MAX_TEXT_BYTES = 16 * UploadNames.TEXT_BYTES;

  private final Spill spill;
  private volatile NameTable names = NameTable.spellingOnly(1, 0);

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
      NameTable roomy = names.withRoomFor(id, length);
      roomy.add(id, list, in.skip(length), length);
      names = roomy;
    }
  }

  /** How many ids are in use. */
  public synchronized int nameCount() {
    return names.size();
  }

  /** Walks the records of one of the spill's segments. */
  UploadRecords records(byte[] segment) {
    return new UploadRecords(segment, names);
  }

  @Override
  public void close() throws IOException {
    spill.close();
  }
}
