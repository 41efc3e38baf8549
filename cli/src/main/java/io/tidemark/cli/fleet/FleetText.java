package io.tidemark.cli.fleet;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.status.FleetStatus.Member;
import io.tidemark.api.status.RolloutStatus;
import io.tidemark.api.status.Words;
import io.tidemark.cli.Text;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fleet's status for people: the verdict, then totals, then the worst nodes. */
final class FleetText {
  private FleetText() {}

  /** The verdict, then the releases and certificates. In brackets, as semicolons part problems. */
  static String line(FleetStatus fleet) {
    if (fleet.releases().isEmpty()) {
      return verdict(fleet);
    }
    FleetStatus.Expiry first = fleet.firstExpiry();
    return "%s (release %s%s)"
        .formatted(
            verdict(fleet),
            releases(fleet),
            first != null && fleet.expiringCertificates() == 0
                ? ", certificates valid until " + first.at()
                : "");
  }

  private static String releases(FleetStatus fleet) {
    return fleet.releases().entrySet().stream()
        .map(each ->
            "%s on %s %s"
                .formatted(
                    Text.printable(each.getKey()),
                    Words.count(each.getValue()),
                    each.getValue() == 1 ? "node" : "nodes"))
        .collect(Collectors.joining(", "));
  }

  private static String verdict(FleetStatus fleet) {
    String word = fleet.verdict().name();
    int starting =
        fleet.tables().stream().mapToInt(table -> table.totals().count("loading")).max().orElse(0);
    if (fleet.problems().isEmpty() && fleet.tables().size() > 1) {
      long used = fleet.tables().stream().filter(table -> !table.unused()).count();
      return "%s: all subscribers of %d %s live%s"
          .formatted(
              word, used, used == 1 ? "table" : "tables", starting == 0 ? "" : " or starting");
    } else if (fleet.problems().isEmpty()) {
      return "%s: %s subscribers live on version %d%s"
          .formatted(
              word,
              Words.count(fleet.totals().live()),
              fleet.version(),
              starting == 0 ? "" : ", " + Words.count(starting) + " starting");
    }
    return Text.printable(
        word
            + ": "
            + fleet.problems().stream()
                .map(FleetStatus.Problem::text)
                .collect(Collectors.joining("; ")));
  }

