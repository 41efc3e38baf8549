package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Groups;
import io.tidemark.core.Point;
import io.tidemark.core.VersionId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a subscriber's file {@code served}.
 *
 * @param version the last that was served, or was about to be
 * @param states as at the last switch, or when the host last heard that a version was undone
 * @param steps the snapshot and deltas that were taken since the checkpoint, in order
 * @param vetoes the versions that the host has refused and could yet be offered. Its reasons may
 *     quote rows, and so stay off the disk
 * @param reviewed the groups that the host held, and so its review saw, at every one of the steps
 * @param offered the snapshot of the version, as the origins offered it at the switch
 */
record ServedNote(
    UUID logId,
    long version,
    VersionStates states,
    List<Step> steps,
    List<VersionId> vetoes,
    Groups reviewed,
    @Nullable Step offered) {
  private static final int FORMAT = 4;

  /** Each step keeps its chunks on a disk that has evidently failed to take a checkpoint. */
  private static final int MAX_STEPS = 32;

  /** Earlier ones have long left the catalog. */
  private static final int MAX_VETOES = 64;

  ServedNote {
    steps = leadingToTheLast(steps);
    reviewed = steps.isEmpty() ? Groups.ALL : reviewed;
    vetoes =
        vetoes.stream()
            .filter(vetoed -> mayBeOffered(vetoed.number(), version, states))
            .distinct()
            .toList();
  }

  /** That of a host with the whole table. */
  ServedNote(
      UUID logId, long version, VersionStates states, List<Step> steps, List<VersionId> vetoes) {
    this(logId, version, states, steps, vetoes, Groups.ALL, null);
  }

  /** A restart can go around a halted version, and the step to that is then a dead end. */
  private static List<Step> leadingToTheLast(List<Step> steps) {
    var path = new ArrayList<Step>();
    for (Step step : steps.reversed()) {
      if (path.isEmpty() || step.version() <= path.getLast().transfer().base()) {
        path.add(step);
      }
    }
    return List.copyOf(path.reversed());
  }

  /** If the served version is halted, a restart is offered the one that is live before it. */
  private static boolean mayBeOffered(long number, long served, VersionStates states) {
    VersionState state = states.get(number);
    return number > served || state == VersionState.LIVE || state == VersionState.ROLLED_BACK;
  }

  static ServedNote blank(UUID logId) {
    return new ServedNote(logId, 0, VersionStates.NONE, List.of(), List.of());
  }

  /** A step on the way back to the last version does not make an earlier one the last. */
  ServedNote after(Step step, Manifest.Table to, @Nullable Catalog catalog) {
    if (steps.stream().anyMatch(step::isRivalOf)) {
      // The origins have lost the steps from this version on, which must not be taken again.
      return serving(step.version() - 1).after(step, to, catalog);
    }
    if (to.version() <= version) {
      return this;
    }
    var taken = new ArrayList<>(step.whole() ? List.of() : steps);
    if (taken.size() < MAX_STEPS) {
      taken.add(step);
    }
    VersionStates known =
        catalog != null && catalog.logId().equals(logId) ? catalog.states() : VersionStates.NONE;
    return new ServedNote(
        logId,
        to.version(),
        known,
        List.copyOf(taken),
        vetoes,
        step.whole() ? Groups.ALL : reviewed,
        Optional.ofNullable(catalog)
            .filter(own -> own.logId().equals(logId) && !step.isLostIn(own))
            .flatMap(own -> own.version(to.version()))
            .map(Catalog.Version::chain)
            .map(chain -> Step.chain(to.version(), chain).committedIn(step.commit()))
            .orElse(null));
  }

  /** With a step that was taken by a host that held only these groups. */
  ServedNote narrowedTo(Groups held) {
    return new ServedNote(logId, version, states, steps, vetoes, reviewed.and(held), offered);
  }

  ServedNote serving(long served) {
    return new ServedNote(logId, served, states, steps, vetoes, reviewed, offered)
        .keeping(step -> step.version() <= served);
  }

  ServedNote knowing(VersionStates newer) {
    return new ServedNote(logId, version, newer, steps, vetoes, reviewed, offered);
  }

  ServedNote keeping(Predicate<Step> needed) {
    return new ServedNote(
        logId, version, states, steps.stream().filter(needed).toList(), vetoes, reviewed, offered);
  }

  /** With these steps before its own. */
  ServedNote from(List<Step> earlier) {
    return new ServedNote(
        logId,
        version,
        states,
        Stream.concat(earlier.stream(), steps.stream()).toList(),
        vetoes,
        reviewed,
        offered);
  }

  ServedNote vetoing(VersionId refused) {
    var all =
        new ArrayList<>(vetoes.size() < MAX_VETOES ? vetoes : vetoes.subList(1, vetoes.size()));
    all.add(refused);
    return new ServedNote(logId, version, states, steps, all, reviewed, offered);
  }

  /** Whether the two agree on what was served, and on whether that has been undone. */
  boolean servesAs(ServedNote other) {
    return other.equals(
            new ServedNote(logId, version, other.states, steps, other.vetoes, reviewed, offered))
        && states.get(version).undone() == other.states.get(version).undone();
  }

  byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  static ServedNote fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          int format = in.format("served", 1, FORMAT);
          return format == FORMAT ? read(in.fields()) : decode(in, format);
        });
  }

  private void write(FieldWriter out) {
    out.uuid(1, logId).uint(2, version).message(3, states::write);
    out.messages(4, steps, ServedNote::writeStep).messages(5, vetoes, VersionId::write);
    reviewed.write(out, 6);
    out.message(7, offered, ServedNote::writeStep);
  }

  private static ServedNote read(FieldReader in) {
    return new ServedNote(
        in.uuid(1),
        in.uint(2),
        in.message(3, VersionStates::read),
        in.messages(4, ServedNote::readStep),
        in.messages(5, VersionId::read),
        Groups.read(in, 6),
        in.optionalMessage(7, ServedNote::readStep));
  }

  private static void writeStep(Step step, FieldWriter out) {
    out.uint(1, step.version()).message(2, step.commit()::write).message(3, step.transfer()::write);
    out.messages(4, step.deltas(), Transfer::write).bool(5, step.kind() == Step.Kind.ROLLBACK);
  }

  private static Step readStep(FieldReader in) {
    var chain = new VersionChain(in.message(3, Transfer::read), in.messages(4, Transfer::read));
    EpochHistory commit = in.message(2, EpochHistory::read);
    return in.bool(5)
        ? Step.rollback(in.uint(1), chain.snapshot()).committedIn(commit)
        : step(in.uint(1), commit, chain);
  }

  /** As releases up to 0.3.0 stored it. */
  private static ServedNote decode(Decoder in, int format) {
    UUID logId = in.uuid();
    long version = in.varint();
    // Format 1 has the last veto here, which its release promised to have reviewed again.
    long third = in.varint();
    // In later formats, no version from that one on had been undone.
    VersionStates states =
        VersionStates.NONE.then(format == 1 ? version : third, version - 1, VersionState.RETIRED);
    List<Step> steps =
        in.list(each ->
            step(
                each.varint(),
                Step.publishedAt(format < 3 ? 0 : each.varint()),
                new VersionChain(Transfer.decode(each))));
    List<VersionId> vetoes =
        format < 3 ? List.of() : in.list(each -> new VersionId(each.varint(), Point.NONE));
    return new ServedNote(logId, version, states, steps, vetoes);
  }

  private static Step step(long version, EpochHistory commit, VersionChain links) {
    Transfer first = links.snapshot();
    Step step =
        first.base() == 0 ? Step.chain(version, links) : Step.deltas(version, links.links());
    return step.committedIn(commit);
  }
}
