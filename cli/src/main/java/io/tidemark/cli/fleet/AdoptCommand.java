package io.tidemark.cli.fleet;

import io.tidemark.api.seed.AdoptionCost;
import io.tidemark.cli.TablesAction;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Ticket;
import io.tidemark.transfer.backup.Survivors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "Let the subscribers of a former log give up their table and load this one's, in waves.",
    footer = {
      "",
      "After the origins were re-created and restored:",
      "  tidemark adopt --dry-run",
      "  tidemark adopt"
    })
public final class AdoptCommand extends TablesAction {
  /** Another origin may answer the order, and still be counting. */
  private static final Duration RECOUNT = Duration.ofSeconds(30);

  @Option(names = "--dry-run", description = "Only say what the fleet would give up.")
  boolean dryRun;

  @Option(
      names = "--give-up",
      description =
          "Go ahead although subscribers or table servers have, or may have, changes that this table lacked.")
  boolean giveUp;

  @Override
  public Integer call() throws IOException {
    return forChosenTables(this::adopt);
  }

  private Result adopt(TableName table) throws IOException {
    try (Origins origins = cluster.connect(table)) {
      AdoptionCost cost = Survivors.all(origins, this::progress);
      if (dryRun) {
        return new Result(
            cost, words(cost).stream().map(Text::printable).collect(Collectors.joining("\n")));
      } else if (isForSeveral() && !hasVersion(origins)) {
        return new Result(Map.of("unused", true), "It has no version to adopt.");
      }
      words(cost).forEach(this::progress);
      if (!giveUp && cost.sparesUnheard() == null) {
        throw new Failure(AdoptionCost.CANNOT_SPARE);
      }
      JsonNode answer =
          Ticket.once(origins, Call.post("/v1/adopt").query("give_up", giveUp).retryFor(RECOUNT));
      return new Result(
          answer,
          giveUp || answer.path("subscribers").asInt() > 0
              ? "Adoption is open, and closes by itself."
              : !answer.path("table_servers").isEmpty()
                  ? "The table servers delete their former folders. Run this again when any nodes that are away have returned."
                  : "No adoption was opened. Run this again when any that are away have returned.");
    }
  }

  private static List<String> words(AdoptionCost cost) {
    var lines = new ArrayList<>(ofSubscribers(cost));
    if (!cost.tableServers().isEmpty()) {
      lines.add(
          "The table servers %s would delete a former log's folder, and %d of them may have more than the backup."
              .formatted(String.join(", ", cost.tableServers()), cost.serversWithMore().size()));
    }
    return lines;
  }

  private static List<String> ofSubscribers(AdoptionCost cost) {
    if (cost.subscribers() == 0) {
      return List.of(
          "No subscriber of a former log is heard from.",
          "What any that is down or cut off would give up is not counted.");
    }
    var lines = new ArrayList<String>();
    String heard = "%d subscribers of a former log are heard from".formatted(cost.subscribers());
    AdoptionCost.Furthest furthest = cost.furthest();
    if (furthest != null) {
      lines.add(heard + "; the furthest is " + describe(furthest) + ".");
    } else if (cost.groups().isEmpty()) {
      lines.add(heard + ", but none has a table yet.");
    } else if (cost.groups().stream().allMatch(AdoptionCost.Group::sliced)) {
      lines.add(heard + ", but each holds only a slice, so none can be backed up.");
    } else {
      lines.add(
          heard
              + ". Their positions do not show whose table is the right one. Before a restore, choose among these, as a rule the least stale:");
    }
    if (furthest == null || cost.groups().size() > 1) {
      cost.groups().forEach(group -> lines.add(describe(group)));
    }
    lines.add(changes(cost.changesGivenUp()));
    if (cost.onNewerVersion() > 0) {
      lines.add(
          "%d of them serve a later version than the backup's, and would give up that build."
              .formatted(cost.onNewerVersion()));
    }
    return lines;
  }

  private static String describe(AdoptionCost.Furthest one) {
    return "%s, at position %d of version %d".formatted(one.name(), one.position(), one.version());
  }

  private static String describe(AdoptionCost.Group group) {
    Long stale = group.furthest().stalenessMs();
    return "  %d of log %s%s%s; the furthest is %s, %s"
        .formatted(
            group.subscribers(),
            group.logId(),
            group.unfit() ? ", outdated or diverged" : "",
            group.sliced() ? ", each with only a slice" : "",
            describe(group.furthest()),
            stale == null ? "of unknown staleness" : stale / 1000 + " s stale");
  }

  private static String changes(@Nullable Long newer) {
    if (newer == null) {
      return "This cluster was not restored from a backup that is known to be of their history, so how many changes they would give up is unknown.";
    }
    return newer == 0
        ? "They would give up no changes."
        : "They would give up %d changes that are newer than the backup, except those that connectors and writers send again."
            .formatted(newer);
  }
}
