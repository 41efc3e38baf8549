package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MissingFeatureException;
import io.tidemark.core.codec.UnknownFields;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.fleet.Invitation;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.core.version.VersionState;
import io.tidemark.core.version.VersionStates;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the origins tell the whole fleet, beside the log: the tree, the versions and the rollout.
 * Within one log, the catalog with the higher revision replaces the other.
 *
 * @param nodes the origins, and the relays that are in service
 * @param versions those that can be loaded or chained through, oldest first
 * @param live the version for subscribers that no rollout has reached; 0 before the first publish
 * @param logAfter the origins hold the log after this position
 * @param adoptShare the share of the subscribers of another log that may now load this one
 * @param states what has become of each version that the origins record, listed or not
 * @param history the point at which this catalog was made, and the epochs that led there
 * @param invitation whom the adoption is meant for, while one is open
 * @param features the names of those that are enabled: see {@link Features}
 * @param coming a build that may be downloaded before it commits
 * @param permits the {@linkplain Health#drainRequest requests} of the hosts that may drain
 */
public record Catalog(
    UUID logId,
    long revision,
    List<Node> nodes,
    List<Version> versions,
    long live,
    @Nullable Rollout rollout,
    long logAfter,
    double adoptShare,
    VersionStates states,
    EpochHistory history,
    Invitation invitation,
    List<String> features,
    @Nullable Coming coming,
    TablePolicy policy,
    List<Long> permits,
    UnknownFields unknown) {
  private static final int FORMAT = 4;

  /** One with no history and no feature. */
  public Catalog(
      UUID logId,
      long revision,
      List<Node> nodes,
      List<Version> versions,
      long live,
      @Nullable Rollout rollout,
      long logAfter,
      double adoptShare,
      VersionStates states) {
    this(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout,
        logAfter,
        adoptShare,
        states,
        EpochHistory.NONE,
        Invitation.NONE,
        List.of(),
        null,
        TablePolicy.DEFAULT,
        List.of(),
        UnknownFields.NONE);
  }

  /** One in which no version has been undone. */
  public Catalog(
      UUID logId,
      long revision,
      List<Node> nodes,
      List<Version> versions,
      long live,
      @Nullable Rollout rollout,
      long logAfter,
      double adoptShare) {
    this(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout,
        logAfter,
        adoptShare,
        noneUndone(live, rollout));
  }

  private static VersionStates noneUndone(long live, @Nullable Rollout rollout) {
    long rolling = rollout == null ? 0 : rollout.version();
    return VersionStates.NONE
        .then(1, live - 1, VersionState.RETIRED)
        .then(live, live, VersionState.LIVE)
        .then(rolling, rolling, VersionState.ROLLING);
  }

  /**
   * A way to a version: a snapshot, or a delta from version {@code base}.
   *
   * @param base 0 for a snapshot
   * @param position the position that its rows reflect
   * @param bytes the size of its chunks as they travel
   */
  public record Transfer(ChunkId manifest, long base, long position, long bytes) {
    public void write(FieldWriter out) {
      out.value(1, manifest, ChunkId::encode).uint(2, base).uint(3, position).uint(4, bytes);
    }

    public static Transfer read(FieldReader in) {
      return new Transfer(in.value(1, ChunkId::decode), in.uint(2), in.uint(3), in.uint(4));
    }

    /** As releases up to 0.3.0 stored it. */
    public static Transfer decode(Decoder in) {
      return new Transfer(ChunkId.decode(in), in.varint(), in.varint(), in.varint());
    }
  }

  /**
   * One published table.
   *
   * @param chain the way to it from nothing; null once it is out of service
   * @param deltas at most one from each earlier version
   * @param commit see {@link VersionId}
   * @param restores the earlier version that it equals at every position; 0 if it is no rollback
   */
  public record Version(
      long number,
      @Nullable VersionChain chain,
      List<Transfer> deltas,
      Point commit,
      long restores) {
    public Version(long number, @Nullable Transfer snapshot, List<Transfer> deltas, Point commit) {
      this(number, VersionChain.ofNullable(snapshot), deltas, commit, 0);
    }

    public Version(long number, @Nullable Transfer snapshot, List<Transfer> deltas) {
      this(number, snapshot, deltas, Point.NONE);
    }

    /** Null unless it has one of its own. */
    public @Nullable Transfer snapshot() {
      return chain != null && chain.deltas().isEmpty() ? chain.snapshot() : null;
    }

    public VersionId id() {
      return new VersionId(number, commit);
    }

    public void write(FieldWriter out) {
      out.uint(1, number);
      VersionChain.write(chain, out, 2, 5);
      out.messages(3, deltas, Transfer::write).message(4, commit::write).uint(6, restores);
    }

    public static Version read(FieldReader in) {
      return new Version(
          in.uint(1),
          VersionChain.read(in, 2, 5),
          in.messages(3, Transfer::read),
          in.message(4, Point::read),
          in.uint(6));
    }
  }

  /**
   * A version on its way out. Everyone downloads it; those it has reached switch to it.
   *
   * @param share how much of the fleet it has reached beside the canaries, from 0 to 1
   * @param stagingPercent how much of the fleet is to stage it, if that is more than one wave ahead
   * @param paused whether it waits for an operator, as it is held or paused
   */
  public record Rollout(
      long version, List<String> canaries, double share, int stagingPercent, boolean paused) {
    /** As much of the fleet as one wave adds. */
    private static final double WAVE_SHARE = 0.3;

    public Rollout(long version, List<String> canaries, double share) {
      this(version, canaries, share, 0);
    }

    public Rollout(long version, List<String> canaries, double share, int stagingPercent) {
      this(version, canaries, share, stagingPercent, false);
    }

    /** As origins of release 0.4.1 make it, so that all make the same catalog beside them. */
    private Rollout beforeRelease5() {
      return new Rollout(version, canaries, share, stagingPercent);
    }

    /** The subscriber's place in the order of the waves, from 0 up to 1. */
    public double place(String subscriber) {
      return Rendezvous.draw(subscriber, "v" + version);
    }

    public boolean reaches(String subscriber) {
      return canaries.contains(subscriber) || place(subscriber) < share;
    }

    /** Whether the subscriber may hold the version in memory, even if its wave has not started. */
    public boolean stages(String subscriber) {
      double nextWave = share > 0 ? share + WAVE_SHARE : 0;
      return place(subscriber) < Math.max(nextWave, stagingPercent / 100.0);
    }

    void write(FieldWriter out) {
      out.uint(1, version)
          .strings(2, canaries)
          .real(3, share)
          .uint(4, stagingPercent)
          .bool(5, paused);
    }

    static Rollout read(FieldReader in) {
      double share = in.real(3);
      Decoder.require(share >= 0 && share <= 1, "a rollout's share is out of range");
      return new Rollout(in.uint(1), in.strings(2), share, in.upTo(4, 100), in.bool(5));
    }
  }

  /**
   * The snapshot of a build that every host will need whole, if it commits. Nothing may stage it.
   *
   * @param instalments the manifests of its chunks so far
   * @param snapshot the finished manifest, in their place
   */
  public record Coming(long version, List<ChunkId> instalments, @Nullable ChunkId snapshot) {
    void write(FieldWriter out) {
      out.uint(1, version).values(2, instalments, ChunkId::encode);
      out.values(3, Stream.ofNullable(snapshot).toList(), ChunkId::encode);
    }

    static Coming read(FieldReader in) {
      return new Coming(
          in.uint(1),
          in.values(2, ChunkId::decode),
          in.values(3, ChunkId::decode).stream().findFirst().orElse(null));
    }
  }

  public Catalog withFeatures(List<String> enabled) {
    return with(enabled, policy);
  }

  public Catalog with(List<String> enabled, TablePolicy allowed) {
    return new Catalog(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout == null || enabled.contains(Features.RELEASE_5)
            ? rollout
            : rollout.beforeRelease5(),
        logAfter,
        adoptShare,
        states,
        history,
        invitation,
        List.copyOf(enabled),
        coming,
        allowed,
        permits,
        unknown);
  }

  public Catalog with(@Nullable Coming next) {
    return new Catalog(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout,
        logAfter,
        adoptShare,
        states,
        history,
        invitation,
        features,
        next,
        policy,
        permits,
        unknown);
  }

  public Catalog withPermits(List<Long> granted) {
    return new Catalog(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout,
        logAfter,
        adoptShare,
        states,
        history,
        invitation,
        features,
        coming,
        policy,
        List.copyOf(granted),
        unknown);
  }

  /** The same revision, with other ways to the same versions. */
  public Catalog withSources(List<Node> tree, List<Version> offered, long heldAfter) {
    return new Catalog(
        logId,
        revision,
        tree,
        offered,
        live,
        rollout,
        heldAfter,
        adoptShare,
        states,
        history,
        invitation,
        features,
        coming,
        policy,
        permits,
        unknown);
  }

  /** Whether both name the same nodes, and the same ways to their versions. */
  public boolean hasSourcesOf(Catalog other) {
    return nodes.equals(other.nodes) && versions.equals(other.versions);
  }

  /** The version that this subscriber should serve now; 0 if there is none. */
  public long versionFor(String subscriber) {
    return rollout != null && rollout.reaches(subscriber) ? rollout.version() : live;
  }

  /** Whether the rollout is of a rollback that undoes the live version. */
  public boolean undoesLive() {
    return rollout != null && state(live).undone();
  }

  public VersionState state(long version) {
    return states.get(version);
  }

  /** Whether this subscriber may now give up the log and history that it holds for this one. */
  public boolean invites(String subscriber, HeldState held) {
    return adopts(subscriber) && invitation.holdsFor(this, held);
  }

  /** Whether the waves of an adoption have reached this subscriber. */
  public boolean adopts(String subscriber) {
    return adopts(subscriber, adoptShare);
  }

  /** Whether it may once adoption is open to this share. */
  public boolean adopts(String subscriber, double share) {
    return Rendezvous.draw(subscriber, logId.toString()) < share;
  }

  public Optional<Version> version(long number) {
    return versions.stream().filter(version -> version.number() == number).findFirst();
  }

  /**
   * Whether this catalog's history lacks a version that a catalog of the same log has listed. One
   * that is merely late has lost nothing.
   *
   * @param commit the history of that version's commit
   */
  public boolean hasLost(long number, EpochHistory commit) {
    var id = new VersionId(number, commit.head());
    boolean madeSince =
        history.hasIndex() && (!commit.hasIndex() || commit.index() <= history.index());

    return history.forksFrom(commit)
        || versions.stream().anyMatch(listed -> listed.id().isRivalOf(id))
        || (madeSince && !listsAtLeast(number));
  }

  /** Whether this catalog has come as far as a version of its log, and has not lost it. */
  public boolean hasCommitted(VersionId version) {
    return listsAtLeast(version.number())
        && !hasLost(version.number(), EpochHistory.of(version.commit(), 0));
  }

  /** A version that is stopped or retired stays listed until a later one is. */
  private boolean listsAtLeast(long number) {
    return versions.stream().anyMatch(listed -> listed.number() >= number);
  }

  /** The same, as made at the head of a history. */
  public Catalog at(EpochHistory made, Invitation open) {
    return new Catalog(
        logId,
        revision,
        nodes,
        versions,
        live,
        rollout,
        logAfter,
        adoptShare,
        states,
        made,
        open,
        features,
        coming,
        policy,
        permits,
        unknown);
  }

  /** The manifests of every snapshot and delta on offer. */
  public Set<ChunkId> manifests() {
    var manifests = new HashSet<ChunkId>();
    for (Version version : versions) {
      if (version.chain() != null) {
        manifests.addAll(version.chain().manifests());
      }
      version.deltas().forEach(delta -> manifests.add(delta.manifest()));
    }
    return manifests;
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public byte[] toBytes() {
    return FieldWriter.toBytes(FORMAT, this::write);
  }

  public static Catalog fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in -> {
          int format = in.format("catalog", 1, FORMAT);
          return format == FORMAT ? read(in.fields()) : PositionalCatalog.decode(in, format);
        });
  }

  /**
   * The same, unless this build lacks one of its features, which may have changed the rest. It then
   * has only the tree and the features: enough to report that, and of no other use.
   */
  public static Catalog fromBytesOrTree(byte[] bytes) {
    try {
      return fromBytes(bytes);
    } catch (MissingFeatureException _) {
      FieldReader in = new Decoder(bytes).format("catalog", FORMAT).fields();
      return new Catalog(
              in.uuid(1), in.uint(2), in.messages(3, Node::read), List.of(), 0, null, 0, 0)
          .withFeatures(Features.read(in));
    }
  }

  private void write(FieldWriter out) {
    out.uuid(1, logId).uint(2, revision).messages(3, nodes, Node::write);
    out.messages(4, versions, Version::write).uint(5, live).message(6, rollout, Rollout::write);
    out.uint(7, logAfter)
        .real(8, adoptShare)
        .message(9, states::write)
        .strings(Features.FIELD, features);
    out.message(11, history::write)
        .message(12, invitation::write)
        .message(13, coming, Coming::write)
        .message(16, policy.equals(TablePolicy.DEFAULT) ? null : policy, TablePolicy::write);
    out.values(20, permits, (request, to) -> to.i64(request)).unknown(unknown);
  }

  private static Catalog read(FieldReader in) {
    List<String> features = Features.read(in);
    Features.require(features);
    return new Catalog(
        in.uuid(1),
        in.uint(2),
        in.messages(3, Node::read),
        in.messages(4, Version::read),
        in.uint(5),
        in.optionalMessage(6, Rollout::read),
        in.uint(7),
        in.real(8),
        in.message(9, VersionStates::read),
        in.message(11, EpochHistory::read),
        in.message(12, Invitation::read),
        features,
        in.optionalMessage(13, Coming::read),
        in.has(16) ? in.message(16, TablePolicy::read) : TablePolicy.DEFAULT,
        in.values(20, Decoder::i64),
        in.unknown());
  }
}
