package io.tidemark.cli;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Takes a flag that is not given, such as {@code --log-retention}, from TIDEMARK_LOG_RETENTION.
 *
 * @param arguments the command line. Picocli sets a switch that is given to the opposite of its
 *     default, so such a switch must have none
 */
public record EnvironmentDefaults(Map<String, String> environment, List<String> arguments)
    implements IDefaultValueProvider {
  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    if (option.typeInfo().isBoolean()
        && arguments.stream()
            .takeWhile(word -> !word.equals("--"))
            .anyMatch(List.of(option.names())::contains)) {
      return null;
    }
    String name = option.longestName().substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
    String value = environment.get("TIDEMARK_" + name);
    return value == null || value.isEmpty() ? null : value;
  }
}
