package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.VersionId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.ledger.ReplicatedState.Context;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the origins have decided, as one immutable value.
 *
 * @param logAfter every origin holds the log after this position
 */
public record Control(
    Roster roster,
    Releases releases,
    Holds holds,
    long logAfter,
    AdoptionState adoption,
    Erasures erasures,
    Past past) {
  public static final Control EMPTY =
      new Control(
          Roster.EMPTY,
          Releases.EMPTY,
          Holds.EMPTY,
          0,
          AdoptionState.CLOSED,
          Erasures.NONE,
          Past.NONE);

  /** The version that is going out; 0 if none is. */
  public long rollingVersion() {
    Wave wave = releases.wave();
    return wave == null ? 0 : wave.version();
  }

  /** See {@link AdoptionState#step}. */
  public int adoptStep() {
    return adoption.step();
  }

  public VersionHistory history() {
    return releases.history();
  }

  /**
   * The state after a command.
   *
   * @throws NotAllowedException if the command is not allowed
   */
  Control apply(Command command, Context context) {
    long now = context.wallMillis();
    return switch (command) {
      case Command.Barrier _,
          Command.EnableFeature _,
          Command.Announce _,
          Command.Restrict _,
          Command.OpenTicket _,
          Command.RenewTicket _,
          Command.EndTicket _ ->
          this;
      case Command.Ticketed c -> apply(c.command(), context);
      case Command.Enrol c -> with(roster.apply(c));
      case Command.Place c ->
          with(roster.with(roster.placement().apply(c, finishedManifests(), isBuilding())));
      case Command.SetPermits c -> with(roster.apply(c));
      case Command.TakeHold c -> with(holds.take(c, history(), logAfter, context));
      case Command.Release c -> with(holds.without(hold -> hold.name().equals(c.name())));
      case Command.Commit c -> {
        Point commit = context.point().hasEpoch() ? context.point() : VersionId.committedAt(now);
        Releases next =
            releases.commit(c.version(), () -> chainOf(c.version()), commit, logAfter, now);
        if (next.equals(releases)) {
          yield this;
        }
        // Not for an earlier release's commits: its snapshots of them have every stamp whole.
        if (c.premises() != null) {
          next = new Releases(next.history().folded(), next.wave());
        }
        Control added = adding(c.version().link(), next, now);
        // Last, as the ledger then changes.
        new Entrance(history(), context.gate()).pass(c);
        yield added;
      }
      case Command.Trial c -> {
        if (history().withId(c.terms().id()).isEmpty()) {
          releases.checkRoom();
          new Entrance(history(), context.gate()).judge(c.terms(), c.premises());
        }
        yield this;
      }
      case Command.AddSnapshot c ->
          adding(c.snapshot(), releases.addSnapshot(c.version(), c.snapshot(), false), now);
      case Command.ReplaceSnapshot c ->
          adding(c.snapshot(), releases.addSnapshot(c.version(), c.snapshot(), true), now);
      case Command.DropDelta c -> with(releases.dropDelta(c.manifest()), now);
      case Command.ShortenPast c -> with(past.without(c.manifest()));
      case Command.Draft c -> with(releases.draft(c.version(), c.canaries()), now);
      case Command.Advance c -> with(releases.advance(c.version(), c.fromStep(), now), now);
      case Command.Stage c -> with(releases.stage(c.version(), c.step(), c.percent()), now);
      case Command.Halt c -> with(releases.halt(c, now), now);
      case Command.Steer c -> with(releases.steer(c), now);
      case Command.NoteAbsences c -> with(releases.note(c), now);
      case Command.Sweep c -> Retention.sweep(this, c, now);
      case Command.OpenAdoption c ->
          with(
              adoption.opened(
                  new Invitation(context.point(), c.formerLogs(), c.formerEpochs(), c.restored()),
                  now));
      case Command.Adopt c -> with(adoption.moved(c));
      case Command.ListErasures c -> listing(c, context);
    };
  }

  /** A delta extends the chain that its hold has kept, or a fresher one that it can follow. */
  private VersionChain chainOf(NewVersion version) {
    Transfer link = version.link();
    if (link.base() == 0) {
      return new VersionChain(link);
    }
    Decoder.require(
        version.witness() != null || version.terms().rollbackOf() == link.base(),
        "a build with no snapshot has no witness");
    return Stream.of(
            RolledSnapshot.under(link, version.terms().rollbackOf() == 0 ? List.of() : holds.all()),
            history().get(link.base()).map(Published::chain).stream(),
            holds.all().stream()
                .filter(carrying(link))
                .filter(hold -> hold.version() == link.base())
                .map(Hold::chain)
                .filter(Objects::nonNull))
        .flatMap(chains -> chains)
        .filter(chain -> chain.canTake(link))
        .findFirst()
        .orElseThrow(() ->
            new NotAllowedException(
                "version_moved",
                "version %d was stored afresh meanwhile: try again".formatted(link.base())))
        .plus(link);
  }

  /** The hold that carried new chunks to a majority ends as the version takes them over. */
  private Control adding(Transfer snapshot, Releases next, long nowMillis) {
    Predicate<Hold> carried = carrying(snapshot);
    if (!next.equals(releases)
        && (snapshot.position() < logAfter || holds.all().stream().noneMatch(carried))) {
      throw new NotAllowedException(
          "hold_expired", "the new snapshot, or the log that it needs, was let go: try again");
    }
    return with(holds.without(carried)).with(next, nowMillis);
  }

  private static Predicate<Hold> carrying(Transfer transfer) {
    return hold ->
        hold.kind() == Hold.Kind.REPLICATION && hold.manifests().contains(transfer.manifest());
  }

  /** The list that is replaced stays a little, for those who are about to read it. */
  private Control listing(Command.ListErasures command, Context context) {
    Predicate<Hold> carried = carrying(command.list());
    Holds rest = holds.without(carried);
    boolean repairs = command.replacesLost() && command.list().position() == erasures.listedAt();
    if (!repairs && !erasures.takes(command.list(), context.head())) {
      return with(rest);
    } else if (holds.all().stream().noneMatch(carried)) {
      throw new NotAllowedException(
          "hold_expired", "the new list of erasures was let go: try again");
    }
    return with(rest.forDownloads(
            Stream.ofNullable(erasures.list()).toList(), context.wallMillis()))
        .with(erasures.listed(command.list(), command.keys()));
  }

  /** Whether a build or a rollback may be under way. */
  public boolean isBuilding() {
    return holds.all().stream()
        .anyMatch(hold -> hold.kind() == Hold.Kind.PUBLISH && !hold.name().startsWith(Hold.EXPORT));
  }

  /** All that a table server needs, which is all but the fleet. */
  public byte[] forTableServers() {
    return FieldWriter.toBytes(with(Roster.EMPTY.with(roster.placement()))::write);
  }

  /** A state with only what a build reads. */
  public static Control ofVersions(VersionHistory history, List<Hold> holds, Erasures erasures) {
    return new Control(
        Roster.EMPTY,
        new Releases(history, null),
        new Holds(holds),
        0,
        AdoptionState.CLOSED,
        erasures,
        Past.NONE);
  }

  /** Reads what {@link #forTableServers} gave. */
  public static Control fromOrigin(byte[] bytes) {
    return read(FieldReader.of(bytes));
  }

  Control with(Erasures next) {
    return new Control(roster, releases, holds, logAfter, adoption, next, past);
  }

  Control with(Past next) {
    return new Control(roster, releases, holds, logAfter, adoption, erasures, next);
  }

  /** Notes in the past how the live version is stored now. */
  Control remembering(Context context) {
    Published live = history().live().orElse(null);
    return live == null || live.chain() == null
        ? this
        : with(
            past.with(
                live.number(),
                live.chain(),
                context.head(),
                context.unixMillis(),
                context.wallMillis()));
  }

  private Control with(Roster next) {
    return new Control(next, releases, holds, logAfter, adoption, erasures, past);
  }

  private Control with(AdoptionState next) {
    return new Control(roster, releases, holds, logAfter, next, erasures, past);
  }

  private Control with(Holds next) {
    return new Control(roster, releases, next, logAfter, adoption, erasures, past);
  }

  /** Whatever leaves the catalog stays under a hold for those who are still loading it. */
  private Control with(Releases next, long nowMillis) {
    Set<Transfer> gone = transfers(releases.offered());
    gone.removeAll(transfers(next.offered()));
    return new Control(
        roster, next, holds.forDownloads(gone, nowMillis), logAfter, adoption, erasures, past);
  }

  private static Set<Transfer> transfers(List<Catalog.Version> versions) {
    var transfers = new LinkedHashSet<Transfer>();
    for (Catalog.Version version : versions) {
      Optional.ofNullable(version.chain()).map(VersionChain::links).ifPresent(transfers::addAll);
      transfers.addAll(version.deltas());
    }
    return transfers;
  }

  /** The manifests that have been committed, which an origin must have before it is ready. */
  public Set<ChunkId> committedManifests() {
    var manifests = new HashSet<ChunkId>();
    transfers(releases.offered()).forEach(transfer -> manifests.add(transfer.manifest()));
    history().all().forEach(version -> manifests.addAll(version.manifests()));
    holds.all().forEach(hold -> manifests.addAll(hold.versionManifests()));
    Optional.ofNullable(erasures.list()).ifPresent(list -> manifests.add(list.manifest()));
    return manifests;
  }

  /** All manifests that every origin fetches and keeps. */
  public Set<ChunkId> retainedManifests() {
    Set<ChunkId> manifests = finishedManifests();
    holds.all().forEach(hold -> manifests.addAll(hold.manifests()));
    return manifests;
  }

  /** The same without instalments, which of a placed table only the fleet fetches. */
  public Set<ChunkId> finishedManifests() {
    Set<ChunkId> manifests = committedManifests();
    holds.all().stream()
        .filter(hold -> !Shipment.listsInstalments(hold))
        .forEach(hold -> manifests.addAll(hold.manifests()));
    history().all().stream()
        .flatMap(version -> Stream.ofNullable(version.terms().edits()))
        .forEach(edits -> manifests.add(edits.manifest()));
    past.manifests().forEach(manifests::add);
    return manifests;
  }

  Catalog catalog(UUID logId, long revision, EpochHistory made) {
    Wave wave = releases.wave();
    return new Catalog(
            logId,
            revision,
            roster.tree(),
            releases.offered(),
            history().live().map(Published::number).orElse(0L),
            wave == null ? null : wave.rollout(),
            logAfter,
            Wave.share(adoption.step()),
            releases.states())
        .at(made, adoption.invitation())
        .with(wave == null ? coming() : null)
        .withPermits(roster.permits().requests());
  }

  /** Asked only between rollouts, as a host has room for one download. */
  private Catalog.@Nullable Coming coming() {
    long next = history().next();
    long since = history().all().isEmpty() ? 0 : history().all().getLast().publishedMillis();
    return holds.all().reversed().stream()
        .filter(hold -> hold.kind() == Hold.Kind.REPLICATION && Shipment.of(hold).isForFleet())
        .filter(hold -> hold.takenMillis() > since)
        .findFirst()
        .map(hold ->
            Shipment.listsInstalments(hold)
                ? new Catalog.Coming(next, hold.manifests(), null)
                : new Catalog.Coming(next, List.of(), hold.manifests().getFirst()))
        .orElse(null);
  }

  /** Takes back from its catalog what an earlier release did not store. */
  Control restored(@Nullable Catalog catalog) {
    Wave wave = releases.wave();
    if (wave == null || catalog == null || catalog.rollout() == null) {
      return this;
    }
    Releases whole =
        releases.stage(wave.version(), wave.step(), catalog.rollout().stagingPercent());
    return new Control(roster, whole, holds, logAfter, adoption, erasures, past);
  }

  void write(FieldWriter out) {
    out.message(1, roster::write).message(2, releases::write).messages(3, holds.all(), Hold::write);
    out.uint(4, logAfter).message(5, adoption::write).message(6, erasures::write);
    past.write(out, 60, 67);
  }

  static Control read(FieldReader in) {
    return new Control(
        in.message(1, Roster::read),
        in.message(2, Releases::read),
        new Holds(in.messages(3, Hold::read)),
        in.uint(4),
        in.message(5, AdoptionState::read),
        in.message(6, Erasures::read),
        Past.read(in, 60, 67));
  }

  /**
   * @param format that of the {@link ControlState} that holds it
   */
  static Control decode(Decoder in, int format) {
    return new Control(
        Roster.decode(in),
        Releases.decode(in, format),
        new Holds(in.list(Hold::decode)),
        in.varint(),
        new AdoptionState(in.upTo(Wave.LAST_STEP), Invitation.NONE, 0),
        format == 1 ? Erasures.NONE : Erasures.decode(in),
        Past.NONE);
  }
}
