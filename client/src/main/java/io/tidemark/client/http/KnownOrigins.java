package io.tidemark.client.http;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Where one node finds the origins, and which drops they have told it of, for all of its tables.
 * Safe on any thread.
 */
public final class KnownOrigins {
  final SharedCalls calls = new SharedCalls();

  private final List<String> given;

  /** From each table's catalog, the last to be heard first. */
  private final SequencedMap<TableName, List<String>> listed = new LinkedHashMap<>();

  private final Set<UUID> dropped = ConcurrentHashMap.newKeySet();
  private List<String> announced = List.of();

  /** Throws {@link IllegalArgumentException} if a URL cannot be called. */
  public KnownOrigins(List<String> given, boolean hasCredentials) {
    this.given = Origins.parse(given, hasCredentials).stream().map(URI::toString).toList();
  }

  public List<String> given() {
    return given;
  }

  Set<UUID> droppedLogs() {
    return dropped;
  }

  synchronized void remember(TableName table, Catalog catalog) {
    listed.putFirst(
        table,
        catalog.nodes(Role.ORIGIN).stream()
            .map(Node::http)
            .filter(url -> !url.isEmpty())
            .sorted()
            .toList());
  }

  /** Notes those that answers have named, which is all that a node without a table hears of. */
  synchronized void heardThrough(Origins called) {
    List<String> others =
        called.known().stream().skip(called.urls().size()).map(URI::toString).toList();
    announced = others.isEmpty() ? announced : others;
  }

  /** The sets of origins that may have replaced the given ones, the likeliest first. */
  synchronized List<List<String>> successors(TableName table) {
    return Stream.concat(Stream.ofNullable(listed.get(table)), listed.values().stream())
        .filter(urls -> !given.containsAll(urls))
        .distinct()
        .toList();
  }

  /** The same, and then those that only an answer has named, which may be another cluster's. */
  synchronized List<List<String>> successorsAndAnnounced(TableName table) {
    return Stream.concat(successors(table).stream(), Stream.of(announced))
        .filter(urls -> !given.containsAll(urls))
        .distinct()
        .toList();
  }
}
