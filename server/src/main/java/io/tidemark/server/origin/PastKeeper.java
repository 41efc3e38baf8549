package io.tidemark.server.origin;

import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Versions;
import java.util.List;

/** Has the past give way where it is damaged, or takes the disk that the next build needs. */
record PastKeeper(Versions versions, CommandSender proposer, boolean placed) {
  /** A build needs room for its upload and its snapshot. */
  private static final int SPARE_TABLES = 3;

  /** For a chore of the leader. */
  void review() {
    List<Past.Era> eras = versions.past().eras();
    if (eras.size() < 2) {
      return;
    }
    VersionChain live = eras.getLast().chain();
    boolean lacksRoom = !placed && versions.lastingSpareBytes() < SPARE_TABLES * live.bytes();
    versions
        .past()
        .manifests()
        .filter(manifest ->
            !live.manifests().contains(manifest) && (lacksRoom || versions.isLost(manifest)))
        .findFirst()
        .ifPresent(manifest -> proposer.propose(new Command.ShortenPast(manifest)).join());
  }
}
