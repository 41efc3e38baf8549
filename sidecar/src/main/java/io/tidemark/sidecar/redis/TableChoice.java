package io.tidemark.sidecar.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.client.Subscriber;
import io.tidemark.core.TableName;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The table that one connection reads. It is looked up for each command, so a connection that names
 * one which is not here gets errors, and never another's rows.
 *
 * @param granted the tables that the connection's certificate may read
 * @param home the table that {@code SELECT 0} returns to
 */
record TableChoice(Subscriber host, Predicate<String> granted, String name, String home) {
  /** Clients send their name again on each new connection, so a table in it is never lost. */
  private static final Pattern IN_NAME = Pattern.compile("(?:^|[,;:\\s])table=([^,;:]{0,64})");

  TableChoice(Subscriber host, Predicate<String> granted) {
    this(host, granted, TableName.DEFAULT.value(), TableName.DEFAULT.value());
  }

  Subscriber table() {
    Subscriber table = host.table(name);
    if (!granted.test(name)) {
      throw new Refusal("NOPERM this certificate may not read the table " + name);
    }
    return table;
  }

  List<String> readable() {
    return host.tables().stream().filter(granted).toList();
  }

  boolean isReadable() {
    return readable().contains(name) && !table().isDropped();
  }

  /**
   * For {@code SELECT}. Clients send 0 unasked, so that is taken even where there is no default.
   */
  TableChoice select(byte[] word) {
    String text = new String(word, ISO_8859_1);
    if (text.equals("0")) {
      return new TableChoice(host, granted, home, home);
    } else if (!TableName.isValid(text)) {
      throw new Refusal("ERR DB index is out of range: give 0, or the name of a table");
    }
    var choice = new TableChoice(host, granted, text, home);
    var _ = choice.table();
    return choice;
  }

  /** The table in a client's name, if it has one. */
  Optional<TableChoice> inName(byte[] clientName) {
    return IN_NAME
        .matcher(new String(clientName, ISO_8859_1))
        .results()
        .findFirst()
        .map(found -> new TableChoice(host, granted, found.group(1), found.group(1)));
  }
}
