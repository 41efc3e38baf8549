package io.tidemark.reads.stores;

import java.nio.file.Path;

/** The stores by the names that {@code --store} takes. */
public enum Kind {
  TIDEMARK,
  MAP,
  HOLLOW,
  SPARKEY,
  ROCKSDB,
  MAPPED;

  /** An empty store, with any files in the folder. */
  public Contender create(Path folder) {
    return switch (this) {
      case TIDEMARK -> new TidemarkStore();
      case MAP -> new MapStore();
      case HOLLOW -> new HollowStore(folder);
      case SPARKEY -> new SparkeyStore(folder);
      case ROCKSDB -> new RocksStore(folder);
      case MAPPED -> new MappedStore(folder);
    };
  }
}
