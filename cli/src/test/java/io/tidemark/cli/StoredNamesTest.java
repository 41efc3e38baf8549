package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A subscriber runs in its host's locale, which may have digits of its own. */
class StoredNamesTest {
  /** A format with a number and no space, so not a sentence, or a change of case. */
  private static final Pattern IN_THE_DEFAULT_LOCALE =
      Pattern.compile(
          "NAME\\s*\\.formatted\\(|String\\.format\\(\\s*NAME|\\.to(Lower|Upper)Case\\(\\)"
              .replace("NAME", "\"[^\" \\n]*%[0-9,.$+-]*[defg][^\" \\n]*\""));

  @Test
  void noNameIsMadeInTheDefaultLocale() throws IOException {
    assertThat("\"%s_%018d.log\".formatted(log, 1)").containsPattern(IN_THE_DEFAULT_LOCALE);
    var found = new ArrayList<String>();
    try (var modules = Files.list(Path.of(System.getProperty("tidemark.home")))) {
      for (Path module : modules.toList()) {
        Path sources = module.resolve("src/main/java");
        if (Files.isDirectory(sources)
            && !module.endsWith("rig")
            && !module.endsWith("benchmarks")) {
          try (var files = Files.walk(sources)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
              IN_THE_DEFAULT_LOCALE
                  .matcher(Files.readString(file))
                  .results()
                  .forEach(match -> found.add(file.getFileName() + ": " + match.group()));
            }
          }
        }
      }
    }
    assertThat(found).as("formats that need Locale.ROOT").isEmpty();
  }
}
