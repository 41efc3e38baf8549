import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import io.tidemark.core.Change;
import io.tidemark.core.codec.Encoder;
import io.tidemark.rig.workload.Changes;
import io.tidemark.rig.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Bytes a change under the product's coding of frames, and under {@link FieldCode}, on data that
 * neither was designed on. Each learns from the first two thirds, and is tried on the rest. Run it
 * on Debian, in a clone, once `bin/rig` has been built: see journal/field-code.md.
 *
 * <pre>java -cp 'out/rig/lib/*' experiments/field-code/Compare.java</pre>
 */
public class Compare {
  /** What a host of a tenth gets in 20 ms, at 20,000 changes a second. */
  private static final int FRAME_CHANGES = 40;

  private static final List<String> SHORT_FIELDS =
      List.of("Version", "Installed-Size", "Size", "Section", "Priority", "Architecture");

  public static void main(String[] args) throws IOException {
    var workload = new Workload(1, 1_000_000);
    var sets = new LinkedHashMap<String, List<Change>>();
    sets.put(
        "the rig's own",
        LongStream.range(0, 300_000).mapToObj(n -> Changes.of(workload, n)).toList());
    List<Map<String, String>> packages = packages();
    sets.put("packages' fields", packages.stream().map(Compare::fields).toList());
    sets.put("packages' dependencies", packages.stream().map(Compare::dependencies).toList());
    sets.put("sizes by hash", packages.stream().map(Compare::sizeByHash).toList());
    sets.put("lines added to files", linesAdded());
    sets.forEach(Compare::print);
  }

  private static void print(String name, List<Change> all) {
    List<Change> past = all.subList(0, all.size() * 2 / 3);
    List<Change> later = all.subList(past.size(), all.size());
    double today = (double) zstdBytes(past, later) / later.size();
    double coded = (double) codedBytes(past, later) / later.size();
    System.out.printf(
        "%s, %d changes: raw %.1f, today %.1f, field code %.1f (%+.0f%%)%n",
        name,
        all.size(),
        (double) raw(later).length / later.size(),
        today,
        coded,
        100 * (coded / today - 1));
  }

  /** As {@code Codebook} does it. */
  private static long zstdBytes(List<Change> past, List<Change> later) {
    byte[] sample = raw(past);
    var trainer = new ZstdDictTrainer(256 << 10, 8 << 10, 1);
    for (int end = sample.length; end >= Math.max(1024, sample.length - (255 << 10)); end -= 1024) {
      trainer.addSample(Arrays.copyOfRange(sample, end - 1024, end));
    }
    try (var zstd = new ZstdCompressCtx()) {
      zstd.setLevel(1).setMagicless(true).setContentSize(false).setDictID(false);
      zstd.loadDict(trainer.trainSamples());
      long bytes = 0;
      for (int i = 0; i < later.size(); i += FRAME_CHANGES) {
        bytes +=
            zstd.compress(raw(later.subList(i, Math.min(later.size(), i + FRAME_CHANGES)))).length;
      }
      return bytes;
    }
  }

  /** With its largest tables, which are not counted. Every change is decoded and compared. */
  private static long codedBytes(List<Change> past, List<Change> later) {
    var code = new FieldCode(past, 1 << 16, 4096);
    var out = new Bits();
    later.forEach(change -> code.write(change, out));
    var in = new Bits(out.bytes);
    var back = new Encoder();
    later.forEach(_ -> code.read(in, back));
    if (!Arrays.equals(back.toBytes(), raw(later))) {
      throw new AssertionError("the changes do not come back");
    }
    return out.at / Byte.SIZE;
  }

  private static byte[] raw(List<Change> changes) {
    var out = new Encoder();
    changes.forEach(change -> change.encode(out));
    return out.toBytes();
  }

  /** In the order of their hashes, as a stream's keys come in no order. */
  private static List<Map<String, String>> packages() throws IOException {
    var all = new ArrayList<Map<String, String>>();
    for (String stanza : outputOf("apt-cache", "dumpavail").split("\n\n")) {
      var fields = new HashMap<String, String>();
      stanza
          .lines()
          .map(line -> line.split(": ", 2))
          .filter(pair -> pair.length == 2)
          .forEach(pair -> fields.put(pair[0], pair[1]));
      all.add(fields);
    }
    all.removeIf(each -> !each.containsKey("SHA256"));
    all.sort(Comparator.comparing(each -> each.get("SHA256")));
    return all;
  }

  private static Change fields(Map<String, String> of) {
    var tags = new HashMap<>(of);
    tags.keySet().retainAll(SHORT_FIELDS);
    return Change.put(of.get("Package"), tags);
  }

  private static Change dependencies(Map<String, String> of) {
    var tags = new HashMap<String, String>();
    for (String dependency : of.getOrDefault("Depends", "").split(" ?[,|] ")) {
      String[] parts = dependency.split(" ", 2);
      tags.put(parts[0], parts.length == 1 ? "" : parts[1]);
    }
    return Change.setTags(of.get("Package"), tags);
  }

  /** Keyed as a map of hashed ids is. The last digits are not those that it was sorted by. */
  private static Change sizeByHash(Map<String, String> of) {
    return Change.setTags(
        of.get("SHA256").substring(32),
        Map.of("size", of.get("Size"), "section", of.get("Section")));
  }

  private static List<Change> linesAdded() throws IOException {
    return outputOf("git", "log", "--reverse", "--numstat", "--no-renames", "--format=")
        .lines()
        .map(line -> line.split("\t"))
        .filter(words -> words.length == 3 && !words[0].equals("-"))
        .map(words -> Change.increment(words[2], "added", Long.parseLong(words[0])))
        .toList();
  }

  private static String outputOf(String... command) throws IOException {
    return new String(new ProcessBuilder(command).start().getInputStream().readAllBytes(), UTF_8);
  }
}
