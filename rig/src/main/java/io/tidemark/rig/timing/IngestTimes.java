package io.tidemark.rig.timing;

import static io.tidemark.rig.timing.Site.expect;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Times {@code ingest kafka} on the file of changes, sent to a new topic for each run. */
record IngestTimes(Sheet sheet, Site site, Inputs inputs) {
  void from(String broker) throws IOException {
    sheet.time(
        "ingest kafka --until-end",
        _ -> {
          String topic = "rig-timings-" + UUID.randomUUID();
          fill(broker, topic);
          String ingest = "ingest kafka --bootstrap-server " + broker + " --topic " + topic;
          site.tidemark(ingest + " --start-at earliest");
          long before = head();
          double millis = site.tidemark(ingest + " --until-end");
          return expect(millis, head() - before, inputs.changes());
        });
  }

  private void fill(String broker, String topic) throws IOException {
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", broker), text, text);
        var lines = Files.lines(site.file("changes.jsonl"))) {
      lines.forEach(line -> {
        var _ = producer.send(new ProducerRecord<>(topic, line));
      });
    }
  }

  private long head() throws IOException {
    site.http("origin-1", "POST", "/v1/read", "{\"keys\":[\"a\"]}");
    return site.json().path("position").asLong();
  }
}
