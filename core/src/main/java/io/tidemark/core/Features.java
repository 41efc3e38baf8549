package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.fleet.NodeInfo;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Names the changes since release 0.4.0 that alter a state or the ledger, and that no node may
 * therefore pass over. The origins enable each once, in the log, when every running node has it.
 * docs/internals/formats.md says how to add one.
 */
public final class Features {
  /** The field in which a stored record or a batch names the features that its reader needs. */
  public static final int FIELD = 15;

  /** Tables besides the default one, caps on rates, and entries that go in pieces. */
  public static final String TABLES = "tables";

  /** The rules by which origins decide otherwise than those of release 0.4.0. */
  public static final String STRICT_RULES = "strict-rules";

  /** All that release 0.5.0 stores or decides otherwise than 0.4.1. */
  public static final String RELEASE_5 = "release-5";

  /** All that release 0.5.1 stores or decides otherwise than 0.5.0. */
  public static final String RELEASE_5_1 = "release-5-1";

  /**
   * Those of release 0.4.1, the oldest that may run beside this one. A leader enables them at once,
   * which also makes any older node stop and ask for an upgrade.
   */
  public static final List<String> BASELINE = List.of(TABLES, STRICT_RULES);

  private static final List<String> SUPPORTED =
      List.of(TABLES, STRICT_RULES, RELEASE_5, RELEASE_5_1);

  private static final Pattern NAME = Pattern.compile("[a-z0-9-]{1,40}");

  private Features() {}

  /** Those that this build has. */
  public static List<String> supported() {
    return SUPPORTED;
  }

  /** Those of the names that this build lacks. */
  public static List<String> missing(List<String> names) {
    return names.isEmpty()
        ? names
        : names.stream().filter(name -> !SUPPORTED.contains(name)).toList();
  }

  /** Throws {@link MissingFeatureException} unless this build has them all. */
  public static void require(List<String> names) {
    List<String> missing = missing(names);
    if (!missing.isEmpty()) {
      throw new MissingFeatureException(describeMissing(missing));
    }
  }

  /** Those that a record names. */
  public static List<String> read(FieldReader record) {
    List<String> names = record.strings(FIELD);
    if (names.equals(SUPPORTED)) {
      // Nearly every report of a fleet names these, and an origin keeps them all.
      return SUPPORTED;
    }
    names.forEach(
        name -> Decoder.require(NAME.matcher(name).matches(), "a malformed name of a feature"));
    return names;
  }

  /** The record, once it is sure that this build has the features that it names. */
  public static FieldReader checked(FieldReader record) {
    require(read(record));
    return record;
  }

  /** What to tell the operator of a node that lacks these. */
  public static String describeMissing(List<String> missing) {
    return "the cluster uses the %s %s, which release %s lacks: upgrade this node"
        .formatted(
            missing.size() == 1 ? "feature" : "features",
            String.join(", ", missing),
            NodeInfo.RELEASE);
  }
}
