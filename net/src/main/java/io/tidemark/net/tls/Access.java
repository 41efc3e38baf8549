package io.tidemark.net.tls;

import io.tidemark.core.TableName;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A certificate's roles, each for every table or for some. A limited role has a URI for each of its
 * tables, such as {@code urn:tidemark:role:read:table:users}.
 */
public record Access(Set<Grant> everywhere, Map<Grant, Set<TableName>> limited) {
  static final Access NONE = of(Set.of());
  private static final String OF_TABLE = ":table:";

  public Access {
    if (limited.containsKey(Grant.ORIGIN)) {
      throw new IllegalArgumentException("an origin holds every table, so its role has no limit");
    } else if (limited.containsKey(Grant.TABLE_SERVER)) {
      throw new IllegalArgumentException(
          "a table server holds any placed table, so its role has no limit");
    }
  }

  /** These roles, for every table. */
  public static Access of(Set<Grant> roles) {
    return new Access(roles, Map.of());
  }

  /** What a certificate claims. Whether to believe it is not judged here. */
  public static Access in(X509Certificate certificate) throws CertificateParsingException {
    List<String> uris = Pem.uris(certificate);
    var everywhere = EnumSet.noneOf(Grant.class);
    var limited = new EnumMap<Grant, Set<TableName>>(Grant.class);
    for (Grant role : Grant.values()) {
      String prefix = role.uri() + OF_TABLE;
      Set<TableName> tables =
          uris.stream()
              .filter(uri -> uri.startsWith(prefix))
              .map(uri -> uri.substring(prefix.length()))
              .filter(TableName::isValid)
              .map(TableName::new)
              .collect(Collectors.toSet());
      if (uris.contains(role.uri())) {
        everywhere.add(role);
      } else if (!tables.isEmpty() && role != Grant.ORIGIN && role != Grant.TABLE_SERVER) {
        limited.put(role, tables);
      }
    }
    return new Access(everywhere, limited);
  }

  public Stream<String> uris() {
    return Stream.concat(
        everywhere.stream().map(Grant::uri),
        limited.entrySet().stream()
            .flatMap(role ->
                role.getValue().stream().map(table -> role.getKey().uri() + OF_TABLE + table)));
  }

  /** The roles that it has for any table. */
  public Set<Grant> roles() {
    var roles = EnumSet.noneOf(Grant.class);
    roles.addAll(everywhere);
    roles.addAll(limited.keySet());
    return roles;
  }

  /** Whether it has one of these roles for the table. */
  public boolean covers(TableName table, Set<Grant> roles) {
    // A link knows only that its peer is a relay, so a relay must hold no table as a mere
    // subscriber.
    boolean relayOfOthers = limited.containsKey(Grant.RELAY) && !has(Grant.RELAY, table);
    return roles.stream()
        .anyMatch(role -> has(role, table) && !(role == Grant.SUBSCRIBER && relayOfOthers));
  }

  private boolean has(Grant role, TableName table) {
    return everywhere.contains(role) || limited.getOrDefault(role, Set.of()).contains(table);
  }
}
