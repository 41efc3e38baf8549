package io.tidemark.rig.report;

import io.tidemark.rig.history.History;
import io.tidemark.rig.history.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Lines over the seconds of a run, written as CSV and as SVG with the faults marked. */
final class Chart {
  private static final List<String> COLOURS = List.of("#c2410c", "#1d4ed8", "#15803d", "#7e22ce");
  private static final int LEFT = 60;
  private static final int TOP = 50;
  private static final int WIDTH = 800;
  private static final int HEIGHT = 260;

  private record Point(double second, double value) {}

  private final String title;
  private final boolean logarithmic;
  private final Map<String, List<Point>> lines = new LinkedHashMap<>();
  private final StringBuilder svg = new StringBuilder();
  private double lastSecond = 1;
  private double top = 1;

  Chart(String title, boolean logarithmic) {
    this.title = title;
    this.logarithmic = logarithmic;
  }

  void add(String line, double second, double value) {
    lines.computeIfAbsent(line, _ -> new ArrayList<>()).add(new Point(second, value));
    lastSecond = Math.max(lastSecond, second);
    top = Math.max(top, value);
  }

  void write(Path folder, String name, History history) throws IOException {
    var csv = new ArrayList<>(List.of("series,second,value"));
    lines.forEach((line, points) ->
        points.forEach(
            p -> csv.add(String.format(Locale.ROOT, "%s,%.3f,%.3f", line, p.second(), p.value()))));
    Files.write(folder.resolve(name + ".csv"), csv);
    draw(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 880 350' font-family='sans-serif' font-size='12'>");
    draw("<rect width='880' height='350' fill='white'/>");
    text(LEFT, 20, "font-size='15'", title);
    drawAxes();
    drawFaults(history);
    drawLines();
    Files.writeString(folder.resolve(name + ".svg"), svg + "</svg>\n");
  }

  private void drawAxes() {
    double step = roundStep(top);
    top =
        logarithmic
            ? Math.pow(10, Math.max(1, Math.ceil(Math.log10(top))))
            : Math.ceil(top / step) * step;
    for (double value = logarithmic ? 1 : 0;
        value <= top;
        value = logarithmic ? value * 10 : value + step) {
      draw("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y(value), WIDTH);
      text(LEFT - 6, y(value) + 4, "text-anchor='end'", Long.toString(Math.round(value)));
    }
    for (double second = 0; second <= lastSecond; second += roundStep(lastSecond)) {
      text(x(second), TOP + HEIGHT + 18, "text-anchor='middle'", Math.round(second) + " s");
    }
  }

  private void drawFaults(History history) {
    var labelled = new HashSet<String>();
    for (Outage outage : history.outages()) {
      double second = (outage.fromMicros() - history.run().micros()) / 1e6;
      String label = outage.kind() + " " + outage.node().replaceAll("-\\d+$", "");
      if (second <= lastSecond && labelled.add(label)) {
        draw("<path d='M%.1f %dv%d' stroke='#666' stroke-dasharray='3'/>", x(second), TOP, HEIGHT);
        boolean late = second > lastSecond * 0.8;
        String style = "fill='#444' text-anchor='" + (late ? "end" : "start") + "'";
        text(x(second) + (late ? -4 : 4), TOP + 14.0 * labelled.size(), style, label);
      }
    }
  }

  private void drawLines() {
    int index = 0;
    for (var line : lines.entrySet()) {
      String colour = COLOURS.get(index % COLOURS.size());
      text(LEFT + 90.0 * index++, 40, "fill='" + colour + "'", line.getKey());
      draw("<polyline fill='none' stroke-width='1.5' stroke='%s' points='", colour);
      line.getValue().forEach(point -> draw("%.1f,%.1f", x(point.second()), y(point.value())));
      draw("'/>");
    }
  }

  /** 1, 2 or 5 times a power of ten, giving at most ten steps. */
  private static double roundStep(double range) {
    double unit = Math.pow(10, Math.max(0, Math.floor(Math.log10(range / 10))));
    return IntStream.of(1, 2, 5, 10).filter(n -> n * unit * 10 >= range).findFirst().orElse(10)
        * unit;
  }

  private double x(double second) {
    return LEFT + WIDTH * second / lastSecond;
  }

  private double y(double value) {
    return TOP
        + HEIGHT * (1 - (logarithmic ? Math.log(Math.max(1, value)) / Math.log(top) : value / top));
  }

  private void text(double x, double y, String attributes, String text) {
    draw(
        "<text x='%.1f' y='%.1f' %s>%s</text>",
        x, y, attributes, text.replace("&", "&amp;").replace("<", "&lt;"));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void draw(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
