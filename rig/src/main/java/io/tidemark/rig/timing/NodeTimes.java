package io.tidemark.rig.timing;

import static io.tidemark.rig.timing.Site.expect;

import io.tidemark.net.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What involves one more node, or a host's own copy: origins, agents, slices and watches. */
record NodeTimes(Sheet sheet, Site site, Inputs inputs) {
  void origins() throws IOException {
    sheet.time("origins list", _ -> site.tidemark("origins list"));
    for (int run = 0; run < sheet.runs(); run++) {
      String name = "added-" + run;
      try (var _ = site.startNode("origin", name, "--join " + site.origins())) {
        site.awaitSpare("/healthz");
        sheet.add("origins add", site.tidemark("origins add " + name + "=" + site.spareAddress()));
        sheet.add("origins remove", site.tidemark("origins remove " + name));
      }
      FileTrees.delete(site.file(name));
    }
  }

  void hosts() throws IOException {
    for (int run = 0; run < sheet.runs(); run++) {
      timeStart("subscriber, empty, until ready", "--table default");
      timeStart("subscriber, from its disk", "--table default");
      FileTrees.delete(site.file("host"));
      timeStart("subscriber, a quarter, empty", "--table default:0/4");
      FileTrees.delete(site.file("host"));
      Path shared = Files.createTempDirectory(Path.of("/dev/shm"), "rig-timings-");
      try {
        timeStart("subscriber --share, empty", "--share " + shared);
        timeStart("subscriber --share, taking over", "--share " + shared);
        double millis = site.tidemark("get " + Inputs.WIDE_KEY + " --json --attach " + shared);
        sheet.add("get --attach", expect(millis, site.json().path("tags").size(), inputs.tags()));
      } finally {
        FileTrees.delete(shared);
      }
      FileTrees.delete(site.file("host"));
    }
  }

  private void timeStart(String name, String flags) throws IOException {
    long start = System.nanoTime();
    try (var _ = site.startNode("subscriber", "host", flags)) {
      site.awaitSpare("/readyz");
      sheet.add(name, (System.nanoTime() - start) / 1e6);
    }
  }

  void watches() throws IOException {
    long rows = site.rows();
    watch("watch, the first rows", "", rows);
    watch("watch --prefix, the first rows", " --prefix " + Inputs.WIDE_KEY, 1);
    watch("watch --changes-only, until level", " --changes-only", 0);
  }

  private void watch(String name, String flags, long rows) throws IOException {
    String command = "watch --until 0 --subscriber " + site.url("subscriber-1") + flags;
    sheet.time(name, _ -> expect(site.tidemark(command), site.lines(), rows + 2));
  }
}
