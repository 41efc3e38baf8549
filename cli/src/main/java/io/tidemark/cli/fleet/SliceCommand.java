package io.tidemark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.Action;
import io.tidemark.core.Slice;
import java.util.Base64;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Say which slice of a table holds a key. It needs no cluster.",
    footer = {"", "Examples:", "  tidemark slice user-17 --of 4"})
public final class SliceCommand extends Action {
  @Parameters(paramLabel = "KEY")
  String key;

  @Option(
      names = "--of",
      required = true,
      paramLabel = "N",
      description = "How many slices there are, from 1 to 64.")
  int count;

  @Option(names = "--base64", description = "KEY is in Base64, for bytes that are not text.")
  boolean base64;

  @Override
  public Integer call() {
    try {
      byte[] bytes = base64 ? Base64.getDecoder().decode(key) : key.getBytes(UTF_8);
      int index = Slice.holding(bytes, count).index();
      return result(Map.of("slice", index), Integer.toString(index));
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }
}
