package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the links in all pages, and the pages that alerts, messages and comments name. */
class LinksTest {
  private static final Path HOME = Path.of(System.getProperty("tidemark.home"));

  @Test
  void everyLinkAndAnchorLeadsSomewhere() throws Exception {
    assertThat(deadLinks(HOME)).isEmpty();
  }

  @Test
  void aMissingPageOrHeadingIsFound(@TempDir Path root) throws Exception {
    Path page = Path.of("docs", "a.md");
    Files.createDirectory(root.resolve("docs"));
    Files.writeString(
        root.resolve(page),
        """
        # `GET /v1/read`, at once
        ## Twice
        ## Twice
        [1](#get-v1read-at-once) [2](a.md#twice-1) [3](../alerts.yaml) `[4](code)`
        [5](b.md) [6](#twice-2) [`7`](#comment)
        ```sh
        # comment
        ```
        """);
    Files.writeString(root.resolve("alerts.yaml"), "%s#twice %<s#gone".formatted(page));

    assertThat(deadLinks(root))
        .containsExactly(
            "alerts.yaml: dead link to " + page + "#gone",
            page + ": dead link to b.md",
            page + ": dead link to #twice-2",
            page + ": dead link to #comment");
  }

  private static List<String> deadLinks(Path root) throws IOException, InterruptedException {
    Process check =
        new ProcessBuilder(HOME.resolve(".ci/check-links.py").toString(), root.toString())
            .redirectErrorStream(true)
            .start();
    List<String> lines = check.inputReader(UTF_8).readAllLines();
    assertThat(check.waitFor()).as("%s", lines).isEqualTo(lines.isEmpty() ? 0 : 1);
    return lines;
  }
}
