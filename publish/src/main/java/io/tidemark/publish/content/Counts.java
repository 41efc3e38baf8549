package io.tidemark.publish.content;

import io.tidemark.api.publish.TagReport;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What happens to one tag, or to those of one prefix. Each count is of rows. For one thread. */
final class Counts {
  /** A tag with so many values has many. */
  private static final int MANY = 5;

  private static final int NEW_VALUES_KEPT = 8;

  double gained;
  double lost;
  double changed;

  /** Those that lose it, stay, and gain nothing in its place. */
  double vanished;

  /** Those in which it had a deadline, and has none now. */
  double undated;

  /** At most one of a gain, of a loss and of a change. */
  final List<TagReport.Sample> samples = new ArrayList<>(0);

  /** The hashes of some of the values that were replaced. */
  private final List<Long> oldValues = new ArrayList<>(0);

  /** The commonest that took their place. One that most rows get is soon too heavy to drop. */
  private final Map<Long, Double> newValues = HashMap.newHashMap(0);

  double total() {
    return gained + lost + changed;
  }

  void noteOld(long hash) {
    if (oldValues.size() < MANY && !oldValues.contains(hash)) {
      oldValues.add(hash);
    }
  }

  void noteNew(long hash, double rows) {
    if (newValues.size() == NEW_VALUES_KEPT && !newValues.containsKey(hash)) {
      newValues.remove(
          Collections.min(newValues.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    newValues.merge(hash, rows, Double::sum);
  }

  /** The most rows that get one and the same value, if they had many. */
  double flattened() {
    return oldValues.size() < MANY || newValues.isEmpty() ? 0 : Collections.max(newValues.values());
  }

  /** In how many rows it may be ruined, once more rows have been added to these. */
  double harm() {
    double alike =
        oldValues.size() < 2 || newValues.isEmpty() ? 0 : Collections.max(newValues.values());
    // Some rows get the same value by chance, so that weighs less.
    return Math.max(Math.max(vanished, undated), alike / 2);
  }

  boolean lacksSample(boolean had, boolean has) {
    return samples.stream()
        .noneMatch(each -> (each.before() != null) == had && (each.after() != null) == has);
  }

  Counts plus(Counts other) {
    var sum = new Counts();
    for (Counts part : List.of(this, other)) {
      sum.gained += part.gained;
      sum.lost += part.lost;
      sum.changed += part.changed;
      sum.vanished += part.vanished;
      sum.undated += part.undated;
      part.oldValues.forEach(sum::noteOld);
      part.newValues.forEach(sum::noteNew);
      part.samples.stream()
          .filter(each -> sum.lacksSample(each.before() != null, each.after() != null))
          .forEach(sum.samples::add);
    }
    return sum;
  }

  void write(FieldWriter out) {
    out.fixed(1, bits(gained)).fixed(2, bits(lost)).fixed(3, bits(changed));
    out.fixed(4, bits(vanished)).fixed(5, bits(undated));
    out.values(6, oldValues, (hash, to) -> to.i64(hash));
    out.messages(
        7,
        newValues.entrySet(),
        (value, to) -> to.fixed(1, value.getKey()).fixed(2, bits(value.getValue())));
    out.messages(
        8,
        samples,
        (each, to) ->
            to.string(1, each.key())
                .string(2, each.tag())
                .string(3, orEmpty(each.before()))
                .string(4, orEmpty(each.after())));
  }

  static Counts read(FieldReader in) {
    var read = new Counts();
    read.gained = number(in, 1);
    read.lost = number(in, 2);
    read.changed = number(in, 3);
    read.vanished = number(in, 4);
    read.undated = number(in, 5);
    in.values(6, Decoder::i64).forEach(read::noteOld);
    in.forEach(7, value -> read.noteNew(value.fixed(1), number(value, 2)));
    in.forEach(
        8,
        each ->
            read.samples.add(
                new TagReport.Sample(
                    each.string(1),
                    each.string(2),
                    orNull(each.string(3)),
                    orNull(each.string(4)))));
    return read;
  }

  private static long bits(double rows) {
    return Double.doubleToLongBits(rows);
  }

  private static double number(FieldReader in, int field) {
    return Double.longBitsToDouble(in.fixed(field));
  }

  /** A value is spelled in quotes, so it is never empty. */
  private static String orEmpty(@Nullable String value) {
    return value == null ? "" : value;
  }

  private static @Nullable String orNull(String value) {
    return value.isEmpty() ? null : value;
  }
}
