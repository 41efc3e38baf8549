package io.tidemark.reads.stores;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.row.RowEditor;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.PlainTableConfig;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** RocksDB set up for data in memory: mapped plain tables hashed on the whole key, with no log. */
final class RocksStore implements Contender {
  private static final int WHOLE_KEY_BYTES = 32;

  private final RocksDB db;
  private final WriteOptions writing;
  private final RowEditor editor = new RowEditor();

  RocksStore(Path folder) {
    RocksDB.loadLibrary();
    writing = new WriteOptions().setDisableWAL(true);
    try (var options = new Options()) {
      options
          .setCreateIfMissing(true)
          .setAllowMmapReads(true)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .useCappedPrefixExtractor(WHOLE_KEY_BYTES)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setTableFormatConfig(new PlainTableConfig().setBloomBitsPerKey(10))
          .setMaxOpenFiles(-1)
          .setMaxBackgroundJobs(4)
          .setMaxSubcompactions(4)
          .setDisableAutoCompactions(true);
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void load(Iterator<RowChunk> chunks) throws Exception {
    Rows.forEach(chunks, (key, tags) -> db.put(writing, key, tags));
    db.compactRange();
    db.enableAutoCompaction(List.of(db.getDefaultColumnFamily()));
  }

  @Override
  public void apply(List<Change> changes) {
    try {
      for (Change change : changes) {
        byte[] tags = Rows.edit(editor, db.get(change.key()), change);
        if (tags == null) {
          db.delete(writing, change.key());
        } else {
          db.put(writing, change.key(), tags);
        }
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Reader reader() {
    ReadOptions reading = new ReadOptions().setVerifyChecksums(false);
    var nothing = new byte[0];
    return new Reader() {
      @Override
      public boolean has(byte[] key) throws RocksDBException {
        return row(key, nothing) >= 0;
      }

      @Override
      public int row(byte[] key, byte[] into) throws RocksDBException {
        return db.get(reading, key, into);
      }
    };
  }

  @Override
  public void close() {
    db.close();
  }
}
