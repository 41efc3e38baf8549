package io.tidemark.rig.timing;

import static io.tidemark.rig.timing.Site.expect;

import io.tidemark.formats.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What a feed needs besides its writes: proofs, and records that are set aside. */
record FeedTimes(Sheet sheet, Site site, Inputs inputs) {
  private static final String CHANGE = "{\"op\":\"delete\",\"key\":\"absent\"}";

  void all() throws IOException {
    int records = Math.min(inputs.batch(), 1000);
    for (int run = 0; run < sheet.runs(); run++) {
      for (String verb : List.of("replay", "dismiss")) {
        setAside(verb + "-" + run, records);
        double millis = site.tidemark("set-aside --json");
        sheet.add("set-aside", expect(millis, site.json().path("records").size(), records));
        sheet.add("set-aside " + verb, site.tidemark("set-aside " + verb + " --all"));
      }
      prove("replay-" + run, records);
    }
  }

  private void setAside(String source, int records) throws IOException {
    var unusable =
        IntStream.rangeClosed(1, records)
            .mapToObj(offset -> Map.of("offset", offset, "error", "bad_change", "value", CHANGE))
            .toList();
    post(
        "/v1/changes",
        Map.of(
            "source",
            source,
            "after",
            0,
            "through",
            records,
            "changes",
            List.of(),
            "unusable",
            unusable));
  }

  private void prove(String source, int end) throws IOException {
    sheet.add("origin: POST /v1/feeds/token", site.http("origin-1", "POST", "/v1/feeds/token", ""));
    var proof =
        Map.of(
            "feed",
            source,
            "token",
            site.json().path("token").asString(),
            "ends",
            Map.of(source, end));
    sheet.add("origin: POST /v1/feeds/proof", post("/v1/feeds/proof", proof));
    site.tidemark("sources retire " + source);
  }

  private double post(String path, Object body) throws IOException {
    return site.http("origin-1", "POST", path, Json.mapper().writeValueAsString(body));
  }
}
