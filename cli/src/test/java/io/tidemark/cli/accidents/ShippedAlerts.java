package io.tidemark.cli.accidents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Has Prometheus judge real metrics by the shipped rules. */
final class ShippedAlerts {
  /** Where {@code .ci/check-monitoring} unpacks it. */
  static final Path PROMTOOL = Path.of("../out/prometheus/usr/bin/promtool");

  private static final Path RULES = Path.of("../deploy/prometheus/alerts.yaml");
  private static final Pattern SAMPLE = Pattern.compile("(tidemark_\\w+)(?:\\{(.*)})? (\\S+)");
  private static final Pattern ALERT = Pattern.compile("alertname=\"(\\w+)\"");

  private ShippedAlerts() {}

  private static Map<String, String> constant(String name, String labels, String value) {
    return Map.of("series", name + "{" + labels + "}", "values", value + "+0x70");
  }

  /** Those that fire if these nodes' metrics stay as they are for over an hour. */
  static List<String> firing(List<NodeProcess> nodes, Path scratch)
      throws IOException, InterruptedException {
    var series = new ArrayList<Map<String, String>>();
    for (NodeProcess node : nodes) {
      String target = "job=\"tidemark\",cluster=\"c\",instance=\"%d\",".formatted(node.port);
      series.add(constant("up", target, "1"));
      for (String line : node.lines("/metrics")) {
        Matcher sample = SAMPLE.matcher(line);
        if (sample.matches()) {
          String labels = sample.group(2) == null ? target : target + sample.group(2);
          series.add(constant(sample.group(1), labels, sample.group(3)));
        }
      }
    }
    // The tool only compares, so it is told to expect nothing, and names what it finds instead.
    String test =
        """
        rule_files: [%s]
        tests:
          - interval: 1m
            input_series: %s
            promql_expr_test:
              - {expr: 'ALERTS{alertstate="firing"}', eval_time: 65m, exp_samples: []}
        """
            .formatted(RULES.toAbsolutePath(), NodeProcess.JSON.writeValueAsString(series));
    Path file = Files.writeString(scratch.resolve("alerts-test.yaml"), test);
    Process tool =
        new ProcessBuilder(PROMTOOL.toString(), "test", "rules", file.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(tool.getInputStream().readAllBytes(), UTF_8);
    List<String> firing = ALERT.matcher(said).results().map(each -> each.group(1)).toList();
    assertThat(tool.waitFor() == 0).as(said).isEqualTo(firing.isEmpty());
    // The machine's own disk may well be nine tenths full.
    return firing.stream().filter(alert -> !alert.equals("TidemarkDiskLow")).toList();
  }
}
