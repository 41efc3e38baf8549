package io.tidemark.stream;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Problem;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.UnknownFields;
import io.tidemark.core.fleet.NodeInfo;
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
 * @param wallMillis what its wall clock read; 0 if it does not say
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
    boolean leaving,
    long wallMillis,
    UnknownFields unknown) {
  public Report(
      Node node,
      long place,
      long incarnation,
      long sequence,
      NodeInfo nodeInfo,
      Health health,
      String upstream,
      int children,
      boolean leaving) {
    this(
        node,
        place,
        incarnation,
        sequence,
        nodeInfo,
        health,
        upstream,
        children,
        leaving,
        0,
        UnknownFields.NONE);
  }

  /** Whether this report replaces another from the same node. */
  public boolean supersedes(Report other) {
    return incarnation != other.incarnation || sequence > other.sequence;
  }

  /** This report after it has waited somewhere, so that its staleness stays an upper bound. */
  public Report aged(long millis) {
    return with(health.aged(millis));
  }

  /**
   * This report, to be kept instead of an earlier one of its process. It shares what is unchanged,
   * or the collector would copy that for a whole fleet every second.
   */
  public Report following(Report earlier) {
    return new Report(
        node.equals(earlier.node) ? earlier.node : node,
        place,
        incarnation,
        sequence,
        nodeInfo.equals(earlier.nodeInfo) ? earlier.nodeInfo : nodeInfo,
        health.recalling(earlier.health),
        upstream,
        children,
        leaving,
        wallMillis,
        unknown);
  }

  /** This report with a reading of its node's wall clock. */
  public Report dated(long millis) {
    return new Report(
        node,
        place,
        incarnation,
        sequence,
        nodeInfo,
        health,
        upstream,
        children,
        leaving,
        millis,
        unknown);
  }

  /** This report with more problems. */
  public Report with(List<Problem> more) {
    return with(health.with(more));
  }

  public Report with(Health other) {
    return new Report(
        node,
        place,
        incarnation,
        sequence,
        nodeInfo,
        other,
        upstream,
        children,
        leaving,
        wallMillis,
        unknown);
  }

  public void write(FieldWriter out) {
    out.message(1, node, Node::write).fixed(2, place).fixed(3, incarnation).uint(4, sequence);
    out.message(5, nodeInfo, NodeInfo::write).message(6, health, Health::write);
    out.string(7, upstream).uint(8, children).bool(9, leaving).uint(12, wallMillis);
    out.unknown(unknown);
  }

  public static Report read(FieldReader in) {
    return new Report(
        in.message(1, Node::read),
        in.fixed(2),
        in.fixed(3),
        in.uint(4),
        in.message(5, NodeInfo::read),
        in.message(6, Health::read),
        in.string(7),
        in.upTo(8, Integer.MAX_VALUE),
        in.bool(9),
        in.uint(12),
        in.unknown());
  }
}
