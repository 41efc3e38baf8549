package io.tidemark.consensus.raft;

/** This member has been removed from its cluster, and stops. */
public final class RemovedException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  RemovedException(Members members) {
    super(
        "this origin has been removed from its cluster, whose origins are now %s. To bring it back, start it with --join on an empty folder, and run `tidemark origins add`"
            .formatted(String.join(", ", members.names())));
  }
}
