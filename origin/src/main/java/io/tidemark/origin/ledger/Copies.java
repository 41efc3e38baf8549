package io.tidemark.origin.ledger;

import static io.tidemark.origin.ledger.FeatureLevel.SENDER_HISTORY;

import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Epochs;
import io.tidemark.core.Write;
import io.tidemark.core.source.Span;
import io.tidemark.core.source.Unusable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves stretches of a followed cluster's log. Their changes keep their sources and offsets, so a
 * connector may start here at any time: a change that it has saved is then left out of the copy,
 * and one that was copied is behind the offset from which it goes on.
 */
record Copies(Sources sources) {
  private static final String DOUBTED = "replayed_there";

  /** Whether the table may hold writes of named writers whose numbers were not copied. */
  boolean lackWriters() {
    return sources.has(Copy.SOURCE) && !sources.mark(Copy.SOURCE).endsWith(Copy.ALL_WRITERS);
  }

  /** A refusal, or null if the copy goes on from where the last one ended. */
  @Nullable Outcome settle(IdempotencyKey.Copied claim) {
    Outcome refusal = sources.settle(claim.own());
    for (Copy.Reach reach : claim.sources()) {
      if (refusal == null) {
        refusal = settle(reach);
      }
    }
    return refusal;
  }

  private @Nullable Outcome settle(Copy.Reach reach) {
    // A mark shows that a connector here has read the source. An offset may then name two records.
    return reach.rewound() && sources.isMarked(reach.source())
        ? wentBack(reach.source())
        : sources.settle(moving(reach));
  }

  private static Outcome wentBack(String source) {
    return new Outcome.Refused(
        Outcome.Reason.IDENTITY_TAKEN,
        "the source "
            + source
            + " has gone back in the followed cluster while a connector here reads it too, so its records could be applied twice: finish the move without the follower");
  }

  /**
   * A refusal, or null. A write that reaches past a source's lost tail is not marked as a rewind,
   * and a connector here may have read its records.
   */
  @Nullable Outcome settle(IdempotencyKey.Copied claim, List<Write> writes) {
    return writes.stream()
        .filter(write -> sources.level().has(SENDER_HISTORY))
        .filter(write -> mayHaveBeenRead(write, claim) || willBeRead(write, claim))
        .findFirst()
        .map(write -> wentBack(write.source()))
        .orElse(null);
  }

  private boolean mayHaveBeenRead(Write write, IdempotencyKey.Copied claim) {
    return isRepeated(write)
        && !isReplay(write, claim)
        && !isRewound(write, claim)
        && sources.coverage(write.source()).mayHaveReadFrom(write.offsets().getFirst());
  }

  /** Whether a connector here stays in a lost tail with no change, and has yet to go back. */
  private boolean willBeRead(Write write, IdempotencyKey.Copied claim) {
    String name = write.source();
    return sources.isMarked(name)
        && !isRepeated(write)
        && !lacking(write).offsets().isEmpty()
        && reaches(claim, name)
            .filter(reach -> reach.offset() <= sources.offset(name))
            .anyMatch(reach ->
                Epochs.isAdrift(reach.mark())
                    || reach.past().generation() > sources.generation(name));
  }

  private static Stream<Copy.Reach> reaches(IdempotencyKey.Copied claim, String source) {
    return claim.sources().stream().filter(reach -> reach.source().equals(source));
  }

  /** An earlier release does not say which offsets it has reused, or which it has replayed. */
  private static boolean isReusedThere(IdempotencyKey.Copied claim, String source, long offset) {
    return claim.startsBy() == 0
        && reaches(claim, source)
            .flatMap(reach -> reach.past().reused().stream())
            .anyMatch(span -> span.contains(offset));
  }

  /** The changes of a copy that are to be saved, which the caller then must do. */
  List<Write> take(IdempotencyKey.Copied claim, List<Write> writes, long head) {
    var taken = new ArrayList<Write>();
    for (Write write : writes) {
      if (!sources.level().has(SENDER_HISTORY) || write.offsets().isEmpty()) {
        taken.add(lacking(write));
      } else if (isRepeated(write)) {
        if (takes(write, isReplay(write, claim), head + 1)) {
          taken.add(write);
        }
      } else {
        // Release 0.2.0 does not mark the replay of a source's latest record. It falls in a hole.
        Coverage coverage = sources.coverage(write.source());
        int from = 0;
        while (from < write.offsets().size() && coverage.isHole(write.offsets().get(from))) {
          int to = write.offsets().lastIndexOf(write.offsets().get(from)) + 1;
          taken.add(slice(write, from, to));
          boolean reused = isReusedThere(claim, write.source(), write.offsets().get(from));
          takes(taken.getLast(), !reused, head + 1);
          from = to;
        }
        Write rest = lacking(slice(write, from, write.offsets().size()));
        if (!rest.offsets().isEmpty() && takes(rest, false, head + 1)) {
          taken.add(rest);
        }
      }
    }
    if (sources.level().has(SENDER_HISTORY)) {
      sources.startsBy(claim.startsBy());
      new Unnoted(sources).copy(claim, taken);
      noteHoles(claim, taken);
    }
    return taken;
  }

