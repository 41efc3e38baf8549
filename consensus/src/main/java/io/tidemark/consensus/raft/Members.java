package io.tidemark.consensus.raft;

import io.tidemark.core.Majority;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Who the members are, and who of them must agree. A set holds from the moment that it is in a log.
 *
 * @param version counts the changes. The founders, at 0, are in no log: each member is told them
 * @param addresses of all members by name. One that is no voter is a learner
 * @param earlierVoters those before the last change of voters
 * @param joint whether that change is under way, so that a majority of each set must agree
 * @param removed the addresses of the last few that were removed, oldest first
 */
public record Members(
    long version,
    Map<String, String> addresses,
    Set<String> voters,
    Set<String> earlierVoters,
    boolean joint,
    Map<String, String> removed) {
  /** Five, and room to replace two. */
  public static final int MAX = 7;

  /** All that one knows who waits to be added. Nothing is a majority of them. */
  public static final Members NONE = founders(Map.of());

  public Members {
    addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
    voters = Collections.unmodifiableSet(new TreeSet<>(voters));
    earlierVoters = Collections.unmodifiableSet(new TreeSet<>(earlierVoters));
    removed = Collections.unmodifiableMap(new LinkedHashMap<>(removed));
  }

  public static Members founders(Map<String, String> addresses) {
    return new Members(0, addresses, addresses.keySet(), Set.of(), false, Map.of());
  }

  /** Voters and learners, in order. */
  public Set<String> names() {
    return addresses.keySet();
  }

  /** Of a member, or of one that was lately removed. */
  @Nullable String lastAddressOf(String name) {
    return addresses.getOrDefault(name, removed.get(name));
  }

  /** Whether that member counts in either set. */
  public boolean counts(String name) {
    return voters.contains(name) || (joint && earlierVoters.contains(name));
  }

  /** Whether that member needs nobody's agreement. */
  public boolean isOnlyVoter(String name) {
    return isMajority(name::equals);
  }

  public boolean isMajority(Predicate<String> agrees) {
    return isMajority(voters, agrees) && (!joint || isMajority(earlierVoters, agrees));
  }

  private static boolean isMajority(Set<String> set, Predicate<String> agrees) {
    int count = 0;
    for (String voter : set) {
      count += agrees.test(voter) ? 1 : 0;
    }
    return count >= Majority.of(set.size());
  }

  /** The greatest value that a majority has reached; the least long if there are no voters. */
  public long reachedByMajority(ToLongFunction<String> value) {
    long reached = Long.MIN_VALUE;
    for (String name : names()) {
      long own = value.applyAsLong(name);
      if (own > reached && isMajority(voter -> value.applyAsLong(voter) >= own)) {
        reached = own;
      }
    }
    return reached;
  }

  /** The one or two sets of which a majority must agree. */
  List<Set<String>> sets() {
    return joint ? List.of(voters, earlierVoters) : List.of(voters);
  }

  /** Adds a learner, or moves a member. */
  public Members with(String name, String address) {
    var next = new TreeMap<>(addresses);
    next.put(name, address);
    var gone = new LinkedHashMap<>(removed);
    gone.entrySet().removeIf(old -> old.getKey().equals(name) || old.getValue().equals(address));
    return new Members(version + 1, next, voters, earlierVoters, false, gone);
  }

  /** Begins to make a learner a voter. */
  public Members promoting(String name) {
    var next = new TreeSet<>(voters);
    next.add(name);
    return new Members(version + 1, addresses, next, voters, true, removed);
  }

  /** Removes a learner, or begins to remove a voter. */
  public Members without(String name) {
    var next = new TreeSet<>(voters);
    return next.remove(name)
        ? new Members(version + 1, addresses, next, voters, true, removed)
        : dropping(name::equals);
  }

  /** Ends a change of voters. */
  Members settled() {
    return dropping(name -> earlierVoters.contains(name) && !voters.contains(name));
  }

  private Members dropping(Predicate<String> leaves) {
    var next = new TreeMap<>(addresses);
    var gone = new LinkedHashMap<>(removed);
    names().stream()
        .filter(leaves)
        .forEach(name -> gone.put(name, Objects.requireNonNull(next.remove(name))));
    if (gone.size() > MAX) {
      gone.pollFirstEntry();
    }
    return new Members(version + 1, next, voters, earlierVoters, false, gone);
  }

  public void write(FieldWriter out) {
    out.uint(1, version).map(2, addresses, (address, to) -> to.string(2, address));
    out.strings(3, voters).strings(4, earlierVoters).bool(5, joint);
    out.map(6, removed, (address, to) -> to.string(2, address));
  }

  public static Members read(FieldReader in) {
    return new Members(
        in.uint(1),
        in.map(2, entry -> entry.string(2)),
        Set.copyOf(in.strings(3)),
        Set.copyOf(in.strings(4)),
        in.bool(5),
        in.map(6, entry -> entry.string(2)));
  }
}
