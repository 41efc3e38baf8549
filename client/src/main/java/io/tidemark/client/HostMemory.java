package io.tidemark.client;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.store.TableSettings;
import io.tidemark.store.memory.SharedCap;
import io.tidemark.store.memory.Tmpfs;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides a host's memory cap, and its tmpfs, between its tables before any of them starts. */
final class HostMemory {
  private HostMemory() {}

  /**
   * Gives each table's limits.
   *
   * @param caps of the tables that have their own
   */
  static Map<TableName, TableSettings> divide(
      TableSettings host,
      Collection<TableName> tables,
      Map<TableName, Long> caps,
      Disk disk,
      @Nullable SharedFolder folder)
      throws IOException {
    long rest = host.memoryCapBytes();
    for (long cap : caps.values()) {
      rest = Math.max(rest - cap, -1);
    }
    int sharing = tables.size() - caps.size();
    if (rest < sharing) {
      throw new IllegalArgumentException(
          "the tables' own memory caps leave no room under the host's, of %d bytes"
              .formatted(host.memoryCapBytes()));
    }
    var limits = new LinkedHashMap<TableName, TableSettings>();
    for (TableName each : tables) {
      limits.put(each, host.withMemoryCapBytes(caps.getOrDefault(each, rest)));
    }
    if (sharing > 1) {
      var common = new SharedCap(rest, sharing);
      limits.replaceAll(
          (each, own) -> caps.containsKey(each) ? own : own.withShare(common.newShare()));
      new ClaimsNote(disk, limits).reserve(rest);
    }
    if (folder != null) {
      divideTmpfs(folder, caps, limits);
    }
    return limits;
  }

  private static void divideTmpfs(
      SharedFolder folder, Map<TableName, Long> caps, Map<TableName, TableSettings> limits)
      throws IOException {
    FileStore store = Files.getFileStore(folder.path());
    long evenBytes = store.getTotalSpace() / limits.size();
    // One that is mounted with no size says that it has none free.
    Tmpfs.Gauge free = evenBytes == 0 ? () -> Long.MAX_VALUE / 4 : store::getUsableSpace;
    var tmpfs =
        new Tmpfs(free, limits.size(), limits.keySet().stream().mapToLong(folder::bytesOf).sum());
    limits.replaceAll((each, own) -> {
      SharedCap.Share share = own.share();
      if (share != null) {
        share.reserve(folder.bytesOf(each));
      }
      long keptBytes = Math.min(caps.getOrDefault(each, 0L), evenBytes);
      return own.withTmpfs(tmpfs.newPart(folder.bytesOf(each), keptBytes));
    });
  }
}
