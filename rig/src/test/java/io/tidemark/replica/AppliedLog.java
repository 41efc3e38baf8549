package io.tidemark.replica;

/** Shows the stories how much log a replica has applied. */
public final class AppliedLog {
  private AppliedLog() {}

  public static long bytes(Replica replica) {
    return replica.parts().served().appliedBytes();
  }
}
