package io.tidemark.publish.content;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.TagReport;
import io.tidemark.api.status.Words;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.formats.BytesJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** For each tag, how many rows gain, lose or change it. Its size is bounded. Immutable. */
public final class TagTally {
  public static final TagTally NONE = new TagTally(Map.of(), false);

  private static final int FAMILIES_KEPT = 512;

  /** A family with more names is reported as one. */
  private static final int NAMES_LISTED = 8;

  private static final int LINES = 100;
  private static final String VANISH = "vanish";
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");

  /** What a build does to a tag in so many rows. {@code tag} is a name, or a family's label. */
  public record Harm(String tag, String what, long rows) {
    public boolean vanishes() {
      return what.equals(VANISH);
    }

    /** Whether it may be about a name that begins so. */
    public boolean mayBeUnder(String prefix) {
      String start = new String(prefix.getBytes(UTF_8), ISO_8859_1);
      return tag.startsWith(start)
          || (tag.endsWith("*") && start.startsWith(tag.substring(0, tag.length() - 1)));
    }

    public String describe() {
      return "the tag %s would %s in %s rows"
          .formatted(BytesJson.quote(tag.getBytes(ISO_8859_1)), what, Words.count(rows));
    }
  }

  private final Map<String, Family> families;
  private final boolean estimated;

  TagTally(Map<String, Family> families, boolean estimated) {
    boolean tooMany = families.size() > FAMILIES_KEPT;
    this.families =
        tooMany
            ? Family.heaviest(families, FAMILIES_KEPT / 2, Family::harm, each -> each.all().total())
            : families;
    this.estimated = estimated || tooMany;
  }

  public TagTally plus(TagTally other) {
    if (other.families.isEmpty() || families.isEmpty()) {
      return families.isEmpty() ? other : this;
    }
    var both = new HashMap<>(families);
    other.families.forEach((label, family) -> both.merge(label, family, Family::plus));
    return new TagTally(both, estimated || other.estimated);
  }

  /** What a name shares with those that differ only in their digits, such as those of a date. */
  public static String shapeOf(String name) {
    return DIGITS.matcher(name).replaceAll("0");
  }

  /** Those of the names that it has kept. */
  public Set<String> shapes() {
    return families.values().stream()
        .flatMap(family -> family.names().keySet().stream())
        .map(TagTally::shapeOf)
        .collect(Collectors.toSet());
  }

  /**
   * The three plain kinds of ruin, where they befall more than so many rows.
   *
   * @param counters the shapes of the names that a job may well reset or drop
   */
  public List<Harm> harms(long mostRows, Set<String> counters) {
    var harms = new ArrayList<Harm>();
    new TreeMap<>(families)
        .forEach((label, family) -> {
          int before = harms.size();
          new TreeMap<>(family.names())
              .forEach((name, counts) ->
                  harms(name, counts, mostRows)
                      .filter(_ -> !counters.contains(shapeOf(name)))
                      .forEach(harms::add));
          if (harms.size() == before) {
            harms(label, family.all(), mostRows)
                .filter(_ -> exceedsCounters(family, mostRows, counters))
                .forEach(harms::add);
          }
        });
    return harms;
  }

  /**
   * Whether a family's harm stands without that of its counters. Where only some of its names are
   * known, they stand for the rest.
   */
  private static boolean exceedsCounters(Family family, long mostRows, Set<String> counters) {
    List<Counts> rest =
        family.names().entrySet().stream()
            .filter(name -> !counters.contains(shapeOf(name.getKey())))
            .map(Map.Entry::getValue)
            .toList();
    return rest.size() == family.names().size()
        || (family.crowded()
            ? 2 * rest.size() > family.names().size()
            : rest.stream().mapToDouble(Counts::total).sum() > mostRows);
  }

  private static Stream<Harm> harms(String tag, Counts counts, long mostRows) {
    return Stream.of(
            new Harm(tag, VANISH, Math.round(counts.vanished)),
            new Harm(tag, "lose its deadline", Math.round(counts.undated)),
            new Harm(tag, "fall from many values to one", Math.round(counts.flattened())))
        .filter(harm -> harm.rows > mostRows);
  }

  public TagReport report() {
    return report(families, estimated);
  }

  static TagReport report(Map<String, Family> families, boolean estimated) {
    var lines = new TreeMap<String, Counts>();
    families.forEach((label, family) -> {
      boolean byName = !family.crowded() && family.names().size() <= NAMES_LISTED;
      lines.putAll(byName ? family.names() : Map.of(label, family.all()));
    });
    return new TagReport(
        lines.entrySet().stream()
            .sorted(Comparator.comparingDouble(line -> -line.getValue().total()))
            .limit(LINES)
            .map(line -> line(line.getKey(), line.getValue()))
            .toList(),
        Math.max(0, lines.size() - LINES),
        estimated);
  }

  private static TagReport.Tag line(String name, Counts counts) {
    return new TagReport.Tag(
        new String(name.getBytes(ISO_8859_1), UTF_8),
        Math.round(counts.gained),
        Math.round(counts.lost),
        Math.round(counts.changed),
        List.copyOf(counts.samples));
  }

  public void write(FieldWriter out) {
    out.map(1, families, Family::write).bool(2, estimated);
  }

  public static TagTally read(FieldReader in) {
    return new TagTally(in.map(1, Family::read), in.bool(2));
  }
}
