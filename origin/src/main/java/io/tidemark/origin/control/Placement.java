package io.tidemark.origin.control;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.Shards;
import io.tidemark.core.Slice;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.version.ChunkId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which table servers hold each part of a placed table.
 *
 * @param revision counts its changes
 * @param parts in the order of their groups. There are none until enough servers have been heard
 * @param nodes by name, each server that a part names
 * @param removed the servers that an operator has taken out, which are given no part until they
 *     have been stopped
 * @param former by name, the servers that have no part left, but whose disks may still have rows
 */
public record Placement(
    long revision,
    List<Part> parts,
    Map<String, Node> nodes,
    Set<String> removed,
    Phase phase,
    Map<String, Node> former) {
  public static final int PARTS = 16;
  public static final int COPIES = 3;
  public static final Placement NONE =
      new Placement(0, List.of(), Map.of(), Set.of(), Phase.AS_CREATED, Map.of());

  /** How far a table that the origins held has moved to table servers. Each leads to the next. */
  public enum Phase {
    AS_CREATED,
    /** The origins still answer for the rows, and the catalog names no server. */
    COPYING,
    HANDED_OVER
  }

  /** One server is copying a part, to take another's place once it has all of it. */
  public record Move(String from, String to) {}

  /** A range of groups, and the servers whose word on it counts. */
  public record Part(int index, List<String> servers, @Nullable Move move) {
    public Groups groups() {
      return groupsOf(index);
    }

    /** Its servers, and any that is joining. */
    public Stream<String> holders() {
      return Stream.concat(servers.stream(), Stream.ofNullable(move).map(Move::to));
    }

    public boolean isMajority(Predicate<String> agrees) {
      return servers.stream().filter(agrees).count() > servers.size() / 2;
    }

    public Part with(@Nullable Move next) {
      return new Part(index, servers, next);
    }

    /** As it is once its move has ended. */
    public Part moved() {
      Move done = move;
      return done == null
          ? this
          : new Part(
              index,
              servers.stream().map(name -> name.equals(done.from()) ? done.to() : name).toList(),
              null);
    }

    private void write(FieldWriter out) {
      out.uint(1, index).strings(2, servers);
      out.message(3, move, (it, to) -> to.string(1, it.from()).string(2, it.to()));
    }

    private static Part read(FieldReader in) {
      return new Part(
          in.upTo(1, PARTS - 1),
          in.strings(2),
          in.optionalMessage(3, from -> new Move(from.string(1), from.string(2))));
    }
  }

  public static Groups groupsOf(int part) {
    return new Slice(part, PARTS).groups();
  }

  public static int partOfShard(int shard) {
    return shard * PARTS / Shards.COUNT;
  }

  public static int firstShardOf(int part) {
    return part * Shards.COUNT / PARTS;
  }

  /** The parts that a server holds, or is joining. */
  public List<Part> partsOf(String server) {
    return parts.stream().filter(part -> part.holders().anyMatch(server::equals)).toList();
  }

  /** The next revision, with these parts. {@code known} has at least their servers. */
  public Placement then(List<Part> next, Function<String, Node> known) {
    var named = new TreeMap<String, Node>();
    next.stream().flatMap(Part::holders).forEach(name -> named.computeIfAbsent(name, known));
    var left = new TreeMap<>(former);
    left.keySet().removeAll(named.keySet());
    return new Placement(revision + 1, List.copyOf(next), named, removed, phase, left);
  }

  /** The same revision, which remembers the servers that only the one before names. */
  public Placement remembering(Placement before) {
    var left = new TreeMap<>(former);
    left.putAll(before.nodes);
    left.keySet().removeAll(nodes.keySet());
    return new Placement(revision, parts, nodes, removed, phase, left);
  }

  /** The next revision, in which these are no longer among the {@link #former} servers. */
  public Placement forgetting(Collection<String> servers) {
    var left = new TreeMap<>(former);
    servers.forEach(left::remove);
    return new Placement(revision + 1, parts, nodes, removed, phase, left);
  }

  /** The next revision, in which these servers are to have no part. */
  public Placement without(Collection<String> servers) {
    return new Placement(revision + 1, parts, nodes, new TreeSet<>(servers), phase, former);
  }

  /** The next revision, in this phase. */
  public Placement in(Phase next) {
    return new Placement(revision + 1, parts, nodes, removed, next, former);
  }

  /** For the catalog: each server, once for each part that it has. */
  Stream<Node> listed() {
    return parts.stream()
        .filter(_ -> phase != Phase.COPYING)
        .flatMap(part ->
            part.servers().stream()
                .map(name ->
                    Objects.requireNonNull(nodes.get(name))
                        .holding(new Slice(part.index(), PARTS))));
  }

  /** Where digests must be split, for each server to check its parts. */
  long ends() {
    return parts.stream()
        .mapToLong(part -> GroupDigests.endsFor(part.groups()))
        .reduce(0, (a, b) -> a | b);
  }

  /**
   * A majority that was counted for a manifest must still be one afterwards. So a part's servers
   * change only by the end of its move, and only if the newcomer has all that is retained. The
   * origins hand over on the same terms, and only while none is {@code building} from its own rows.
   */
  Placement apply(Command.Place command, Set<ChunkId> retained, boolean building) {
    Placement next = command.placement();
    if (next.revision() != revision + 1) {
      throw moved("the placement has changed");
    } else if (next.phase != phase
        && next.phase == Phase.HANDED_OVER
        && (building || !command.stored().containsAll(retained))) {
      throw moved("the servers may lack a table");
    }
    for (Part part : parts) {
      List<String> servers = next.parts().get(part.index()).servers();
      if (!servers.equals(part.servers())
          && !(servers.equals(part.moved().servers()) && command.stored().containsAll(retained))) {
        throw moved("the server that joins may lack a table");
      }
    }
    return next;
  }

  private static NotAllowedException moved(String why) {
    return new NotAllowedException("placement_moved", why + ": try again");
  }

  void write(FieldWriter out) {
    out.uint(1, revision)
        .messages(2, parts, Part::write)
        .messages(3, nodes.values(), Node::write)
        .strings(4, removed)
        .constant(5, phase)
        .messages(6, former.values(), Node::write);
  }

  static Placement read(FieldReader in) {
    return new Placement(
        in.uint(1),
        in.messages(2, Part::read),
        readNodes(in, 3),
        new TreeSet<>(in.strings(4)),
        in.constant(5, Phase.values()),
        readNodes(in, 6));
  }

  private static Map<String, Node> readNodes(FieldReader in, int field) {
    var nodes = new TreeMap<String, Node>();
    in.messages(field, Node::read).forEach(node -> nodes.put(node.name(), node));
    return nodes;
  }
}
