package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import java.util.regex.Pattern;

/**
 * What users call a table. Its identity is its log id, so a name that is used again is another
 * history.
 */
public record TableName(String value) implements Comparable<TableName> {
  private static final Pattern RULE = Pattern.compile("[a-z][a-z0-9_-]{0,62}");
  private static final Pattern SUGGESTED =
      Pattern.compile(
          "(`tidemark (?:adopt|cut|follow|log|publish|restore|revert|rollback|rollout|set-aside|sources|write|writers)(?: (?:list|release|resume|retire|status|unblock))?)(?![^`]*--table)(?=[ `])");
  private static final int MOST_SHOWN = 80;

  /** The table that every cluster has. Its log id is the cluster's. */
  public static final TableName DEFAULT = new TableName("default");

  /** How many tables a cluster may have, with the default one. */
  public static final int MAX_TABLES = 128;

  /** Holds a folder for each table but the default one. */
  public static final String FOLDER = "tables";

  private static final String NAMED = "/named";

  /** Throws {@link IllegalArgumentException}, with the rule, for a name that breaks it. */
  public TableName {
    if (!isValid(value)) {
      throw new IllegalArgumentException(
          "\"%s\" is not a table's name: use 1 to 63 lowercase letters, digits, - and _, starting with a letter"
              .formatted(
                  value.length() > MOST_SHOWN ? value.substring(0, MOST_SHOWN) + "..." : value));
    }
  }

  public static boolean isValid(String name) {
    return RULE.matcher(name).matches();
  }

  /** For a name from a peer or a disk. Throws {@link MalformedException} for a bad one. */
  public static TableName read(String name) {
    Decoder.require(isValid(name), "a malformed name of a table");
    return new TableName(name);
  }

  public boolean isDefault() {
    return equals(DEFAULT);
  }

  /** Where a relay or subscriber keeps the table. The default one has the node's own folder. */
  public Disk folderIn(Disk node) {
    return isDefault() ? node : node.folder(FOLDER).folder(value);
  }

  /**
   * An HTTP path, with or without a query, aimed at this table. A node that knows no tables would
   * pass over the name and act on its only one, so the path gets a prefix that such a node refuses.
   */
  public String qualify(String path) {
    return isDefault() ? path : NAMED + path + (path.contains("?") ? '&' : '?') + "table=" + value;
  }

  /** A request's path without the prefix that {@link #qualify} adds. */
  public static String unqualified(String path) {
    return path.startsWith(NAMED + "/") ? path.substring(NAMED.length()) : path;
  }

  /** A message about this table, with {@code --table} in the commands that it suggests. */
  public String inAdvice(String message) {
    return isDefault() ? message : SUGGESTED.matcher(message).replaceAll("$1 --table " + value);
  }

  @Override
  public int compareTo(TableName other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }
}
