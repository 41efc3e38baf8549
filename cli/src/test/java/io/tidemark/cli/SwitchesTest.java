package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Every switch of every command, given as a flag, as a variable, and as both. */
class SwitchesTest {
  static Stream<Arguments> switches() {
    return Main.commands().entrySet().stream()
        .flatMap(each -> switchesOf(List.of(each.getKey()), new CommandLine(each.getValue())));
  }

  private static Stream<Arguments> switchesOf(List<String> path, CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().options().stream()
            .filter(option -> option.typeInfo().isBoolean() && !option.usageHelp())
            .map(option -> Arguments.of(path, option.longestName())),
        command.getSubcommands().entrySet().stream()
            .flatMap(each ->
                switchesOf(
                    Stream.concat(path.stream(), Stream.of(each.getKey())).toList(),
                    each.getValue())));
  }

  private static boolean value(List<String> path, String flag, String variable, String... given) {
    var words = new ArrayList<>(path.subList(1, path.size()));
    words.addAll(List.of(given));
    String name = "TIDEMARK" + flag.substring(1).replace('-', '_').toUpperCase(Locale.ROOT);
    var top = new CommandLine(Main.commands().get(path.getFirst()));
    top.registerConverter(Duration.class, Quantities::duration);
    top.registerConverter(Address.class, Address::parse);
    top.setDefaultValueProvider(new EnvironmentDefaults(Map.of(name, variable), words));
    CommandLine line = top;
    top.getCommandSpec().parser().collectErrors(true); // Flags that are required are left out.
    for (String word : path.subList(1, path.size())) {
      line = line.getSubcommands().get(word);
      line.getCommandSpec().parser().collectErrors(true);
    }
    top.parseArgs(words.toArray(String[]::new));
    return line.getCommandSpec().findOption(flag).getValue();
  }

  @ParameterizedTest
  @MethodSource("switches")
  void aFlagWinsOverItsVariableWhichHoldsOtherwise(List<String> path, String flag) {
    assertThat(value(path, flag, "true", flag)).as("%s %s", path, flag).isTrue();
    assertThat(value(path, flag, "false", flag)).as("%s %s", path, flag).isTrue();
    assertThat(value(path, flag, "true", flag + "=false")).isFalse();
    assertThat(value(path, flag, "true")).as("%s %s", path, flag).isTrue();
    assertThat(value(path, flag, "")).isFalse();
  }

  @Test
  void theCommandItselfTakesBoth() {
    var environment = Map.of("TIDEMARK_JSON", "true");
    assertThat(Outcome.of(environment, "local", "down", "--dir", "/nowhere", "--json").out())
        .startsWith("{");
  }
}
