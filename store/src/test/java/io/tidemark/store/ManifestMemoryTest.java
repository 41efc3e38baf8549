package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The Kubernetes manifests leave room for what their comments promise, by the store's own rule. */
class ManifestMemoryTest {
  private static final long VERSION_BYTES = 7_500_000_000L;

  private static long limitBytes(String manifest) throws IOException {
    String text = Files.readString(Path.of("../deploy/kubernetes", manifest));
    var limit = Pattern.compile("limits: \\{memory: (\\d+)Gi}").matcher(text);
    assertThat(limit.find()).isTrue();
    return Long.parseLong(limit.group(1)) << 30;
  }

  private static boolean holds(long capBytes, int versions) {
    return TableSettings.defaults().withMemoryCapBytes(capBytes).holds(versions * VERSION_BYTES);
  }

  @Test
  void aSidecarFitsAFullRewrite() throws IOException {
    long limit = Math.min(limitBytes("bidder.yaml"), limitBytes("agent.yaml"));
    assertThat(holds(TableSettings.sidecarCap(limit, limit / 4), 2)).isTrue();
  }

  @Test
  void anOriginFitsARollbackDuringAFullRewrite() throws IOException {
    long limit = limitBytes("origin.yaml");
    assertThat(holds(TableSettings.capBesideHeap(limit, limit / 4), 3)).isTrue();
  }
}
