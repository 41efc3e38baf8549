package io.tidemark.publish.merge;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Seam;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.Suspects;
import io.tidemark.publish.merge.Descent.Kept;
import io.tidemark.publish.roll.RollForward;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Job;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reverted changes that a build lacks. The log puts them over the job's values, and their
 * revert has only older values for those. Safe on any thread.
 */
final class RevertedChanges {
  private record Revert(Kept build, Suspects changes) {}

  private final Stamp stamp;
  private final List<Revert> reverts = new ArrayList<>();

  RevertedChanges(RowSite site, List<Kept> builds, Seam seam, Job job) {
    stamp = seam.stamp();
    long first = Math.max(seam.first(), site.log().after());
    for (Kept build : builds) {
      Reverted all = build.reverted();
      if (all != null && all.through() > first) {
        long after = Math.max(all.after(), first);
        var late = new Reverted(all.writer(), all.sources(), after, all.through(), false);
        reverts.add(new Revert(build, new Suspects(late, 0, null, site, job)));
      }
    }
  }

  /**
   * Gives each row in which one may hide the job's word, with its revert's version.
   *
   * @param built the job's rows as it gave them
   */
  void forEachRow(int partition, Keys built, RollForward log, ObjLongConsumer<EncodedRow> visitor) {
    for (Revert revert : reverts) {
      log.stretch(partition, null)
          .forEachPiece(piece -> {
            for (Logged logged : piece) {
              if (revert.changes.has(logged.position()) && stamp.lacks(logged)) {
                EncodedRow key = EncodedRow.ofKey(logged.change().key());
                // A job that has passed the revert has no word on what it leaves out.
                if (!revert.build.passed() || touches(logged.change(), built.get(key))) {
                  visitor.accept(key, revert.build.version());
                }
              }
            }
          });
    }
  }

  private static boolean touches(Change change, @Nullable EncodedRow row) {
    Set<ByteBuffer> names = LaterBuilds.tags(row).keySet();
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      if (names.contains(ByteBuffer.wrap(tag.name()))) {
        return true;
      }
    }
    return row != null && change.op().replaces();
  }
}
