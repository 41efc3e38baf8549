package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class StatefulSetsTest {
  private static final Path FILES = Path.of("../deploy/kubernetes");
  private static final Pattern SET =
      Pattern.compile("kind: StatefulSet\nmetadata: \\{name: ([\\w-]+)}(.*?)\n---", Pattern.DOTALL);

  /** Kubernetes' own rollout ignores the disruption budget. */
  @Test
  void eachIsRolledByTheScriptAlone() throws IOException {
    String script = Files.readString(FILES.resolve("roll-origins"));
    var names = new ArrayList<String>();
    try (var manifests = Files.newDirectoryStream(FILES, "*.yaml")) {
      for (Path manifest : manifests) {
        for (Matcher set = SET.matcher(Files.readString(manifest) + "\n---"); set.find(); ) {
          names.add(set.group(1));
          assertThat(set.group(2)).contains("updateStrategy: {type: OnDelete}");
          assertThat(script).contains("app=" + set.group(1));
        }
      }
    }
    assertThat(names).contains("tidemark-origin", "tidemark-table-server");
  }
}
