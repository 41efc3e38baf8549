package io.tidemark.follow;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Cursors;
import java.util.List;

/**
 * Tells the followed cluster how far named loads have come here. Their lines come to it with a
 * table, so a retry there must not save them again.
 */
public record LoadsBack(Upstream upstream, Origins origins) {
  /** Returns how many it could not be told of, as release 0.3.0 knows a load only by its bytes. */
  public long send() {
    var own = new Upstream(origins);
    List<Cursors.Bookmark> all = own.cursors().cursors().bookmarks();
    List<Cursors.Bookmark> loads =
        all.stream()
            .filter(each -> Bookmark.isOfNamedLoad(each.name(), each.note()))
            .filter(each -> !FarBookmark.read(origins, each.name()).restored())
            .toList();
    if (upstream.look().isRelease3()) {
      return loads.size();
    }
    for (Cursors.Bookmark load : loads) {
      var there = new FarBookmark(upstream, load.name());
      if (Bookmark.isFurther(load.note(), there.note())) {
        // Or a running follower would take the move there for a second run's.
        new FarBookmark(own, load.name()).handOver(load.note());
        there.move(load.note(), List.of());
      }
    }
    sendEvicted(all.stream().filter(each -> EvictedNames.isBucket(each.name())).toList());
    return 0;
  }

  private void sendEvicted(List<Cursors.Bookmark> buckets) {
    for (Cursors.Bookmark bucket : buckets) {
      var there = new FarBookmark(upstream, bucket.name());
      String both =
          EvictedNames.parse(there.note()).plus(EvictedNames.parse(bucket.note())).toNote();
      if (!both.equals(there.note())) {
        there.move(both, List.of());
      }
    }
  }
}
