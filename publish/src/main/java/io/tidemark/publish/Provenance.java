package io.tidemark.publish;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.digest.Digest;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.fleet.Continuity;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Chains;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Exact checks on where a stamp comes from, and on what an id was first used for. */
public final class Provenance {
  private Provenance() {}

  /** Refuses a stamp file from another log. A typed stamp names none. */
  public static void checkLog(@Nullable String logId, BuildSite site) {
    String own = site.catalog().logId().toString();
    if (logId != null && !logId.equals(own)) {
      throw new NotAllowedException(
          "another_log",
          "the stamp was cut from another table's or another cluster's log, and means nothing in this one (%s): check --table, or build again from a new cut"
              .formatted(own));
    }
  }

  /**
   * Refuses a point that this log has not come through. The caller has waited for the origin to be
   * current. A point so old that its epoch is forgotten passes.
   *
   * @param point null if the caller has none
   */
  public static void checkPoint(@Nullable String point, BuildSite site) {
    if (point == null) {
      return;
    }
    Point stamped = Point.parse(point);
    EpochHistory history = site.sources().history();
    if (stamped.index() > history.index()
        || history.relate(stamped) == EpochHistory.Relation.FORKED) {
      throw abandoned("the stamp");
    }
  }

  /**
   * An earlier release's stamp has no point. Its cut shows that it is of this history. With no cut
   * either, its chain does, if there has been no election since: going back to old disks takes one.
   */
  static void checkCut(PublishRequest request, BuildSite site) {
    if (request.point() != null || site.versions().history().withId(request.id()).isPresent()) {
      return;
    }
    boolean doubtful =
        request.cut() != null
            ? site.versions().holds().stream().noneMatch(hold -> hold.name().equals(request.cut()))
            : request.chain() != null
                && site.sources().history().epochs().stream()
                    .skip(1)
                    .anyMatch(epoch -> epoch.after() >= request.at());
    if (doubtful) {
      throw new NotAllowedException(
          "another_history",
          "the stamp names no point and no cut that is held, so it may be from before the origins went back to older copies of their disks. Start again from a new cut, and keep its point. Or if they never did, delete \"cut\" and \"chain\" from the stamp");
    }
  }

  /**
   * A bare position fits a lost history as well. An adoption shows that one was lost, and a time
   * when no origin ran allows it. Once a job's whole table has been published since, the job has
   * moved to this history.
   */
  static void checkTyped(PublishRequest request, Versions versions) {
    boolean bare = request.point() == null && request.cut() == null && request.chain() == null;
    if (!bare || request.at() == 0 || request.forces(Guess.CUT)) {
      return;
    }
    List<Hold> cuts =
        versions.holds().stream()
            .filter(hold -> hold.kind() == Hold.Kind.CUT && hold.position() == request.at())
            .toList();
    List<Published> wholes =
        versions.history().all().stream()
            .filter(version -> {
              Basis basis = version.terms().basis();
              return basis != null && basis.isWhole();
            })
            .toList();
    long adopted = versions.adoptedMillis();
    if (adopted > 0
        && cuts.stream().noneMatch(cut -> cut.takenMillis() >= adopted)
        && wholes.stream().noneMatch(build -> build.publishedMillis() >= adopted)) {
      throw new NotAllowedException(
          "another_history",
          "no new cut is held at position %d, so it may be from the history that was given up with `adopt`. Start again from a new cut, or if the job began after that, add %s"
              .formatted(request.at(), Guess.CUT.flag()));
    }
    Continuity since = versions.continuity();
    // Where the old disks end, a lost history can have had other versions at a cut's position.
    if (since.index() > 0
        && cuts.stream()
            .noneMatch(
                cut -> cut.position() != since.position() || cut.takenMillis() > since.millis())
        && wholes.stream().noneMatch(build -> build.commit().index() >= since.index())) {
      throw new NotAllowedException(
          "another_history",
          "all origins have been down together since the last whole build, and no cut vouches for position %d. If they came back on older copies of their disks, it may be from a lost history. Start again from a `cut --stamp`, or if they kept their disks or the job began after that, add %s"
              .formatted(request.at(), Guess.CUT.flag()));
    }
  }

  private static NotAllowedException abandoned(String what) {
    return new NotAllowedException(
        "another_history",
        what
            + " was taken before the origins went back to older copies of their disks, and means nothing now: start again from a new cut");
  }

  /**
   * Refuses a position that was taken from changes which this log has since lost. One whose changes
   * the log has dropped passes, and is refused by whoever needs them.
   *
   * @param chain null if the caller has none
   */
  public static void checkChain(long position, @Nullable String chain, long head, BuildSite site) {
    if (chain == null) {
      return;
    }
    String own = position > head ? "" : Chains.text(position, head, site);
    if (own != null && !own.equals(chain)) {
      throw abandoned("position " + position);
    }
  }

  /**
   * Refuses a request that has an earlier version's id but is no retry of it.
   *
   * @param files the digest of the request's rows; null if it is not known yet
   */
  public static void checkRetry(Published earlier, PublishRequest request, @Nullable String files) {
    Basis basis = earlier.terms().basis();
    if (earlier.terms().rollbackOf() != 0) {
      throw used(earlier, "a rollback");
    } else if (basis != null && !basis.hasStamp(request.at(), request.offsets())) {
      throw used(earlier, "which has another stamp");
    } else if (basis != null && basis.isChangedOnly() && !request.changedOnly()) {
      throw used(earlier, "which differs in --changed-only");
    } else if (basis != null && request.merged() != null && comparesLines(earlier, request)) {
      if (basis.uploads().getFirst() != request.merged().lines()) {
        throw used(earlier, "which has other rows");
      }
    } else if (basis != null && files != null && !basis.files().equals(files)) {
      throw used(earlier, "which has other rows");
    }
  }

  /** Whether both are merges, which are told apart by their lines and not by the merged rows. */
  public static boolean comparesLines(Published earlier, PublishRequest request) {
    Basis basis = earlier.terms().basis();
    return request.merged() != null && basis != null && basis.uploads().size() == 1;
  }

  /**
   * As {@link #checkRetry}, for one of the commands that upload a build together, given its own
   * rows' digest.
   */
  public static void checkRetryOfPart(
      Published earlier, PublishRequest request, int uploader, int parts, @Nullable Digest own) {
    checkRetry(earlier, request, null);
    Basis basis = earlier.terms().basis();
    if (basis == null || basis.uploads().size() != parts) {
      throw used(earlier, "which had another number of parts");
    } else if (own != null && basis.uploads().get(uploader) != own.low()) {
      throw used(earlier, "which has other rows in this part");
    }
  }

  private static NotAllowedException used(Published earlier, String difference) {
    return new NotAllowedException(
        "id_used",
        "this id was used for version %d, %s: nothing was published, so give this build a new --id"
            .formatted(earlier.number(), difference));
  }
}
