package io.tidemark.bulk;

import io.tidemark.core.Groups;
import io.tidemark.core.io.Disk;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The folder of all manifests: which are in use, and which may go. Every call may block. Names are
 * deleted under the lock, and their room is freed outside it.
 */
final class ChunkStore {
  private static final String DRAFT = "draft-";
  private static final Pattern OWN = Pattern.compile("([0-9a-f]{64}|" + DRAFT + "\\d+)\\.\\w+");
  private static final int PROBE_BYTES = 2 * Blocks.BYTES;

  private static final class Use {
    final ChunkFile file;
    int users;

    Use(ChunkFile file) {
      this.file = file;
    }
  }

  /** A draft that holds the chunks of some instalments, in place of files of their own. */
  static final class Pool {
    private @Nullable ChunkFile draft;

    /** Takes over one use of the draft. Without one, it makes its own when that is first needed. */
    Pool(@Nullable ChunkFile draft) {
      this.draft = draft;
    }
  }

  private final Disk disk;
  private final Map<ChunkId, Pool> pools = new ConcurrentHashMap<>();
  private final Map<String, Set<ChunkId>> inherited = new ConcurrentHashMap<>();
  private final Map<String, Use> inUse = new HashMap<>();
  private Set<String> unwanted = new HashSet<>();
  private volatile Set<String> ended = Set.of();
  private volatile Set<String> spare = Set.of();

  /** Those of the spare ones that have been seen to. */
  private final Set<String> bare = new HashSet<>();

  private long drafts;

  ChunkStore(Disk disk) {
    this.disk = disk;
  }

  /** A manifest's files, which need not exist. They are not deleted before their release. */
  synchronized ChunkFile acquire(ChunkId manifest) {
    return use(manifest.toString());
  }

  /** Empty files for a manifest whose name is not known yet. */
  synchronized ChunkFile draft() throws IOException {
    // An earlier process's drafts may be large, and are left to the sweep.
    Set<String> taken = names();
    String name;
    do {
      name = DRAFT + drafts++;
    } while (taken.contains(name));
    return use(name);
  }

  synchronized void release(ChunkFile file) {
    Use use = Objects.requireNonNull(inUse.get(file.name()));
    if (--use.users == 0) {
      inUse.remove(file.name());
      file.close();
    }
  }

  /** Gives a synced draft its manifest's name, unless that is taken. */
  synchronized boolean promote(ChunkFile draft, ChunkId manifest) throws IOException {
    String name = manifest.toString();
    if (inUse.containsKey(name) || names().contains(name)) {
      return false;
    }
    boolean promoted = handOver(draft, manifest, ChunkFile.SUFFIXES);
    disk.sync();
    return promoted;
  }

  /** Gives a pool's chunks to a manifest, unless that has files already. */
  synchronized void handOver(Pool pool, ChunkId manifest) throws IOException {
    if (pool.draft != null) {
      handOver(pool.draft, manifest, List.of(ChunkFile.CHUNKS, ChunkFile.INDEX));
    }
  }

  private boolean handOver(ChunkFile draft, ChunkId manifest, List<String> suffixes)
      throws IOException {
    ChunkFile heir = acquire(manifest);
    try {
      boolean handedOver = draft.handOver(heir, suffixes);
      if (handedOver) {
        inherited.put(heir.name(), draft.chunks());
      }
      return handedOver;
    } finally {
      release(heir);
    }
  }

  /** Gives, once, the chunks that a manifest got from this process's draft. Does not block. */
  Set<ChunkId> takeInherited(ChunkId manifest) {
    return Objects.requireNonNullElse(inherited.remove(manifest.toString()), Set.of());
  }

  /** Says where an instalment's chunks are kept, unless that has been said. Does not block. */
  void pool(ChunkId instalment, Pool pool) {
    pools.putIfAbsent(instalment, pool);
  }

  /** The draft that has this manifest's chunks, to be released; null unless it is an instalment. */
  @Nullable ChunkFile acquirePooled(ChunkId manifest) throws IOException {
    if (!pools.containsKey(manifest)) {
      return null;
    }
    synchronized (this) {
      Pool pool = pools.get(manifest);
      if (pool == null) {
        return null;
      } else if (pool.draft == null) {
        pool.draft = draft();
      }
      return use(pool.draft.name());
    }
  }

  /** Ends a pool, and leaves its draft to the sweep. */
  synchronized void dissolve(Pool pool) {
    pools.values().removeIf(pool::equals);
    if (pool.draft != null) {
      release(pool.draft);
      pool.draft = null;
    }
  }

  /** Deletes a pool's draft at once, unless an instalment of it is still being read. */
  void discard(Pool pool) throws IOException {
    Runnable rest = () -> {};
    synchronized (this) {
      ChunkFile draft = pool.draft;
      dissolve(pool);
      if (draft != null && !inUse.containsKey(draft.name())) {
        rest = unlink(draft.name());
      }
    }
    rest.run();
  }

