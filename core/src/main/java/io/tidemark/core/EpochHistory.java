package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link Point} with the epochs that led to it, like a timeline history in PostgreSQL. It tells
 * histories apart long after the log in which they parted is gone.
 *
 * @param epochs the latest, oldest first; empty if nothing is known
 * @param truncated whether there may have been earlier ones
 * @param index a Raft index that the last epoch is known to have reached
 * @param position a position that the last epoch is known to have reached
 */
public record EpochHistory(List<Epoch> epochs, boolean truncated, long index, long position) {
  /** How many epochs are remembered. Each takes about 22 bytes in every catalog and manifest. */
  public static final int MAX_EPOCHS = 256;

  /** Nothing is known, so it contradicts no other. */
  public static final EpochHistory NONE = new EpochHistory(List.of(), false, 0, 0);

  /** Where another point lies, as seen from a history's head. */
  public enum Relation {
    /** On the way to the head, or at it. */
    ANCESTOR,
    /** Further along the same history. */
    DESCENDANT,
    /** On another history: neither leads to the other. */
    FORKED,
    /** The epochs that would tell were never recorded, or are forgotten. */
    UNKNOWN
  }

  public EpochHistory {
    epochs = List.copyOf(epochs);
  }

  /** A point that had reached this position, with nothing of what led to it. */
  public static EpochHistory of(Point point, long position) {
    List<Epoch> latestPossible = List.of(new Epoch(point.epoch(), point.index(), Long.MAX_VALUE));
    return new EpochHistory(
        point.hasEpoch() ? latestPossible : List.of(), point.hasEpoch(), point.index(), position);
  }

  /**
   * The history of the change at a position.
   *
   * @param epochs those that began before it, as {@link #append} keeps them
   */
  public static EpochHistory ofChange(List<Epoch> epochs, long position) {
    return epochs.isEmpty()
        ? NONE
        : new EpochHistory(
            epochs, epochs.size() >= MAX_EPOCHS, epochs.getLast().firstIndex(), position);
  }

  /** The latest {@link #MAX_EPOCHS} of these and those. */
  public static List<Epoch> append(List<Epoch> earlier, List<Epoch> later) {
    return later.isEmpty()
        ? earlier
        : Stream.concat(earlier.stream(), later.stream())
            .skip(Math.max(0, earlier.size() + later.size() - MAX_EPOCHS))
            .collect(Collectors.toUnmodifiableList());
  }

  public Point head() {
    return new Point(epochs.isEmpty() ? 0 : epochs.getLast().id(), index);
  }

  /** Whether the head has a Raft index, which none has before release 0.4.0. */
  public boolean hasIndex() {
    return !epochs.isEmpty() && index > 0;
  }

  /** This history once an epoch has begun, which is after the head. */
  public EpochHistory begin(Epoch next) {
    boolean full = epochs.size() + 1 >= MAX_EPOCHS;
    return new EpochHistory(
        append(epochs, List.of(next)), truncated || full, next.firstIndex(), next.after());
  }

  /** This history once its last epoch has come at least this far. */
  public EpochHistory reaching(long laterIndex, long laterPosition) {
    return new EpochHistory(
        epochs, truncated, Math.max(index, laterIndex), Math.max(position, laterPosition));
  }

  /** The history of an earlier point; only the point itself if its epoch is not listed. */
  public EpochHistory upTo(Point point) {
    int place = placeOf(point.epoch());
    return place < 0
        ? of(point, 0)
        : new EpochHistory(
            epochs.subList(0, place + 1), truncated, point.index(), epochs.get(place).after());
  }

  /** The same head, with at most this many epochs. */
  public EpochHistory latest(int count) {
    int size = epochs.size();
    return size <= count
        ? this
        : new EpochHistory(epochs.subList(size - count, size), true, index, position);
  }

  /** The same, allowing that there were epochs before those listed. */
  public EpochHistory partial() {
    return new EpochHistory(epochs, true, index, position);
  }

  /** Whether this history is known to have had any part of an epoch. */
  public boolean hasEpoch(long id) {
    return placeOf(id) >= 0;
  }

  /**
   * Where a point lies of which nothing more is known. One past the head, in an epoch that is not
   * listed, is {@link Relation#UNKNOWN}: it may be lost, or this history may be out of date.
   */
  public Relation relate(Point point) {
    return relate(of(point, 0));
  }

  /** Where the head of another history lies. This is the one test of whether two have forked. */
  public Relation relate(EpochHistory other) {
    if (epochs.isEmpty() || other.epochs.isEmpty()) {
      return Relation.UNKNOWN;
    }
    int theirsHere = placeOf(other.epochs.getLast().id());
    if (theirsHere == epochs.size() - 1) {
      // One leader writes one log.
      return other.index <= index && other.position <= position
          ? Relation.ANCESTOR
          : Relation.DESCENDANT;
    } else if (theirsHere >= 0) {
      return other.endsBefore(epochs.get(theirsHere + 1)) ? Relation.ANCESTOR : Relation.FORKED;
    }
    int oursThere = other.placeOf(epochs.getLast().id());
    if (oursThere >= 0) {
      return endsBefore(other.epochs.get(oursThere + 1)) ? Relation.DESCENDANT : Relation.FORKED;
    }
    return mayHaveForgotten(other) || other.mayHaveForgotten(this)
        ? Relation.UNKNOWN
        : Relation.FORKED;
  }

  public boolean forksFrom(EpochHistory other) {
    return relate(other) == Relation.FORKED;
  }

  /** The later of two on one history; this one if they have forked. */
  public EpochHistory orLater(EpochHistory other) {
    if (epochs.isEmpty()) {
      return other;
    }
    return switch (relate(other)) {
      case ANCESTOR, FORKED -> this;
      case DESCENDANT -> other.reaching(index, position);

      case UNKNOWN -> other.hasIndex() && other.index > index ? other : this;
    };
  }

  /** The position through which both are known to have the same changes, if that can be told. */
  public OptionalLong sharedPosition(EpochHistory other) {
    for (int here = epochs.size() - 1; here >= 0; here--) {
      int there = other.placeOf(epochs.get(here).id());
      if (there >= 0) {
        return OptionalLong.of(Math.min(endOf(here), other.endOf(there)));
      }
    }
    return OptionalLong.empty();
  }

  private boolean mayHaveForgotten(EpochHistory other) {
    return truncated && other.endsBefore(epochs.getFirst());
  }

  private boolean endsBefore(Epoch next) {
    return index < Math.max(1, next.firstIndex()) && position <= next.after();
  }

  private long endOf(int place) {
    return place == epochs.size() - 1 ? position : epochs.get(place + 1).after();
  }

  private int placeOf(long id) {
    int place = epochs.size() - 1;
    while (place >= 0 && epochs.get(place).id() != id) {
      place--;
    }
    return place;
  }

  public void write(FieldWriter out) {
    out.messages(1, epochs, Epoch::write).bool(2, truncated).uint(3, index).uint(4, position);
  }

  public static EpochHistory read(FieldReader in) {
    List<Epoch> epochs = in.messages(1, Epoch::read);
    Decoder.require(epochs.size() <= MAX_EPOCHS, "too many epochs");
    return new EpochHistory(epochs, in.bool(2), in.uint(3), in.uint(4));
  }
}
