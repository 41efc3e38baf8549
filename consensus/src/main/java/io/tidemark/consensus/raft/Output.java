package io.tidemark.consensus.raft;

/** What Raft pushes out. No call may enter Raft again. */
public interface Output {
  /** Sends to a member. It may be lost, late, out of order or delivered twice. */
  void send(String to, Envelope envelope);

  /** Why messages cannot reach that member, in words. */
  default String obstacle(String peer) {
    return "no answer yet";
  }

  void note(Event event);

  /** For a step towards another leader. */
  default void note(Event event, String why) {
    note(event);
  }
}
