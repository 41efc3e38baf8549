package io.tidemark.origin.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.consensus.raft.Members;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.consensus.Membership;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Peers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes origins, a step at each call. A step's future gives what is still awaited, in
 * words, or nothing once all is done. Safe on any thread.
 *
 * @param otherTables what keeps a member from serving all the other tables, or null
 */
public record MemberChanges(
    Node self,
    Membership membership,
    Peers peers,
    ControlState state,
    Member member,
    Function<String, @Nullable String> otherTables) {
  private static final String FETCHING = "it is fetching a table";

  /** How the members stand. */
  public MemberPlan plan() {
    RaftStatus status = membership.status();
    var troubles = new TreeMap<String, String>();
    var defects = new TreeMap<String, String>();
    var running = new TreeSet<String>();
    for (String name : status.members().names()) {
      OriginHealth standing = peers.standing(name);
      String sickness = status.sick().get(name);
      Optional.ofNullable(sickness != null ? sickness : trouble(standing))
          .or(() -> Optional.ofNullable(otherTables.apply(name)))
          .ifPresent(why -> troubles.put(name, why));
      if (standing != null && !standing.defect().isEmpty()) {
        defects.put(name, standing.defect());
      }
      if (standing != null && !RaftStatus.SILENT.equals(sickness)) {
        running.add(name);
      }
    }
    return new MemberPlan(status.members(), status.settled(), troubles, defects, running);
  }

  @Nullable String trouble(@Nullable OriginHealth standing) {
    if (standing == null) {
      return "it is catching up with the log";
    }
    if (!standing.ready()) {
      return "it is not ready: " + standing.problem();
    }
    if (standing.copying()) {
      return "it is copying the older log";
    }
    return member.isAllThereIs(standing.stored()) ? null : FETCHING;
  }

  /**
   * Throws {@link NotAllowedException} if it must not be done.
   *
   * @param force whether the operator vouches that no copy of a lone origin's disk exists
   */
  public CompletableFuture<Optional<String>> add(String name, String address, boolean force) {
    Node namesake = state.control().roster().nodes().get(name);
    if (namesake != null && namesake.role() != Role.ORIGIN) {
      throw new NotAllowedException(
          "origin_in_use", "%s is the name of a %s".formatted(name, namesake.role().word()));
    }
    MemberPlan plan = plan();
    if (!force) {
      plan.refuseToGrowFromOne(name);
    }
    Members members = plan.members();
    // A lone origin can move without a word, and the new one must be able to answer it.
    boolean moved =
        members.names().equals(Set.of(self.name()))
            && !self.address().equals(members.addresses().get(self.name()));
    if (moved) {
      return take(new MemberPlan.Propose(members.with(self.name(), self.address())));
    }
    if (members.addresses().values().stream()
        .anyMatch(to -> membership.isReaddressed(address, to))) {
      throw new NotAllowedException(
          "origin_in_use",
          "--readdress keeps the origins from dialling %s. Restart each without that flag first"
              .formatted(address));
    }
    if (plan.settled() && membership.isReaddressed(members.addresses().get(name), address)) {
      // It runs there already, so it need not be stopped.
      return take(new MemberPlan.Propose(members.with(name, address)));
    }
    MemberPlan.Step step = plan.toAdd(name, address);
    if (step instanceof MemberPlan.Done && FETCHING.equals(plan.troubles().get(name))) {
      // A version was committed just as it became a voter.
      return completedFuture(Optional.of(name + " to fetch a table"));
    }
    return step instanceof MemberPlan.Wait && RaftStatus.SILENT.equals(plan.troubles().get(name))
        ? membership
            .obstacle(name)
            .thenApply(why -> Optional.of("%s to answer at %s (%s)".formatted(name, address, why)))
        : take(step);
  }

  /** As {@link #add}. */
  public CompletableFuture<Optional<String>> remove(String name, boolean force) {
    MemberPlan plan = plan();
    MemberPlan.Step step = plan.toRemove(name);
    if (!force && step instanceof MemberPlan.Propose) {
      plan.refuseToShrinkToOne(name);
    }
    return take(
        step instanceof MemberPlan.Done && unlisting().isPresent() ? MemberPlan.FOR_COMMIT : step);
  }

  private CompletableFuture<Optional<String>> take(MemberPlan.Step step) {
    return switch (step) {
      case MemberPlan.Done _ -> completedFuture(Optional.empty());
      case MemberPlan.Wait wait -> completedFuture(Optional.of(wait.what()));
      case MemberPlan.Propose(Members next) ->
          membership.change(next).thenApply(_ -> Optional.of(MemberPlan.FOR_COMMIT.what()));
    };
  }

  /** Takes the origins that are no members off the roster, if there are any. */
  Optional<Command> unlisting() {
    RaftStatus status = membership.status();
    List<String> gone =
        member.origins().stream()
            .map(Node::name)
            .filter(name -> status.settled() && !status.members().names().contains(name))
            .toList();
    return gone.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Enrol(List.of(), gone, List.of()));
  }
}
