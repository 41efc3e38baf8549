package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** The subscribers that can be expected to take a version: heard from, in touch and on this log. */
public record Audience(List<Report> members) {
  /** A wave this far along lets the next begin, so that a few slow nodes do not set the pace. */
  private static final double ENOUGH = 0.9;

  public static Audience of(Survey survey, UUID logId) {
    return new Audience(survey.heard(Role.SUBSCRIBER))
        .where(report -> !awaitsAdoption(report.health(), logId));
  }

  /** Those that count, heard or not. A stopped agent is listed only for its readers' sake. */
  public static List<Node> awaited(Control control, Survey survey) {
    return control.roster().nodes(Role.SUBSCRIBER).stream()
        .filter(node -> !survey.hasLeft(node.name()))
        .filter(node ->
            survey.heard(node.name()) != null || !control.roster().benched().contains(node.name()))
        .toList();
  }

  /**
   * Whether a subscriber that is heard from has another history. After a restore it has this log's
   * id, and shows only by being cut off although its reports arrive.
   */
  public static boolean awaitsAdoption(Health health, UUID logId) {
    return health.state() == Health.State.CUT_OFF || foreign(health, logId);
  }

  public static boolean foreign(Health health, UUID logId) {
    return health.logId() != null && !logId.equals(health.logId());
  }

  /** Whether it answers reads from this version or a later one. */
  private static boolean serves(Report report, long version) {
    Health.State state = report.health().state();
    return report.health().version() >= version
        && (state == Health.State.LIVE || state == Health.State.BEHIND);
  }

  public Audience where(Predicate<Report> test) {
    return new Audience(members.stream().filter(test).toList());
  }

  public Audience reachedBy(Catalog.Rollout rollout) {
    Set<String> canaries = Set.copyOf(rollout.canaries());
    var rest = new Catalog.Rollout(rollout.version(), List.of(), rollout.share());
    return where(
        report -> canaries.contains(report.node().name()) || rest.reaches(report.node().name()));
  }

  public Audience serving(long version) {
    return where(report -> serves(report, version));
  }

  public Audience lacking(long version) {
    return where(report -> !serves(report, version));
  }

  boolean mostlyServe(long version) {
    return serving(version).size() >= ENOUGH * size();
  }

  /** The groups that any of them holds. */
  Groups groups() {
    return Roster.heldBy(members.stream().map(Report::node));
  }

  /** About what one version takes: some hosts also hold the one before, or the next. */
  long leastMemoryBytes() {
    return members.stream()
        .filter(Survey::answers)
        .map(report -> report.health().memory())
        .filter(Objects::nonNull)
        .mapToLong(MemoryUse::usedBytes)
        .min()
        .orElse(0);
  }

  public int size() {
    return members.size();
  }
}