  /**
   * Deletes what has been unused and unwanted since the sweep before, so that an owner has time to
   * name what it has just fetched or written.
   *
   * @param retained null to keep all but abandoned drafts
   */
  void sweep(@Nullable Set<String> retained) throws IOException {
    for (String name : mark(retained)) {
      unlinkIfStillUnwanted(name).run();
    }
    for (String name : spare) {
      unlinkRows(name).run();
    }
  }

  /** See {@link Bulk#shed}. Does not block. */
  void shed(Set<ChunkId> manifests) {
    spare = manifests.stream().map(ChunkId::toString).collect(Collectors.toUnmodifiableSet());
  }

  private synchronized Runnable unlinkRows(String name) throws IOException {
    bare.retainAll(spare);
    if (inUse.containsKey(name) || bare.contains(name)) {
      return () -> {};
    }
    byte[] manifest = new ChunkFile(disk, name).manifest();
    Runnable rest =
        manifest != null && Manifest.fromBytes(manifest).table() != null
            ? unlinkChunks(name)
            : () -> {};
    bare.add(name);
    return rest;
  }

  /** Has even a sweep that keeps all delete these. Does not block. */
  void letGo(Set<ChunkId> manifests) {
    ended = manifests.stream().map(ChunkId::toString).collect(Collectors.toUnmodifiableSet());
  }

  /** Notes what is unwanted now, and returns those of them that were so before. */
  private synchronized List<String> mark(@Nullable Set<String> retained) throws IOException {
    Set<String> before = unwanted;
    var marked = new TreeSet<String>();
    for (String name : names()) {
      boolean wanted =
          !name.startsWith(DRAFT)
              && (retained == null ? !ended.contains(name) : retained.contains(name));
      if (!wanted && !inUse.containsKey(name)) {
        marked.add(name);
      }
    }
    unwanted = marked;
    return marked.stream().filter(before::contains).toList();
  }

  private synchronized Runnable unlinkIfStillUnwanted(String name) throws IOException {
    return unwanted.remove(name) ? unlink(name) : () -> {};
  }

  /** The logs that the tables here are of. */
  Set<UUID> logs() throws IOException {
    return tables().values().stream()
        .map(Manifest.Table::logId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The snapshots and deltas here, by manifest. */
  Map<ChunkId, Manifest.Table> tables() throws IOException {
    var tables = new HashMap<ChunkId, Manifest.Table>();
    for (String name : names()) {
      byte[] bytes = new ChunkFile(disk, name).manifest();
      Manifest.Table table = bytes == null ? null : Manifest.fromBytes(bytes).table();
      if (bytes != null && table != null) {
        tables.put(ChunkId.of(bytes), table);
      }
    }
    return tables;
  }

  Set<ChunkId> tablesBeyond(Groups held) throws IOException {
    var found = new HashSet<ChunkId>();
    for (String name : names()) {
      var file = new ChunkFile(disk, name);
      try {
        byte[] bytes = file.manifest();
        if (bytes != null) {
          Manifest manifest = Manifest.fromBytes(bytes);
          if (manifest.table() != null
              && !file.holds(manifest).stream()
                  .mapToObj(manifest.chunks()::get)
                  .filter(chunk -> chunk.from() < chunk.to())
                  .allMatch(held::overlaps)) {
            found.add(ChunkId.of(bytes));
          }
        }
      } finally {
        file.close();
      }
    }
    return found;
  }

  /** Throws unless the disk takes writes. */
  void probe() throws IOException {
    disk.probe(PROBE_BYTES);
  }

  /** Closes every file, under whoever still uses it. */
  synchronized void close() {
    inUse.values().forEach(use -> use.file.close());
  }

  private ChunkFile use(String name) {
    unwanted.remove(name);
    Use use = inUse.computeIfAbsent(name, _ -> new Use(new ChunkFile(disk, name)));
    use.users++;
    return use.file;
  }

  private Set<String> names() throws IOException {
    var names = new TreeSet<String>();
    for (String file : disk.list()) {
      if (OWN.matcher(file).matches() && ChunkFile.SUFFIXES.stream().anyMatch(file::endsWith)) {
        names.add(file.substring(0, file.lastIndexOf('.')));
      }
    }
    return names;
  }

  private synchronized Runnable unlink(String name) throws IOException {
    disk.delete(name + ChunkFile.REPLACEMENT);
    disk.delete(name + ChunkFile.MANIFEST);
    return unlinkChunks(name);
  }

  private Runnable unlinkChunks(String name) throws IOException {
    inherited.remove(name);
    disk.delete(name + ChunkFile.DURABLE);
    disk.delete(name + ChunkFile.INDEX);
    return disk.unlink(name + ChunkFile.CHUNKS);
  }
}
