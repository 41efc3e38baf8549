package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTreesTest {
  @Test
  void aFolderGoesWithItsContentsButNotWithWhatItLinksTo(@TempDir Path root) throws IOException {
    Path kept = Files.createFile(Files.createDirectory(root.resolve("kept")).resolve("file"));
    Path doomed = root.resolve("doomed");
    Files.createFile(Files.createDirectories(doomed.resolve("inner")).resolve("file"));
    Files.createSymbolicLink(doomed.resolve("link"), kept.getParent());

    FileTrees.delete(doomed);
    FileTrees.delete(doomed);

    assertThat(doomed).doesNotExist();
    assertThat(kept).exists();
  }
}
