package io.tidemark.origin.member;

import io.tidemark.consensus.raft.Members;
import io.tidemark.origin.control.NotAllowedException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides the next step of adding, moving or removing one origin. Each throws {@link
 * NotAllowedException} if it must not be done.
 *
 * @param settled whether the members are committed, and no change is under way
 * @param troubles why each member that is not healthy is not
 * @param defects why each member that takes part, but cannot be relied on for writes, cannot
 * @param running the members that take part at their present addresses
 */
public record MemberPlan(
    Members members,
    boolean settled,
    Map<String, String> troubles,
    Map<String, String> defects,
    Set<String> running) {
  /** What to do next. */
  public sealed interface Step {}

  public record Done() implements Step {}

  /** {@code what} follows "waiting for". */
  public record Wait(String what) implements Step {}

  public record Propose(Members next) implements Step {}

  static final Wait FOR_COMMIT = new Wait("the origins to agree on a change");

  /** All that is wrong with each member. */
  public Map<String, String> ailments() {
    var all = new TreeMap<>(defects);
    all.putAll(troubles);
    return all;
  }

  /**
   * Refuses to add to a cluster of one. A copy of its disk would start with no peer to ask, just as
   * after an ordinary restart, and confirm writes that the grown cluster never gets.
   */
  public void refuseToGrowFromOne(String name) {
    if (members.voters().size() == 1 && !members.voters().contains(name)) {
      throw new NotAllowedException(
          "lone_origin",
          "%s is the only voter. If a copy of its present disk were started once the cluster has grown, it would confirm writes that are lost. Start a new cluster of three or five, and move to it with `tidemark follow`. If no copy of that disk exists, give --force"
              .formatted(String.join("", members.voters())));
    }
  }

  /** Refuses to make a cluster of one, whose disk would be such a danger if it ever grew again. */
  public void refuseToShrinkToOne(String name) {
    if (members.voters().size() == 2 && members.voters().contains(name)) {
      throw new NotAllowedException(
          "lone_origin",
          "without %s one voter would be left, and a cluster of one cannot safely grow again. Add another origin first, or move to a new cluster with `tidemark follow`. If no copy of the last origin's disk will be made, give --force"
              .formatted(name));
    }
  }

  /** A new origin is a learner until it is healthy. */
  public Step toAdd(String name, String address) {
    if (!settled) {
      return FOR_COMMIT;
    }
    if (!members.voters().contains(name)) {
      requireHealthyMajority(members.promoting(name), name);
    }
    if (!address.equals(members.addresses().get(name))) {
      requireFree(name, address);
      return new Propose(members.with(name, address));
    }
    if (members.version() == 0 && !running.contains(name)) {
      // One that was started empty with --join learns of the members only from a change of them.
      return new Propose(members.with(name, address));
    }
    String trouble = members.voters().contains(name) ? troubles.get(name) : ailments().get(name);
    if (trouble != null) {
      return new Wait("%s (%s)".formatted(name, trouble));
    }
    return members.voters().contains(name) ? new Done() : new Propose(members.promoting(name));
  }

  public Step toRemove(String name) {
    if (!settled) {
      return FOR_COMMIT;
    }
    if (members.removed().containsKey(name)) {
      return new Done();
    }
    if (!members.names().contains(name)) {
      throw new NotAllowedException(
          "unknown_origin",
          "%s is not one of the origins, which are %s"
              .formatted(name, String.join(", ", members.names())));
    }
    if (members.isOnlyVoter(name)) {
      throw new NotAllowedException("no_majority", name + " is the only voter: add another first");
    }
    Members next = members.without(name);
    if (next.joint()) {
      requireHealthyMajority(next, name);
    }
    return new Propose(next);
  }

  private void requireFree(String name, String address) {
    members
        .addresses()
        .forEach((other, its) -> {
          if (its.equals(address)) {
            throw new NotAllowedException(
                "origin_in_use", "%s is the address of %s".formatted(address, other));
          }
        });
    if (running.contains(name)) {
      throw new NotAllowedException(
          "origin_in_use",
          "%s still runs at %s. To move it, stop it there first"
              .formatted(name, members.addresses().get(name)));
    }
    if (!members.names().contains(name) && members.names().size() >= Members.MAX) {
      throw new NotAllowedException(
          "too_many_origins",
          "a cluster has at most %d origins: remove one first".formatted(Members.MAX));
    }
  }

  /** The one that is added is waited for until it is healthy. */
  private void requireHealthyMajority(Members next, String subject) {
    // Where writes have stopped already, replacing those origins is the cure.
    boolean cures =
        !members.isMajority(voter -> !ailments().containsKey(voter))
            && (next.voters().contains(subject) || ailments().containsKey(subject));
    Map<String, String> unfit = cures ? troubles : ailments();
    if (!next.isMajority(voter -> voter.equals(subject) || !unfit.containsKey(voter))) {
      throw new NotAllowedException(
          "no_majority",
          next.voters().stream()
              .filter(voter -> !voter.equals(subject) && unfit.containsKey(voter))
              .map(voter -> "%s (%s)".formatted(voter, unfit.get(voter)))
              .collect(
                  Collectors.joining(
                      " and ",
                      "the healthy origins would then be no majority: first mend or remove ",
                      "")));
    }
  }
}
