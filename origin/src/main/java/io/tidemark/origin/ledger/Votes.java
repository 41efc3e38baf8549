package io.tidemark.origin.ledger;

import io.tidemark.core.digest.StateDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the digests on which a majority of members agree. Every tick votes anew, so none of this
 * needs to be in a snapshot.
 */
final class Votes {
  /** An unchanged digest is announced again this often, for subscribers that have just loaded. */
  private static final long REPEAT_MILLIS = 1000;

  private record Announced(long position, long atMillis) {}

  private final Predicate<Set<String>> isMajority;
  private final Map<String, List<StateDigest>> latest = new HashMap<>();
  private final Map<Long, Announced> byVersion = new HashMap<>();

  Votes(Predicate<Set<String>> isMajority) {
    this.isMajority = isMajority;
  }

  /** Replaces the member's votes, and returns the digests to announce. */
  List<StateDigest> cast(String member, List<StateDigest> digests, long nowMillis) {
    latest.put(member, digests);
    var agreed = new ArrayList<StateDigest>();
    for (StateDigest digest : digests) {
      Announced last = byVersion.get(digest.version());
      boolean due =
          last == null
              || digest.position() > last.position
              || (digest.position() == last.position && nowMillis - last.atMillis >= REPEAT_MILLIS);
      if (due && isMajority.test(votersFor(digest))) {
        byVersion.put(digest.version(), new Announced(digest.position(), nowMillis));
        agreed.add(digest);
      }
    }
    return agreed;
  }

  private Set<String> votersFor(StateDigest digest) {
    return latest.entrySet().stream()
        .filter(vote -> vote.getValue().contains(digest))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
