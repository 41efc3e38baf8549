package io.tidemark.rig.roles;

import io.tidemark.client.Writer;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Credentials;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.cluster.Jvms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How to reach a table of the cluster under test.
 *
 * @param prefix what goes before a command. By default commands yield the processor to the nodes,
 *     as they stand for a pipeline on another machine
 */
public record Target(
    List<String> urls, @Nullable Path credentialsFolder, TableName table, List<String> prefix) {
  public Target(List<String> urls, @Nullable Path credentialsFolder) {
    this(urls, credentialsFolder, TableName.DEFAULT, List.of("nice"));
  }

  public Target of(TableName other) {
    return new Target(urls, credentialsFolder, other, prefix);
  }

  /** For a run that may fill its cores, where a niced JVM takes minutes to start. */
  public Target atNormalPriority(boolean fairShares) {
    return new Target(urls, credentialsFolder, table, fairShares ? List.of("setsid") : List.of());
  }

  public @Nullable Credentials credentials() throws IOException {
    return credentialsFolder == null ? null : Credentials.load(credentialsFolder);
  }

  public Writer.Builder writer() {
    var builder = Writer.builder().origins(urls).table(table.value());
    return credentialsFolder == null ? builder : builder.credentials(credentialsFolder);
  }

  /** The flags by which a command reaches it. */
  public List<String> flags() {
    var flags = new ArrayList<>(List.of("--origin", String.join(",", urls)));
    if (credentialsFolder != null) {
      flags.addAll(List.of("--credentials", credentialsFolder.toString()));
    }
    if (!table.isDefault()) {
      flags.addAll(List.of("--table", table.value()));
    }
    return flags;
  }

  /** Runs a {@code tidemark} command as a process of its own, and returns its JSON result. */
  public JsonNode command(List<String> arguments) throws IOException {
    var all = new ArrayList<>(arguments);
    all.addAll(flags());
    all.add("--json");
    String kind = arguments.getFirst().equals("publish") ? "transfer" : "command";
    var command = new ArrayList<>(prefix);
    command.addAll(Jvms.tidemark(Jvms.flags(kind), all));
    return Json.mapper().readTree(Commands.run(command, ""));
  }
}
