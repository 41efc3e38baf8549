package io.tidemark.origin.ledger;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Restriction;
import io.tidemark.core.Write;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which writes and builds a block or a freeze stops. The ledger asks as it applies them, so
 * nothing slips in once the operator has been answered. What a standby copies has passed the
 * followed cluster's restrictions, and meets none here.
 */
public final class Restrictions {
  private Restrictions() {}

  /**
   * Null if it may be saved. A write with no changes always may, so numbers can be filled.
   *
   * @param stopsFiles whether a block of a followed file's feed stops its follower
   */
  static Outcome.@Nullable Refused refusal(
      List<Restriction> all, Proposal.Save save, Feeds feeds, boolean stopsFiles) {
    if (all.isEmpty() || save.claim() instanceof IdempotencyKey.Copied) {
      return null;
    }
    for (Restriction each : all) {
      for (Write part : save.parts()) {
        if (!part.changes().isEmpty() && stops(each, save, part, feeds, stopsFiles)) {
          return Outcome.Refused.by(each);
        }
      }
    }
    return null;
  }

  private static boolean stops(
      Restriction restriction, Proposal.Save save, Write part, Feeds feeds, boolean stopsFiles) {
    return switch (restriction.kind()) {
      case WRITER ->
          restriction.blocks(save.writerOf(part))
              || (save.claim() instanceof IdempotencyKey.Offsets
                  && feeds.covers(restriction.writer(), part.source()))
              || (stopsFiles
                  && save.claim() instanceof IdempotencyKey.Marked marked
                  && Bookmark.isOfFeed(marked.name(), restriction.writer()));
      case WRITES -> !part.onlyErasures();
      case BUILDS, SIZE -> false;
    };
  }

  /** Null if it may be committed. A {@code copy} is a table that another cluster has served. */
  static Gate.@Nullable Refusal refusal(List<Restriction> all, Gate.Build build, boolean copy) {
    List<String> senders =
        Objects.requireNonNullElse(build.premises().senders(), List.of(build.publisher()));
    return all.stream()
        .filter(each ->
            senders.stream().anyMatch(each::blocks)
                || (each.kind() == Restriction.Kind.BUILDS && !copy && !build.revert()))
        .findFirst()
        .map(each -> new Gate.Refusal(each.kind().code(), each.refusal()))
        .orElse(null);
  }

  /**
   * One request may hold many callers' writes. Under a freeze, their erasures go on alone. The
   * leader parts them as they come, and the ledger those that were under way.
   */
  public static Proposal.Save sparingErasures(List<Restriction> all, Proposal.Save save) {
    if (!save.separate() || Restriction.find(all, Restriction.Kind.WRITES) == null) {
      return save;
    }
    List<Receipt.Fault> frozen =
        IntStream.range(0, save.parts().size())
            .filter(part -> !save.parts().get(part).onlyErasures())
            .mapToObj(part -> Receipt.Fault.restricted(part, Restriction.Kind.WRITES))
            .toList();
    return frozen.size() == save.parts().size() ? save : save.without(frozen);
  }
}
