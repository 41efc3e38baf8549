package io.tidemark.consensus;

import io.tidemark.consensus.raft.Strain;
import java.time.Duration;

/** Work that shares a member's link and cores, and can give way. Called on Raft's loop. */
public interface OtherLoad {
  OtherLoad NONE =
      new OtherLoad() {
        @Override
        public void onQueue(Duration queue) {}

        @Override
        public Strain strain() {
          return Strain.NONE;
        }
      };

  /**
   * By how much all of Raft's round trips, or a pulse that a peer holds against this link, have
   * just been late. It comes about every 40 ms.
   */
  void onQueue(Duration queue);

  Strain strain();
}
