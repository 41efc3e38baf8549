package io.tidemark.origin.parts;

import io.tidemark.core.Groups;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.origin.tables.VersionCounts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How one part stands on one table server.
 *
 * @param level whether it has the live version, if there is one, and follows the log
 * @param position that of the live version's rows
 * @param stored the manifests whose chunks of this part are all durable there
 * @param stalled those whose chunks it has long sought in vain
 * @param anomalies by version, for each that it has loaded
 * @param staged the last link of the build that it has staged before its commit
 * @param counts of each version that it has loaded, and of that build; none from release 0.5.0
 */
public record PartStatus(
    int part,
    boolean level,
    long position,
    Set<ChunkId> stored,
    Set<ChunkId> stalled,
    List<TableFigures> figures,
    Map<Long, Long> anomalies,
    List<Vote> votes,
    @Nullable ChunkId staged,
    List<VersionCounts> counts) {
  /** With no counts. */
  public PartStatus(
      int part,
      boolean level,
      long position,
      Set<ChunkId> stored,
      Set<ChunkId> stalled,
      List<TableFigures> figures,
      Map<Long, Long> anomalies,
      List<Vote> votes,
      @Nullable ChunkId staged) {
    this(part, level, position, stored, stalled, figures, anomalies, votes, staged, List.of());
  }

  /** The digests of the part's groups, in order, in one state. */
  public record Vote(long version, long position, List<Digest> groups) {
    private void write(FieldWriter out) {
      out.uint(1, version).uint(2, position).values(3, groups, Digest::encode);
    }

    private static Vote read(FieldReader in) {
      List<Digest> groups = in.values(3, Digest::decode);
      Decoder.require(
          groups.size() == Groups.COUNT / Placement.PARTS, "wrong number of groups' digests");
      return new Vote(in.uint(1), in.uint(2), groups);
    }
  }

  /**
   * Whether it has all that it can get of these manifests.
   *
   * @param gone those that no version in use needs, and of which a part is on no server that
   *     answers
   */
  public boolean hasAll(Set<ChunkId> retained, Set<ChunkId> gone) {
    return retained.stream()
        .allMatch(id -> stored.contains(id) || (gone.contains(id) && stalled.contains(id)));
  }

  /** Empty unless it has loaded the version. */
  public Optional<VersionCounts> countsOf(long version) {
    return counts.stream()
        .filter(each -> each.version() == version)
        .findAny()
        .or(() ->
            Optional.ofNullable(anomalies.get(version))
                .map(misfits -> new VersionCounts(version, position, misfits, 0, 0, 0)));
  }

  void write(FieldWriter out) {
    out.uint(1, part).bool(2, level).uint(3, position).values(4, stored, ChunkId::encode);
    out.messages(5, figures, TableFigures::write)
        .messages(6, votes, Vote::write)
        .value(8, staged, ChunkId::encode)
        .values(9, stalled, ChunkId::encode)
        .messages(10, counts, VersionCounts::write);
    out.messages(
        7, anomalies.entrySet(), (each, to) -> to.uint(1, each.getKey()).uint(2, each.getValue()));
  }

  static PartStatus read(FieldReader in) {
    var anomalies = new TreeMap<Long, Long>();
    in.forEach(7, each -> anomalies.put(each.uint(1), each.uint(2)));
    return new PartStatus(
        in.upTo(1, Placement.PARTS - 1),
        in.bool(2),
        in.uint(3),
        Set.copyOf(in.values(4, ChunkId::decode)),
        Set.copyOf(in.values(9, ChunkId::decode)),
        in.messages(5, TableFigures::read),
        anomalies,
        in.messages(6, Vote::read),
        in.optionalValue(8, ChunkId::decode),
        in.messages(10, VersionCounts::read));
  }
}
