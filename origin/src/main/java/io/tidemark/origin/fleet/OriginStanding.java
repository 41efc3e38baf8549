package io.tidemark.origin.fleet;

import static java.util.stream.Collectors.toMap;

import io.tidemark.bulk.Lack;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.NodeInfo;
import java.util.Map;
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
 */
public record OriginStanding(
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
  void encode(Encoder out) {
    nodeInfo.encode(out);
    out.bool(leader).bool(ready).varint(head).varint(children).string(problem);
    out.list(sick.entrySet(), (each, to) -> to.string(each.getKey()).string(each.getValue()));
    out.list(stored, ChunkId::encode);
    out.list(
        lacks.entrySet(),
        (each, to) -> {
          each.getKey().encode(to);
          each.getValue().encode(to);
        });
    out.varint(spareBytes).varint(cutBytes);
  }

  static OriginStanding decode(Decoder in) {
    return new OriginStanding(
        NodeInfo.decode(in),
        in.bool(),
        in.bool(),
        in.varint(),
        in.upTo(Integer.MAX_VALUE),
        in.string(),
        in.list(each -> Map.entry(each.string(), each.string())).stream()
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)),
        Set.copyOf(in.list(ChunkId::decode)),
        in.list(each -> Map.entry(ChunkId.decode(each), Lack.decode(each))).stream()
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)),
        in.varint(),
        in.varint());
  }
}
