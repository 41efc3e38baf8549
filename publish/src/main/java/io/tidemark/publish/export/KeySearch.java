package io.tidemark.publish.export;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks for keys in the chain of each version that can still be served, which reads cannot. */
public final class KeySearch {
  private final Map<Integer, List<byte[]>> byPartition;

  public KeySearch(List<byte[]> keys) {
    byPartition =
        keys.stream()
            .collect(
                Collectors.groupingBy(
                    key -> Partitions.of(key), TreeMap::new, Collectors.toList()));
  }

  /** The newest version that has a row for any of them; null if none has. */
  public @Nullable Long newestWithAny(BuildSite site, Job job) {
    for (Published version : site.versions().history().all().reversed()) {
      if (version.chain() != null && anyIn(version.chain(), site, job)) {
        return version.number();
      }
    }
    return null;
  }

  private boolean anyIn(VersionChain chain, BuildSite site, Job job) {
    try (var stored = new StoredChain(site, chain, Chunks.Fetch.TABLE, job)) {
      return byPartition.entrySet().stream()
          .anyMatch(keys -> stored.storesAny(keys.getKey(), keys.getValue()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
