package io.tidemark.reads.stores;

import java.io.IOException;
import java.nio.file.Path;

/** The stores by the names that {@code --store} takes. */
public enum Kind {
  TIDEMARK,
  /** Tidemark's, read as an attached reader does. Its folder must be on a tmpfs. */
  ATTACHED,
  MAP,
  MAPS,
  ARRAYS,
  HOLLOW,
  HOLLOW_LISTS,
  SPARKEY,
  ROCKSDB,
  MAPPED;

  /** An empty store, with any files in the folder. */
  public Contender create(Path folder) throws IOException {
    return switch (this) {
      case TIDEMARK -> new TidemarkStore();
      case ATTACHED -> new TidemarkStore(folder.resolve("default.table"));
      case MAP -> new MapStore();
      case MAPS -> new ParsedStore.OfMaps();
      case ARRAYS -> new ParsedStore.OfArrays();
      case HOLLOW_LISTS -> new HollowLists(folder);
      case HOLLOW -> new HollowStore(folder);
      case SPARKEY -> new SparkeyStore(folder);
      case ROCKSDB -> new RocksStore(folder);
      case MAPPED -> new MappedStore(folder);
    };
  }
}