  /** A write without the changes that this log has already. */
  private Write lacking(Write write) {
    if (write.source().isEmpty() || write.gap() < 0) {
      return write;
    }
    long last = sources.lastChange(write.source());
    int from = (int) write.offsets().stream().takeWhile(offset -> offset <= last).count();
    return slice(write, from, write.changes().size());
  }

  private static Write slice(Write write, int from, int to) {
    return new Write(
            write.changes().subList(from, to), write.source(), write.offsets().subList(from, to))
        .by(write.writer());
  }

  private static boolean isRepeated(Write write) {
    return write.gap() < 0 && !write.offsets().isEmpty();
  }

  /** Whether a repeated write is one record's, and not the first after its source went back. */
  private boolean isReplay(Write write, IdempotencyKey.Copied claim) {
    return write.offsets().getFirst().equals(write.offsets().getLast())
        && !sources.isReused(write.source(), write.offsets().getFirst())
        && !isReusedThere(claim, write.source(), write.offsets().getFirst())
        && !isRewound(write, claim);
  }

  private static boolean isRewound(Write write, IdempotencyKey.Copied claim) {
    return reaches(claim, write.source()).anyMatch(Copy.Reach::rewound);
  }

  /** Ends the wait of whatever a connector here has set aside at the offsets of a write. */
  private boolean takes(Write write, boolean replay, long head) {
    String name = write.source();
    long first = write.offsets().getFirst();
    Coverage coverage = sources.coverage(name);
    List<Unusable> kept = sources.kept(name).stream().map(SetAside.Kept::record).toList();
    if (replay && coverage.wasReadHere(first) && kept.stream().noneMatch(at -> skips(at, first))) {
      String message =
          "the followed cluster has replayed this record, and a connector here may have saved it, so the replay was not copied. If this connector could use the record, dismiss this; otherwise replay it with --value";
      sources.setAside(name, new Unusable(first, first, 1, DOUBTED, message, null, null));
      return false;
    } else if (replay) {
      coverage.replay(new Span(first, first), head);
    }
    for (Unusable record : kept) {
      if (!record.error().equals(Unusable.TRUNCATED)
          && Collections.binarySearch(write.offsets(), record.offset()) >= 0) {
        sources.resolveAt(name, record.offset());
        coverage.replay(new Span(record.offset(), record.offset()), head);
      }
    }
    return true;
  }

  /** Whether what is set aside shows that the record at an offset was not saved here. */
  private static boolean skips(Unusable record, long offset) {
    return switch (record.error()) {
      case DOUBTED, Unusable.TRUNCATED -> false;
      case Unusable.EXPIRED ->
          new Span(record.offset(), record.last()).contains(offset)
              && (!record.compacted() || record.records() > record.last() - record.offset());
      default -> record.records() == 1 && record.offset() == offset;
    };
  }

  /** Notes the offsets that this copy moves its sources past with no change. */
  private void noteHoles(IdempotencyKey.Copied claim, List<Write> writes) {
    for (Copy.Reach reach : claim.sources()) {
      Coverage coverage = sources.coverage(reach.source());
      long at = sources.offset(reach.source());
      for (Write write : writes) {
        for (long offset :
            write.source().equals(reach.source()) ? write.offsets() : List.<Long>of()) {
          coverage.copyPassed(at + 1, offset - 1);
          at = Math.max(at, offset);
        }
      }
      coverage.copyPassed(at + 1, reach.offset());
      if (at < 0 && !sources.has(reach.source())) {
        coverage.passedUnread(reach.offset()); // It was placed there.
      }
    }
  }

  void advance(IdempotencyKey.Copied claim, List<Write> writes, long head, long nowMillis) {
    // Earlier releases cleared what a connector here had set aside only for a marked replay.
    writes.stream()
        .filter(write ->
            !sources.level().has(SENDER_HISTORY) && write.gap() < 0 && !write.offsets().isEmpty())
        .forEach(write -> sources.resolveAt(write.source(), write.offsets().getFirst()));
    sources.advance(claim.own(), head, nowMillis);
    for (Copy.Reach reach : claim.sources()) {
      if (reach.rewound() || reach.offset() >= sources.offset(reach.source())) {
        sources.advance(moving(reach), head, nowMillis);
      } else if (Epochs.isAdrift(reach.mark()) && !sources.isMarked(reach.source())) {
        // New records lie below a lost tail that held no change. Its mark would have them read
        // again.
        sources.markAs(reach.source(), reach.mark());
      }
      if (sources.level().has(SENDER_HISTORY) && sources.has(reach.source())) {
        sources.follow(reach.source(), reach.past());
      }
    }
  }

  private IdempotencyKey.Offsets moving(Copy.Reach reach) {
    long at = sources.offset(reach.source());
    boolean keeps =
        (reach.mark().isEmpty() && !sources.isAdrift(reach.source()))
            || (at == reach.offset() && sources.isMarked(reach.source()));
    var notes =
        new FeedNotes(null, keeps ? null : reach.mark(), false, FieldCounts.NONE, List.of());
    return new IdempotencyKey.Offsets(
        reach.source(), at, reach.offset(), 0, reach.identity(), notes);
  }
}
