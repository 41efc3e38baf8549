package io.tidemark.origin.fleet;

import static java.util.stream.Collectors.toMap;

import io.tidemark.bulk.Lack;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.Callers;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.version.ChunkId;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * How an origin stands, as it tells the others.
 *
 * @param problem why it is not ready, or what else is wrong; otherwise empty
 * @param sick what it finds wrong with any origin's disk or links, by name
 * @param stored the retained manifests whose chunks are all durable on it
 * @param lacks what its disk is known to lack, by manifest
 * @param spareBytes what its disk has free above its reserve
 * @param cutBytes what its disk has for a fresh snapshot
 * @param unopened why each table of the directory that it should have opened by now is not open
 * @param defect what keeps it from saving or checking this table's writes; otherwise empty
 * @param claimedBytes what its builds of all tables will take on each origin's disk
 * @param askedMillis the shortest time between frames that its children ask for; 0 if none does
 * @param copying whether it has yet to copy the older part of the retained log
 * @param scratchBytes what readers of all tables have on its disk for now
 */
public record OriginHealth(
    NodeInfo nodeInfo,
    boolean leader,
    boolean ready,
    long head,
    int children,
    String problem,
    Map<String, String> sick,
    Set<ChunkId> stored,
    Map<ChunkId, Lack> lacks,
    long spareBytes,
    long cutBytes,
    Map<String, String> unopened,
    String defect,
    Callers callers,
    long claimedBytes,
    int askedMillis,
    boolean copying,
    long scratchBytes) {
  /** Of an origin that has opened every table, and has no defect. */
  public OriginHealth(
      NodeInfo nodeInfo,
      boolean leader,
      boolean ready,
      long head,
      int children,
      String problem,
      Map<String, String> sick,
      Set<ChunkId> stored,
      Map<ChunkId, Lack> lacks,
      long spareBytes,
      long cutBytes) {
    this(
        nodeInfo,
        leader,
        ready,
        head,
        children,
        problem,
        sick,
        stored,
        lacks,
        spareBytes,
        cutBytes,
        Map.of(),
        "",
        Callers.NONE,
        0,
        0,
        false,
        0);
  }

  void write(FieldWriter out) {
    out.message(1, nodeInfo, NodeInfo::write).bool(2, leader).bool(3, ready).uint(4, head);
    out.uint(5, children).string(6, problem).map(7, sick, (why, to) -> to.string(2, why));
    out.values(8, stored, ChunkId::encode);
    out.messages(
        9,
        lacks.entrySet(),
        (each, to) ->
            to.value(1, each.getKey(), ChunkId::encode).value(2, each.getValue(), Lack::encode));
    out.uint(10, spareBytes).uint(11, cutBytes);
    out.map(20, unopened, (why, to) -> to.string(2, why)).string(21, defect);
    out.message(25, callers::write).uint(30, claimedBytes).uint(41, askedMillis).bool(42, copying);
    out.uint(50, scratchBytes);
  }

  static OriginHealth read(FieldReader in) {
    return new OriginHealth(
        in.message(1, NodeInfo::read),
        in.bool(2),
        in.bool(3),
        in.uint(4),
        in.upTo(5, Integer.MAX_VALUE),
        in.string(6),
        in.map(7, each -> each.string(2)),
        Set.copyOf(in.values(8, ChunkId::decode)),
        in
            .messages(
                9, each -> Map.entry(each.value(1, ChunkId::decode), each.value(2, Lack::decode)))
            .stream()
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)),
        in.uint(10),
        in.uint(11),
        in.map(20, each -> each.string(2)),
        in.string(21),
        Objects.requireNonNullElse(in.optionalMessage(25, Callers::read), Callers.NONE),
        in.uint(30),
        in.upTo(41, Integer.MAX_VALUE),
        in.bool(42),
        in.uint(50));
  }
}
