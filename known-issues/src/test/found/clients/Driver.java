import java.time.*;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.*;
import org.apache.kafka.common.serialization.*;

/** Takes one order a line, with tabs between its words, and answers each with one line. */
public class Driver {
  static Map<String, KafkaProducer<String, String>> producers = new HashMap<>();
  static String brokers;

  static KafkaProducer<String, String> producer(String name) {
    return producers.computeIfAbsent(name, _ -> {
      var s = new HashMap<String, Object>(Map.of("bootstrap.servers", brokers, "linger.ms", 1, "max.request.size", 20 << 20, "metadata.max.age.ms", 2000));
      if (!name.isEmpty()) s.putAll(Map.of("transactional.id", name, "transaction.timeout.ms", 120000));
      var p = new KafkaProducer<>(s, new StringSerializer(), new StringSerializer());
      if (!name.isEmpty()) p.initTransactions();
      return p;
    });
  }

  static Map<String, String> pairs(String[] w, int from) {
    var all = new HashMap<String, String>();
    for (int i = from; i < w.length; i++) all.put(w[i].split("=")[0], w[i].split("=")[1]);
    return all;
  }

  public static void main(String[] args) throws Exception {
    brokers = args[0];
    var admin = Admin.create(Map.of("bootstrap.servers", brokers));
    var in = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
    for (String line; (line = in.readLine()) != null; ) {
      String[] w = line.split("\t", -1);
      Object answer = "";
      try {
        switch (w[0]) {
          case "brokers" -> answer = admin.describeCluster().nodes().get().size();
          case "create" -> admin.createTopics(List.of(new NewTopic(w[1], Integer.parseInt(w[2]), Short.parseShort(w[3])).configs(pairs(w, 4)))).all().get();
          case "alter" -> admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, w[1]),
              pairs(w, 2).entrySet().stream().map(e -> new AlterConfigOp(new ConfigEntry(e.getKey(), e.getValue()), AlterConfigOp.OpType.SET)).toList())).all().get();
          case "grow" -> admin.createPartitions(Map.of(w[1], NewPartitions.increaseTo(Integer.parseInt(w[2])))).all().get();
          case "move" -> admin.alterPartitionReassignments(Map.of(new TopicPartition(w[1], Integer.parseInt(w[2])),
              Optional.of(new NewPartitionReassignment(Arrays.stream(w[3].split(",")).map(Integer::valueOf).toList())))).all().get();
          case "elect" -> admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
          case "describe" -> answer = admin.describeTopics(List.of(w[1])).allTopicNames().get().get(w[1]).partitions().stream()
              .map(p -> (p.leader() == null ? -1 : p.leader().id()) + ":" + p.isr().stream().map(n -> "" + n.id()).reduce("", String::concat)).reduce("", (a, b) -> a + " " + b);
          case "trim" -> admin.deleteRecords(Map.of(new TopicPartition(w[1], Integer.parseInt(w[2])), RecordsToDelete.beforeOffset(Long.parseLong(w[3])))).all().get();
          case "end", "first" -> {
            var id = new TopicPartition(w[1], Integer.parseInt(w[2]));
            answer = admin.listOffsets(Map.of(id, w[0].equals("end") ? OffsetSpec.latest() : OffsetSpec.earliest())).partitionResult(id).get().offset();
          }
          case "begin" -> producer(w[1]).beginTransaction();
          case "commit" -> producer(w[1]).commitTransaction();
          case "abort" -> { producer(w[1]).flush(); producer(w[1]).abortTransaction(); }
          case "flush" -> producer(w[1]).flush();
          case "drop" -> { var p = producers.remove(w[1]); if (p != null) p.close(Duration.ZERO); }
          case "send", "post" -> {
            var sent = producer(w[1]).send(new ProducerRecord<>(w[2], Integer.valueOf(w[3]), w[4].isEmpty() ? null : Long.valueOf(w[4]), w[5].isEmpty() ? null : w[5], w[6].isEmpty() ? null : w[6]));
            if (w[0].equals("send")) answer = sent.get().offset();
          }
          case "dump" -> {
            try (var c = new KafkaConsumer<>(Map.of("bootstrap.servers", brokers, "isolation.level", "read_committed"), new StringDeserializer(), new StringDeserializer());
                 var out = new java.io.PrintWriter(w[2])) {
              var ids = c.partitionsFor(w[1]).stream().map(p -> new TopicPartition(w[1], p.partition())).toList();
              c.assign(ids);
              c.seekToBeginning(ids);
              var ends = c.endOffsets(ids);
              while (ids.stream().anyMatch(id -> c.position(id) < ends.get(id)))
                for (var r : c.poll(Duration.ofMillis(200))) out.println(r.partition() + "\t" + r.offset() + "\t" + r.value());
            }
          }
          default -> throw new IllegalArgumentException(w[0]);
        }
        System.out.println("ok " + answer);
      } catch (Exception e) {
        System.out.println("error " + e.toString().replace('\n', ' '));
      }
    }
    System.exit(0);
  }
}
