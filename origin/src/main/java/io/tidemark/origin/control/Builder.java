package io.tidemark.origin.control;

import io.tidemark.core.Groups;
import io.tidemark.core.Node;

/** A table server, and the groups that it builds of one of its parts. */
public record Builder(Node server, Groups groups) {
  public int part() {
    return Placement.partOfShard(groups.shards().nextSetBit(0));
  }
}
