package io.tidemark.node.http;

import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Permission;
import java.util.function.Predicate;

/**
 * What a caller may do, for a request in which some field needs more than its route does. Each test
 * asks the certificate anew.
 *
 * @param inTable whether it has a permission for the request's table
 * @param everywhere whether it has one with no limit to tables
 */
public record Rights(Predicate<Permission> inTable, Predicate<Permission> everywhere) {
  /** Those of every caller of a node that has no credentials. */
  static final Rights ALL = new Rights(_ -> true, _ -> true);

  /** Throws a 403 unless the caller is an admin of the table. {@code what} is what needs that. */
  public void requireAdmin(String what) {
    if (!inTable.test(Permission.ADMIN)) {
      throw new ApiException(
          403,
          "forbidden",
          "%s needs credentials with the role %s".formatted(what, Grant.ADMIN.word()));
    }
  }

  /** The same for an admin of all tables. */
  public void requireUnrestrictedAdmin(String what) {
    if (!everywhere.test(Permission.ADMIN)) {
      throw new ApiException(
          403,
          "forbidden",
          "these credentials are limited to some tables, and %s needs all".formatted(what));
    }
  }
}
