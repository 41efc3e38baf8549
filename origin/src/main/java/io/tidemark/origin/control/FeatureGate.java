package io.tidemark.origin.control;

import io.tidemark.core.Features;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.OriginHealth;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says when one of the {@link Features} is enabled, and refuses its use until then. Safe on any
 * thread. Each table's log enables a feature by itself, but the nodes of all tables decide when.
 */
public final class FeatureGate {
  /**
   * How long a node counts after its last report. Enabling a feature cuts off for good whoever
   * lacks it, so a restart or a short partition must not be enough.
   */
  private static final Duration HEARD_WITHIN = Duration.ofMinutes(10);

  private static final int MAX_NAMED = 5;

  private final ControlState state;
  private final Supplier<Survey> surveys;
  private final Supplier<Collection<String>> voters;
  private final Function<String, @Nullable OriginHealth> standings;
  private volatile Supplier<Stream<FeatureGate>> others = Stream::empty;
  private volatile List<String> ofPrimary = List.of();
  private volatile BooleanSupplier follows = () -> false;
  private volatile BooleanSupplier unused = () -> false;
  private volatile @Nullable Long followedNanos;

  /**
   * @param standings of each origin by name; null for a silent one
   */
  public FeatureGate(
      ControlState state,
      Supplier<Survey> surveys,
      Supplier<Collection<String>> voters,
      Function<String, @Nullable OriginHealth> standings) {
    this.state = state;
    this.surveys = surveys;
    this.voters = voters;
    this.standings = standings;
  }

  /** Names the gates of the cluster's tables at any moment. This one may be among them. */
  public void decideWith(Supplier<Stream<FeatureGate>> gates) {
    others = gates;
  }

  /**
   * Says how to tell whether the table is a standby or is being restored, so that another cluster's
   * nodes may come.
   */
  public void standsByWhile(BooleanSupplier test) {
    follows = test;
  }

  /** Says how to tell whether the cluster has never held a change, a version or a named table. */
  public void isUnusedWhile(BooleanSupplier test) {
    unused = test;
  }

  /** Takes a follower's word of the features that its primary has enabled. */
  public void hearOfPrimary(List<String> enabled) {
    ofPrimary = enabled.stream().filter(waiting()::containsKey).toList();
  }

  /** Enables those of them that no known node lacks, for a restore that cannot wait. */
  public List<Command> inherited() {
    return ofPrimary.stream()
        .filter(feature -> lacking(feature).isEmpty())
        .<Command>map(Command.EnableFeature::new)
        .toList();
  }

  /** Whether this origin has heard of any, which the leader may not have. */
  public boolean hasHeardOfPrimary() {
    return !ofPrimary.isEmpty();
  }

  /** Those nodes take a while to move after a takeover. */
  private boolean mayInheritNodes() {
    long now = surveys.get().nowNanos();
    if (follows.getAsBoolean()) {
      followedNanos = now;
    }
    Long last = followedNanos;
    return last != null && now - last < HEARD_WITHIN.toNanos();
  }

  private boolean awaitsPrimary(String feature) {
    return all().anyMatch(FeatureGate::mayInheritNodes)
        && all().noneMatch(gate -> gate.ofPrimary.contains(feature));
  }

  private Stream<FeatureGate> all() {
    return Stream.concat(Stream.of(this), others.get()).distinct();
  }

  /**
   * To be called before anything that needs the feature is proposed.
   *
   * @throws NotAllowedException unless it is enabled
   */
  public void require(String feature) {
    if (!state.features().contains(feature)) {
      throw new NotAllowedException(
          "feature_disabled",
          "the feature %s is not enabled: %s".formatted(feature, describeWait(feature)));
    }
  }

  /** The features that some origin has and that are not enabled, each with what it waits for. */
  public Map<String, String> waiting() {
    var waiting = new TreeMap<String, String>();
    offered().forEach(feature -> waiting.put(feature, describeWait(feature)));
    return waiting;
  }

  /** A few of the nodes that hold a feature back, and that have reported without it. */
  public List<String> lackedBy(String feature) {
    return all()
        .flatMap(gate -> gate.lackingHere(feature).stream().filter(gate::hasHeard))
        .distinct()
        .limit(MAX_NAMED)
        .toList();
  }

