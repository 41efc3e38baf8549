package io.tidemark.publish.export;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.origin.control.Published;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.EncodedRow;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.Rows;
import io.tidemark.publish.build.StoredSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks for keys in the snapshot of each version that can still be served, which reads cannot. */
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
      Transfer snapshot = version.snapshot();
      if (snapshot != null && anyIn(snapshot, site, job)) {
        return version.number();
      }
    }
    return null;
  }

  private boolean anyIn(Transfer snapshot, BuildSite site, Job job) {
    try (var stored = new StoredSnapshot(site, snapshot.manifest(), job)) {
      for (var keys : byPartition.entrySet()) {
        Rows rows = stored.take(keys.getKey()).get();
        if (keys.getValue().stream().anyMatch(key -> rows.get(EncodedRow.ofKey(key)) != null)) {
          return true;
        }
      }
      return false;
    }
  }
}
