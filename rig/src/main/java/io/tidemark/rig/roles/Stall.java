package io.tidemark.rig.roles;

/** Ends a run that cannot go on. The trace has it too, so the report will fail. */
public final class Stall extends RuntimeException {
  private static final long serialVersionUID = 1;

  Stall(String what) {
    super(what);
  }
}