  private boolean hasHeard(String node) {
    return voters.get().contains(node)
        ? standings.apply(node) != null
        : surveys.get().sightings().containsKey(node);
  }

  /** What the leader is to propose now. */
  public List<Command> due() {
    return offered().stream()
        .filter(feature ->
            isSettled(feature)
                || (!awaitsPrimary(feature)
                    && (unused.getAsBoolean() || (hasListened(Sighting.SILENCE) && !mayMissNodes()))
                    && lacking(feature).isEmpty()))
        .<Command>map(Command.EnableFeature::new)
        .toList();
  }

  /**
   * A feature that a starting origin waits for before it is ready, so that a new table or cluster
   * never begins by older rules. A new cluster waits only until its origins have heard each other.
   */
  public Optional<String> imminent() {
    boolean forming = unused.getAsBoolean() && !hasListened(Sighting.SILENCE);
    return Features.supported().stream()
        .filter(feature -> !state.features().contains(feature))
        .filter(feature -> isSettled(feature) || (forming && !awaitsPrimary(feature)))
        .findFirst();
  }

  /** Whether no node that lacks it can be served in any case. */
  private boolean isSettled(String feature) {
    return Features.BASELINE.contains(feature)
        || all().anyMatch(gate -> gate.state.features().contains(feature));
  }

  private boolean hasListened(Duration span) {
    return surveys.get().listened().compareTo(span) > 0;
  }

  private boolean mayMissNodes() {
    return all()
        .anyMatch(
            gate -> !gate.state.departures().areAllKnown() && !gate.hasListened(HEARD_WITHIN));
  }

  private List<String> offered() {
    return voters.get().stream()
        .map(standings)
        .filter(Objects::nonNull)
        .flatMap(standing -> standing.nodeInfo().features().stream())
        .filter(feature -> !state.features().contains(feature))
        .distinct()
        .toList();
  }

  /** The nodes that are not known to have it, the voters first. */
  private List<String> lacking(String feature) {
    return all().flatMap(gate -> gate.lackingHere(feature).stream()).distinct().toList();
  }

  /** The voters that are not known to have it. */
  public List<String> votersLacking(String feature) {
    var lacking = new ArrayList<String>();
    for (String voter : new TreeSet<>(voters.get())) {
      OriginHealth standing = standings.apply(voter);
      if (standing == null || !standing.nodeInfo().features().contains(feature)) {
        lacking.add(voter);
      }
    }
    return lacking;
  }

  private List<String> lackingHere(String feature) {
    var lacking = new ArrayList<>(votersLacking(feature));
    Survey survey = surveys.get();
    var known = new TreeSet<String>();
    // One that is silent, has not left and is not in the roster was forgotten by an operator.
    survey
        .sightings()
        .forEach((name, last) -> {
          if (survey.present(last) || last.report().leaving()) {
            known.add(name);
          }
        });
    // Those that are or were in the roster may have reported before this origin began to listen.
    state
        .departures()
        .names()
        .filter(name -> !survey.sightings().containsKey(name))
        .forEach(known::add);
    state.control().roster().nodes().values().stream()
        .filter(node -> node.role() != Role.ORIGIN)
        .map(Node::name)
        .forEach(known::add);
    for (String name : known) {
      Sighting last = survey.sightings().get(name);
      boolean has = last != null && last.report().nodeInfo().features().contains(feature);
      if (!has && survey.silentFor(name).compareTo(HEARD_WITHIN) < 0) {
        lacking.add(name);
      }
    }
    return lacking;
  }

  private String describeWait(String feature) {
    if (isSettled(feature)) {
      return "it waits only for the leader";
    } else if (awaitsPrimary(feature)) {
      return "it waits until `follow` finds it enabled in the followed cluster, or until ten minutes after a takeover or a restore";
    }
    List<String> lacking = lacking(feature);
    if (lacking.isEmpty()) {
      return !mayMissNodes()
          ? "every node has it, so it will be within seconds"
          : "it waits until the leader has run for ten minutes, as a node that lacks it may be restarting";
    }
    int named = Math.min(lacking.size(), MAX_NAMED);
    return "it waits for an upgrade of "
        + String.join(", ", lacking.subList(0, named))
        + (named == lacking.size() ? "" : " and %d more".formatted(lacking.size() - named));
  }
}