  static String whole(FleetStatus fleet, int worst) {
    var lines = new ArrayList<String>();
    lines.add(fleet.problems().size() <= 1 ? verdict(fleet) : fleet.verdict().name());
    if (fleet.problems().size() > 1) {
      fleet.problems().forEach(problem -> lines.add("  " + problem.text()));
    }
    lines.add("");
    lines.addAll(log(fleet));
    RolloutStatus rollout = fleet.rollout();
    if (rollout != null && rollout.version() != fleet.version()) {
      lines.add("rollout      " + rollout(rollout));
    }
    if (fleet.adoptShare() > 0) {
      lines.add(
          "adoption     open to %.0f%% of a former log's subscribers"
              .formatted(100 * fleet.adoptShare()));
    }
    lines.add(
        "origins      "
            + tally(fleet.origins().stream().map(FleetStatus.Origin::state))
            + leader(fleet));
    lines.add("relays       " + tally(fleet.relays().stream().map(Member::state)));
    lines.add("subscribers  " + subscribers(fleet));
    for (FleetStatus.Table table : fleet.tables()) {
      String where = fleet.tables().size() > 1 ? "in " + table.name() + ", " : "";
      table.restrictions().forEach(each -> lines.add("restricted   " + where + each.describe()));
    }
    Long size = fleet.tables().getFirst().sizeBytes();
    if (size != null) {
      lines.add("size         " + Words.bytes(size) + " on a host that holds the whole table");
    }
    Long memory = fleet.totals().leastMemoryLeftBytes();
    if (memory != null) {
      lines.add("memory       " + Words.bytes(memory) + " left on the fullest subscriber");
    }
    if (!fleet.releases().isEmpty()) {
      lines.add("release      " + releases(fleet));
    }
    for (FleetStatus.Feature feature : fleet.features()) {
      String state = feature.enabled() ? " is enabled" : " is not enabled: " + feature.reason();
      lines.add("feature      " + Text.printable(feature.name() + state));
    }
    FleetStatus.Expiry first = fleet.firstExpiry();
    if (first != null) {
      lines.add("certificates valid until %s, when %s's ends".formatted(first.at(), first.node()));
    }
    FleetStatus.Spread spread = fleet.totals().reportedMs();
    if (spread != null) {
      lines.add(
          "staleness    median %s, 99%% %s, worst %s, after the log, as last reported"
              .formatted(ranked(spread.p50()), ranked(spread.p99()), ranked(spread.max())));
    }
    for (FleetStatus.Feed feed : fleet.feeds()) {
      Long lag = feed.lagMs();
      lines.add(
          "feed         %s, %s"
              .formatted(
                  feed.name(),
                  lag == null
                      ? "with no proof of its lag"
                      : "at most " + Words.time(lag) + " behind"));
    }
    FleetStatus.unproved(fleet.sources(), fleet.feeds()).stream()
        .max(Comparator.comparingLong(FleetStatus.Source::silentMs))
        .ifPresent(source ->
            lines.add(
                "sources      %d; the quietest, %s, wrote %s ago"
                    .formatted(
                        fleet.sources().size(), source.name(), Words.time(source.silentMs()))));
    String text = lines.stream().map(Text::printable).collect(Collectors.joining("\n"));
    List<Member> nodes =
        Stream.concat(
                fleet.relays().stream()
                    .filter(relay -> !relay.state().equals("live") || !relay.reason().isEmpty())
                    .limit(worst),
                fleet.subscribers().stream().limit(worst))
            .toList();
    if (fleet.zones().size() > 1) {
      text += "\n\n" + groups("ZONE", fleet.zones());
    }
    if (!fleet.slices().isEmpty()) {
      text += "\n\n" + groups("SLICE", fleet.slices());
    }
    if (fleet.tables().size() > 1) {
      text +=
          "\n\n" + tables(fleet) + "\n`tidemark status --table NAME` shows one of them in full.";
    }
    return nodes.isEmpty() ? text : text + "\n\n" + table(nodes);
  }

  /** The totals are the first table's. */
  private static String subscribers(FleetStatus fleet) {
    FleetStatus.Table first = fleet.tables().getFirst();
    String states = counts(fleet.totals().states());
    if (fleet.tables().size() == 1) {
      return states;
    }
    return first.unused() ? "by table, below" : states + ", of the table " + first.name();
  }

  private static Columns groups(String kind, List<FleetStatus.Group> groups) {
    var columns = new Columns(kind, "WORST STALENESS", "LEAST MEMORY LEFT", "SUBSCRIBERS");
    for (FleetStatus.Group group : groups) {
      FleetStatus.Spread spread = group.totals().reportedMs();
      columns.add(
          group.name(),
          spread == null ? null : ranked(spread.max()),
          Columns.maybe(group.totals().leastMemoryLeftBytes(), Words::bytes),
          counts(group.totals().states()));
    }
    return columns;
  }

  private static Columns tables(FleetStatus fleet) {
    var columns =
        new Columns("TABLE", "VERDICT", "HEAD", "VERSION", "WORST STALENESS", "SUBSCRIBERS");
    for (FleetStatus.Table table : fleet.tables()) {
      FleetStatus.Spread spread = table.totals().reportedMs();
      if (!table.unused()) {
        columns.add(
            table.name(),
            table.verdict().word(),
            Words.count(table.head()),
            table.version() == 0 ? null : table.version(),
            spread == null ? null : ranked(spread.max()),
            counts(table.totals().states()));
      }
    }
    return columns;
  }

