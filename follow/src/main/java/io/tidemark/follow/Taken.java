package io.tidemark.follow;

import io.tidemark.api.write.Copy;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Which of the followed cluster's versions this cluster has, as the ids of its own say. They are
 * asked anew each time, as another follower or an operator may change them.
 *
 * @param version the last that was published here; 0 before the first
 * @param identity one of its {@link Upstream#identities}; null if release 0.2.0 took it
 * @param settled for followed versions, the position here through which no direct write was left
 *     for the table to keep
 * @param served the one that subscribers here are given, which is an older one after a halt or a
 *     rollback here; 0 if there is none
 * @param numbers for followed versions that were not stopped here, their latest numbers here
 */
record Taken(
    long version,
    @Nullable String identity,
    NavigableMap<Long, Long> settled,
    long served,
    Map<Long, Long> numbers) {
  /** As a rule this many of a cluster's newest versions say all. */
  static final int RECENT = 16;

  /** The id under which a table is published here. */
  static String id(FollowedState state, String identity, long settled) {
    return "%s-v%s-at-%s-of-%s-here-%s"
        .formatted(Copy.SEED, state.version(), state.position(), identity, settled);
  }

  /** Whether an entry of a cluster's list of versions is a table that it took from another. */
  static boolean isFollowed(JsonNode version) {
    return Copy.VERSION_ID.matcher(version.path("id").asString("")).matches();
  }

  static Taken read(Origins origins) {
    Taken recent = read(origins, RECENT);
    return recent.served == 0 ? read(origins, null) : recent;
  }

  private static Taken read(Origins origins, @Nullable Integer last) {
    JsonNode list = Replies.tree(origins.call(Call.get("/v1/versions").query("last", last)));
    var standsFor = new HashMap<Long, Long>();
    var numbers = new HashMap<Long, Long>();
    var settled = new TreeMap<Long, Long>();
    var newest = new Taken(0, null, settled, 0, Map.of());
    long served = 0;
    for (JsonNode own : list.path("versions")) {
      Matcher id = Copy.VERSION_ID.matcher(own.path("id").asString(""));
      // A build that an operator publishes here is meant to stand in for the one that it replaces.
      long followed = served;
      if (own.hasNonNull("rollback_of")) {
        followed = standsFor.getOrDefault(own.path("rollback_of").asLong(), 0L);
      } else if (id.matches()) {
        followed = Long.parseLong(id.group(1));
        if (followed >= newest.version) {
          settled.put(followed, Long.valueOf(Objects.requireNonNullElse(id.group(3), "0")));
          newest = new Taken(followed, id.group(2), settled, 0, Map.of());
        }
      }
      standsFor.put(own.path("version").asLong(), followed);
      String state = own.path("state").asString();
      if (!state.equals("halted") && !state.equals("withdrawn")) {
        served = followed;
        numbers.put(followed, own.path("version").asLong());
      }
    }
    return new Taken(newest.version, newest.identity, settled, served, numbers);
  }

  /** That position for the last table that was taken up to this followed version; or 0. */
  long settledAt(long followed) {
    Map.Entry<Long, Long> table = settled.floorEntry(followed);
    return table == null ? 0 : table.getValue();
  }

  /** In words, why this cluster does not serve that version, which it has taken; or null. */
  @Nullable String whyNotServed() {
    return served == version
        ? null
        : "the followed cluster's version %d was halted or rolled back here, so this cluster is not level until it takes the next, or `tidemark rollback --to` restores that one"
            .formatted(version);
  }
}
