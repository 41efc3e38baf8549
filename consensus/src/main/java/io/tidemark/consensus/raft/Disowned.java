package io.tidemark.consensus.raft;

/** Why a member gives its journal up. A majority holds all that it may have helped to save. */
public enum Disowned {
  FORKED("it is of a history that the other origins have abandoned"),
  WITHOUT_EPOCHS(
      "it is from before release 0.4.0, so nothing shows it to be of the history that the other origins have gone on with");

  private final String reason;

  Disowned(String reason) {
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}
