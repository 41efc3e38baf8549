package io.tidemark.stream;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.NodeInfo;
import io.tidemark.core.Problem;
import java.util.List;

/**
 * What a relay or subscriber tells the origins about itself, about once a second. Reports travel up
 * the tree, and may be lost or overtake each other when a node changes its parent.
 *
 * @param place tells its folder and machine from those of another node that has its name
 * @param incarnation tells its process from all others of that name
 * @param sequence orders the reports of one incarnation
 * @param upstream the name of its primary parent, or empty
 * @param children those that it is primary for
 * @param leaving whether it is stopping cleanly, and should be dropped from the count and the tree
 */
public record Report(
    Node node,
    long place,
    long incarnation,
    long sequence,
    NodeInfo nodeInfo,
    Health health,
    String upstream,
    int children,
    boolean leaving) {

  /** Whether this report replaces another from the same node. */
  public boolean supersedes(Report other) {
    return incarnation != other.incarnation || sequence > other.sequence;
  }

  /** This report after it has waited somewhere, so that its staleness stays an upper bound. */
  public Report aged(long millis) {
    return new Report(
        node,
        place,
        incarnation,
        sequence,
        nodeInfo,
        health.aged(millis),
        upstream,
        children,
        leaving);
  }

  /** This report with more problems. */
  public Report with(List<Problem> more) {
    return new Report(
        node,
        place,
        incarnation,
        sequence,
        nodeInfo,
        health.with(more),
        upstream,
        children,
        leaving);
  }

  public void encode(Encoder out) {
    node.encode(out);
    nodeInfo.encode(out.i64(place).varint(incarnation).varint(sequence));
    health.encode(out);
    out.string(upstream).varint(children).bool(leaving);
  }

  public static Report decode(Decoder in) {
    return new Report(
        Node.decode(in),
        in.i64(),
        in.varint(),
        in.varint(),
        NodeInfo.decode(in),
        Health.decode(in),
        in.string(),
        in.upTo(Integer.MAX_VALUE),
        in.bool());
  }
}
