package io.tidemark.origin.ledger;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How often a feed has passed over each field that means nothing here. Bounded, as names are data.
 */
public record FieldCounts(SortedMap<String, Long> byName) {
  public static final FieldCounts NONE = new FieldCounts(Collections.emptySortedMap());

  private static final int NAMES = 32;
  private static final int NAME_LENGTH = 64;
  private static final String OTHERS = "(others)";

  public FieldCounts plus(SortedMap<String, Long> more) {
    if (more.isEmpty()) {
      return this;
    }
    var sum = new TreeMap<>(byName);
    more.forEach((name, count) -> {
      boolean fits = sum.containsKey(name) || (sum.size() < NAMES && name.length() <= NAME_LENGTH);
      sum.merge(fits ? name : OTHERS, count, Long::sum);
    });
    return new FieldCounts(Collections.unmodifiableSortedMap(sum));
  }

  void write(FieldWriter out) {
    out.map(1, byName, (count, to) -> to.uint(2, count));
  }

  static FieldCounts read(FieldReader in) {
    return new FieldCounts(
        Collections.unmodifiableSortedMap(new TreeMap<>(in.map(1, each -> each.uint(2)))));
  }

  /** As releases up to 0.3.0 stored it. */
  static FieldCounts decode(Decoder in) {
    var byName = new TreeMap<String, Long>();
    in.list(from -> Map.entry(from.string(), from.varint()))
        .forEach(each -> byName.put(each.getKey(), each.getValue()));
    return new FieldCounts(Collections.unmodifiableSortedMap(byName));
  }
}
