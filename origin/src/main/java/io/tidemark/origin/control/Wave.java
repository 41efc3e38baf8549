package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.TreeSet;

/**
 * How far the one rollout in progress has come.
 *
 * @param step 0 while only the canaries have it, up to {@link #LAST_STEP}
 * @param held whether it stops after the canaries until it is resumed
 * @param stagingPercent what {@link EarlyStaging} has set. It is not encoded here, but restored
 *     from the catalog, so origins that know nothing of it can read the snapshots of those that do
 */
public record Wave(
    long version,
    List<String> canaries,
    int step,
    boolean held,
    boolean paused,
    int stagingPercent,
    Absences absences) {
  /** The share of the fleet that each step reaches. */
  private static final List<Double> SHARES = List.of(0.0, 0.1, 0.4, 0.7, 1.0);

  public static final int LAST_STEP = SHARES.size() - 1;

  static Wave first(Published version, List<String> canaries) {
    Terms terms = version.terms();
    int step = terms.oneWave() && !terms.hold() ? LAST_STEP : 0;
    return new Wave(version.number(), canaries, step, terms.hold(), false, 0, Absences.NONE);
  }

  public static double share(int step) {
    return SHARES.get(step);
  }

  /** The wave as the fleet is told of it. */
  public Catalog.Rollout rollout() {
    return new Catalog.Rollout(version, canaries, share(step), stagingPercent, held || paused);
  }

  Wave withCanaries(List<String> more) {
    var all = new TreeSet<>(canaries);
    all.addAll(more);
    return new Wave(version, List.copyOf(all), step, held, paused, stagingPercent, absences);
  }

  Wave at(int newStep) {
    return new Wave(
        version,
        canaries,
        newStep,
        held,
        paused,
        newStep == LAST_STEP ? 0 : stagingPercent,
        absences);
  }

  Wave staging(int percent) {
    return new Wave(version, canaries, step, held, paused, percent, absences);
  }

  Wave with(Absences noted) {
    return new Wave(version, canaries, step, held, paused, stagingPercent, noted);
  }

  /** Whether more may be staged than the next wave. */
  boolean mayStageEarly() {
    return !held && !paused && step < LAST_STEP;
  }

  Wave steered(boolean pause) {
    return new Wave(
        version, canaries, step, held && pause, pause, pause ? 0 : stagingPercent, absences);
  }

  void write(FieldWriter out) {
    out.uint(1, version).strings(2, canaries).uint(3, step).bool(4, held).bool(5, paused);
    out.uint(6, stagingPercent).message(7, absences, Absences::write);
  }

  static Wave read(FieldReader in) {
    return new Wave(
        in.uint(1),
        in.strings(2),
        in.upTo(3, LAST_STEP),
        in.bool(4),
        in.bool(5),
        in.upTo(6, 100),
        in.message(7, Absences::read));
  }

  /** As releases up to 0.3.0 stored it. */
  static Wave decode(Decoder in, int format) {
    return new Wave(
        in.varint(),
        in.list(Decoder::string),
        in.upTo(LAST_STEP),
        in.bool(),
        in.bool(),
        0,
        format < 3 ? Absences.NONE : Absences.decode(in));
  }
}
