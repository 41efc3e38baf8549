package io.tidemark.server.origin.consensus.raft;

import io.tidemark.net.Address;
import java.nio.file.Path;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * What one Ratis server needs.
 *
 * @param members each member's address for Raft, this one's included
 * @param snapshotBytes how many bytes of entries are applied between snapshots
 */
public record RaftSettings(
    Path folder,
    String name,
    Map<String, Address> members,
    Address listen,
    @Nullable Credentials credentials,
    long snapshotBytes) {
  /** Mutual TLS. The trust manager must admit origins only. */
  public record Credentials(KeyManager keys, TrustManager trust) {}
}
