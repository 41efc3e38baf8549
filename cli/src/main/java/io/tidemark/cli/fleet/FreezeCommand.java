package io.tidemark.cli.fleet;

import io.tidemark.api.status.WriterList;
import io.tidemark.cli.Quantities;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.core.Restriction;
import io.tidemark.core.TableName;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    name = "freeze",
    description =
        "Stop a table's writes, its builds, or both. Erasures, rollbacks and reverts go on.",
    footer = {
      "",
      "Example:",
      "  tidemark table freeze users --builds --until 12h --reason 'scores are wrong'"
    })
final class FreezeCommand extends TableCommand.OnOne {
  /** Which of the two are meant. */
  static final class Kinds {
    @Option(names = "--writes", description = "Only its writes.")
    boolean writes;

    @Option(names = "--builds", description = "Only its builds.")
    boolean builds;

    String words() {
      return writes == builds ? "writes,builds" : writes ? "writes" : "builds";
    }
  }

  @Mixin Kinds kinds;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Quantities.Future.class,
      description = "End it by itself at this time, or after this long.")
  @Nullable Instant until;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Shown in `status`, and to whoever is refused.")
  String reason;

  @Override
  public Integer call() throws IOException {
    JsonNode answer =
        order(
            Call.post(WriterList.RESTRICTIONS_PATH)
                .query("kind", kinds.words())
                .query("until_ms", until == null ? null : until.toEpochMilli())
                .query("reason", reason));
    return result(answer, inForce(name, answer));
  }

  /** What an answer says of a table's restrictions. */
  static String inForce(TableName table, JsonNode answer) {
    List<String> all =
        answer
            .path("restrictions")
            .valueStream()
            .map(each -> Replies.as(Restriction.class, each).describe())
            .toList();
    return Text.printable(
        "In %s, %s."
            .formatted(
                table,
                all.isEmpty()
                    ? "nothing is blocked, frozen or limited in size"
                    : String.join("; ", all)));
  }

  @Command(
      name = "unfreeze",
      description = "End a freeze.",
      footer = {"", "Example:", "  tidemark table unfreeze users"})
  static final class Unfreeze extends TableCommand.OnOne {
    @Mixin Kinds kinds;

    @Override
    public Integer call() throws IOException {
      JsonNode answer =
          order(Call.of("DELETE", WriterList.RESTRICTIONS_PATH).query("kind", kinds.words()));
      return result(answer, inForce(name, answer));
    }
  }
}
