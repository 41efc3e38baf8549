package io.tidemark.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class NodeInfoTest {
  @Test
  void theReleaseThatNodesReportIsTheOneThatIsBuilt() {
    assertThat(Path.of("pom.xml"))
        .content()
        .contains("<version>" + NodeInfo.RELEASE + "</version>");
  }
}
