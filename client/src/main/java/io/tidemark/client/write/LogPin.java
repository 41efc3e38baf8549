package io.tidemark.client.write;

import io.tidemark.api.write.LineMessage;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which log a client writes to, since any of its addresses may have passed to another cluster. It
 * keeps to its first choice until every address names one other log. A loyal client also needs that
 * log to be an heir: restored from its own, or from the same one as its own. An heir is also taken
 * once all of its own log's last origins name it, as an address may be that of one which was
 * removed.
 */
final class LogPin {
  private static final Logger LOG = LoggerFactory.getLogger(LogPin.class);

  /** How long a first choice without a majority waits for addresses that are silent. */
  private static final long GRACE_NANOS = Duration.ofSeconds(2).toNanos();

  /** And while those are a majority themselves. A line's try to open has failed by then. */
  private static final long LONG_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  private final int addresses;
  private final boolean loyal;
  private final BiConsumer<UUID, LineMessage.Former> onHeir;
  private final Set<UUID> family = new HashSet<>();
  private @Nullable UUID log;
  private @Nullable Long firstHeardNanos;

  LogPin(int addresses, boolean loyal, BiConsumer<UUID, LineMessage.Former> onHeir) {
    this.loyal = loyal;
    this.onHeir = onHeir;
    this.addresses = addresses;
  }

  /** Null until one is chosen. */
  @Nullable UUID log() {
    return log;
  }

  /**
   * Takes in what the addresses say now.
   *
   * @param standings of each that answers
   * @param failed how many have been tried in vain
   */
  void review(List<LineMessage.Standing> standings, int failed, long nowNanos) {
    if (!standings.isEmpty() && standings.stream().noneMatch(each -> each.logId().equals(log))) {
      choose(standings, failed, nowNanos);
    }
    for (LineMessage.Standing each : standings) {
      if (each.logId().equals(log)) {
        family.add(each.logId());
        if (each.former() != null) {
          family.add(each.former().logId());
        }
      }
    }
  }

  /**
   * Takes in what the last known origins of its log say, once all of them answer.
   *
   * @param standings as for {@link #review}
   */
  void reviewMembers(List<LineMessage.Standing> members, List<LineMessage.Standing> standings) {
    LineMessage.Former former = formerInFamily(members);
    if (former != null
        && members.stream().map(LineMessage.Standing::logId).distinct().count() == 1
        && standings.stream().noneMatch(each -> each.logId().equals(log))) {
      moveTo(members.getFirst().logId(), former);
    }
  }

  private LineMessage.@Nullable Former formerInFamily(List<LineMessage.Standing> standings) {
    return standings.stream()
        .map(LineMessage.Standing::former)
        .filter(Objects::nonNull)
        .filter(each -> family.contains(each.logId()))
        .findAny()
        .orElse(null);
  }

  private void moveTo(UUID other, LineMessage.@Nullable Former former) {
    if (log != null && !other.equals(log)) {
      if (former != null) {
        onHeir.accept(log, former);
      }
      LOG.warn("Log {} -> {}, as every origin now holds that one", log, other);
      log = other;
    }
  }

  private void choose(List<LineMessage.Standing> standings, int failed, long nowNanos) {
    List<UUID> named = standings.stream().map(LineMessage.Standing::logId).toList();
    LineMessage.Former former = formerInFamily(standings);
    if (firstHeardNanos == null) {
      firstHeardNanos = nowNanos;
    }
    int silent = addresses - named.size() - failed;
    long graceNanos = 2 * silent > addresses ? LONG_GRACE_NANOS : GRACE_NANOS;
    boolean heardOut = silent == 0 || nowNanos - firstHeardNanos > graceNanos;
    for (UUID other : named) {
      int votes = Collections.frequency(named, other);
      if (log == null && (2 * votes > addresses || (heardOut && votes == named.size()))) {
        log = other;
      } else if (votes == addresses && (former != null || !loyal)) {
        moveTo(other, former);
      }
    }
  }
}