  private static List<String> log(FleetStatus fleet) {
    var lines = new ArrayList<String>();
    if (fleet.tables().size() > 1) {
      if (fleet.tables().getFirst().unused()) {
        return lines;
      }
      lines.add("table        " + fleet.tables().getFirst().name());
    }
    lines.add("head         " + Words.count(fleet.head()));
    Long age = fleet.versionAgeMs();
    lines.add(
        "version      "
            + (fleet.version() == 0 ? "none" : String.valueOf(fleet.version()))
            + (age == null ? "" : ", built " + Words.time(age) + " ago"));
    return lines;
  }

  private static String ranked(@Nullable Long millis) {
    return millis == null ? "unknown" : Words.time(millis);
  }

  private static String leader(FleetStatus fleet) {
    return fleet.origins().stream()
        .filter(FleetStatus.Origin::leader)
        .map(origin -> "; " + origin.name() + " leads")
        .findFirst()
        .orElse("; no leader");
  }

  private static String tally(Stream<String> states) {
    return counts(
        states.collect(Collectors.toMap(state -> state, _ -> 1, Integer::sum, TreeMap::new)));
  }

  private static String counts(Map<String, Integer> states) {
    String text =
        states.entrySet().stream()
            .filter(state -> state.getValue() > 0)
            .map(state -> Words.count(state.getValue()) + " " + state.getKey().replace('_', ' '))
            .collect(Collectors.joining(", "));
    return text.isEmpty() ? "none" : text;
  }

  private static Columns table(List<Member> nodes) {
    var table =
        new Columns(
            "WORST",
            "ZONE",
            "STATE",
            "VERSION",
            "CHANGES BEHIND",
            "TIME BEHIND",
            "AFTER THE LOG",
            "UPSTREAM",
            "REASON");
    for (Member node : nodes) {
      Long heard = node.heardMs();
      table.add(
          node.slice() == null ? node.name() : node.name() + " (" + node.slice() + ")",
          node.place(),
          node.state(),
          node.outdated() ? node.version() + " (outdated)" : node.version(),
          Columns.maybe(node.lag(), lag -> lag == 0 ? "0" : "<= " + Words.count(lag)),
          Columns.maybe(node.stalenessMs(), millis -> "<= " + Words.time(millis)),
          Columns.maybe(node.logStalenessMs(), millis -> "<= " + Words.time(millis)),
          node.upstream(),
          node.state().equals(FleetStatus.SILENT) && heard != null
              ? "last heard " + Words.time(heard) + " ago"
              : node.reason());
    }
    return table;
  }

  /** One line, not yet escaped. */
  static String rollout(RolloutStatus rollout) {
    String line =
        "version %d %s: %s of %s subscribers serve it"
            .formatted(
                rollout.version(),
                rollout.state(),
                Words.count(rollout.serving()),
                Words.count(rollout.subscribers()));
    if (!rollout.note().isEmpty()) {
      return line + "; " + rollout.note();
    }
    if (rollout.away() > 0) {
      line += ", %s more silent or cut off".formatted(Words.count(rollout.away()));
    }
    if (rollout.serving() < rollout.subscribers()) {
      line += ", %s have downloaded it".formatted(Words.count(rollout.downloaded()));
    }
    return line
        + switch (rollout.state()) {
          case "rolling" ->
              rollout.share() == 0
                  ? "; canaries first"
                  : "; the wave reaches %.0f%%".formatted(100 * rollout.share());
          case "held", "paused" -> "; 'tidemark rollout resume' goes on";
          case "queued" -> "; an earlier rollout goes first";
          default -> "";
        };
  }

  /** Those that a rollout waits for, not yet escaped. */
  static String laggards(RolloutStatus rollout) {
    return rollout.waitingFor().stream()
        .map(node ->
            node.reason().isEmpty() ? node.name() : node.name() + " (" + node.reason() + ")")
        .collect(Collectors.joining(", "));
  }
}
