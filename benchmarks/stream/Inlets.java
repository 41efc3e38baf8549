import io.tidemark.client.Listener;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Inlets FOLDER SHARE FIRST_PORT INLET... Times single changes from when they are due until an embedded
 * host and an attached reader show them, by each way in: writer, http, pipe, file or kafka.
 */
public class Inlets {
  interface Inlet {
    void send(String key) throws Exception;
  }

  static final String JAVA = System.getProperty("java.home") + "/bin/java";
  static final List<Process> STARTED = new ArrayList<>();
  static final Map<String, Long> DUE = new ConcurrentHashMap<>();
  static final Queue<Long> EMBEDDED = new ConcurrentLinkedQueue<>();
  static final Queue<Long> ATTACHED = new ConcurrentLinkedQueue<>();
  static Path dir;
  static int port;
  static List<String> urls;
  static int sent;

  public static void main(String[] args) throws Exception {
    dir = Path.of(args[0]);
    port = Integer.parseInt(args[2]);
    urls = List.of(1, 3, 5).stream().map(i -> "http://" + address(i)).toList();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> STARTED.forEach(Process::destroyForcibly)));
    try {
      startCluster(Path.of(args[1]));
      for (String name : List.of(args).subList(3, args.length)) {
        int nodes = STARTED.size();
        Inlet inlet = open(name);
        run(inlet, 1000, name.equals("kafka") ? 20 : 8);
        System.out.printf("%s 1000/s %s; 20/s %s%n", name, run(inlet, 1000, 5), run(inlet, 20, 5));
        STARTED.subList(nodes, STARTED.size()).forEach(Process::destroyForcibly);
      }
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  static String address(int offset) {
    return "127.0.0.1:" + (port + offset);
  }

  static Process start(String name, String words) throws IOException {
    var command = new ProcessBuilder(words.split(" ")).redirectErrorStream(true);
    STARTED.add(command.redirectOutput(dir.resolve(name + ".log").toFile()).start());
    return STARTED.getLast();
  }

  static Process client(String name, String words) throws IOException {
    return start(name, "bin/tidemark " + words + " --origin " + String.join(",", urls));
  }

  static String node(String name, int offset) {
    return " --name %s --dir %s --listen %s --http %s"
        .formatted(name, dir.resolve(name), address(offset), address(offset + 1));
  }

  static void startCluster(Path share) throws Exception {
    String peers = " --peers o0=%s,o1=%s,o2=%s".formatted(address(0), address(2), address(4));
    for (int i = 0; i < 3; i++) {
      start("o" + i, "bin/tidemark origin" + node("o" + i, 2 * i) + peers);
    }
    client("relay", "relay" + node("relay", 6));
    for (int tries = 0; client("create", "table create t --no-builds").waitFor() != 0; tries++) {
      if (tries == 30) {
        throw new IOException(Files.readString(dir.resolve("create.log")));
      }
      Thread.sleep(500);
    }
    client("agent", "subscriber --table t --share " + share + node("agent", 8));
    var listener =
        new Listener() {
          @Override
          public void onChanges(long version, long position, List<Change> changes) {
            long now = System.nanoTime();
            changes.forEach(change -> EMBEDDED.add(now - DUE.get(new String(change.key()))));
          }
        };
    var host = Subscriber.builder().origins(urls).tables("t").directory(dir.resolve("host"));
    host.listen(address(10)).listener("t", listener).start().awaitReady(Duration.ofMinutes(1));
    Subscriber attached = Subscriber.attach(share).table("t");
    attached.awaitReady(Duration.ofMinutes(1));
    Thread.ofPlatform().daemon().start(() -> poll(attached));
  }

  /** An attached reader has no listener, so this one looks ten times a millisecond. */
  static void poll(Subscriber table) {
    List<String> awaited = new ArrayList<>();
    for (int next = 0; ; LockSupport.parkNanos(50_000)) {
      while (DUE.containsKey("k" + next)) {
        awaited.add("k" + next++);
      }
      try (View view = table.view()) {
        long now = System.nanoTime();
        awaited.removeIf(key -> view.get(key) != null && ATTACHED.add(now - DUE.get(key)));
      }
    }
  }

  /** The median and the 99th percentile in ms, for each reader. */
  static String run(Inlet inlet, int rate, int seconds) throws Exception {
    var random = new SplittableRandom();
    int before = sent;
    long due = System.nanoTime();
    for (long end = due + seconds * 1_000_000_000L; due < end; ) {
      LockSupport.parkNanos(due - System.nanoTime());
      DUE.put("k" + sent, due);
      inlet.send("k" + sent++);
      due += (long) (1e9 / rate * random.nextExponential());
    }
    return "embedded %s attached %s"
        .formatted(take(EMBEDDED, sent - before), take(ATTACHED, sent - before));
  }

  static String take(Queue<Long> waits, int count) throws Exception {
    for (int tries = 0; waits.size() != count; tries++) {
      if (tries == 600) {
        throw new IOException(waits.size() + " of " + count + " changes were shown");
      }
      Thread.sleep(50);
    }
    long[] sorted = waits.stream().mapToLong(each -> each).sorted().toArray();
    waits.clear();
    return "%.1f/%.1f".formatted(sorted[count / 2] / 1e6, sorted[count * 99 / 100] / 1e6);
  }

  static String json(String key) {
    return "{\"op\":\"set_tags\",\"key\":\"" + key + "\",\"tags\":{\"bid\":\"45\"}}";
  }

  static Inlet open(String name) throws Exception {
    return switch (name) {
      case "writer" -> {
        Writer writer = Writer.builder().origins(urls).table("t").connect();
        yield key -> writer.write(Change.setTags(key, Map.of("bid", "45")));
      }
      case "http" -> {
        var keys = new LinkedBlockingQueue<String>();
        for (int i = 0; i < 16; i++) {
          int caller = i;
          Thread.ofPlatform().daemon().start(() -> post(caller, keys));
        }
        yield keys::add;
      }
      case "pipe" -> lines(client(name, "write --table t --follow --name p -").getOutputStream());
      case "file" -> {
        Path file = Files.createFile(Files.createDirectory(dir.resolve(name)).resolve("c.jsonl"));
        client(name, "write --table t --follow " + file);
        yield lines(Files.newOutputStream(file));
      }
      default -> kafka();
    };
  }

  static Inlet lines(OutputStream out) {
    return key -> {
      out.write((json(key) + "\n").getBytes());
      out.flush();
    };
  }

  static void post(int caller, BlockingQueue<String> keys) {
    try (var socket = new Socket("127.0.0.1", port + 1 + 2 * (caller % 3))) {
      socket.setTcpNoDelay(true);
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream()));
      for (int seq = 1; ; seq++) {
        String body =
            "{\"writer\":\"w%d\",\"seq\":%d,\"changes\":[%s]}"
                .formatted(caller, seq, json(keys.take()));
        String head = "POST /v1/changes?table=t HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: ";
        socket.getOutputStream().write((head + body.length() + "\r\n\r\n" + body).getBytes());
        int length = 0;
        for (String line; !(line = in.readLine()).isEmpty(); ) {
          if (line.toLowerCase().startsWith("content-length:")) {
            length = Integer.parseInt(line.substring(15).trim());
          }
        }
        in.skip(length);
      }
    } catch (IOException | InterruptedException e) {
      e.printStackTrace();
    }
  }

  static Inlet kafka() throws Exception {
    Path settings = dir.resolve("broker.properties");
    Files.writeString(
        settings,
        """
        node.id=1
        process.roles=broker,controller
        listeners=PLAINTEXT://%s,CONTROLLER://%s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%2$s
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        log.dirs=%s
        """
            .formatted(address(12), address(13), dir.resolve("broker")));
    String java = JAVA + " -Xmx1g -XX:+UseZGC -cp out/benchmarks/lib/* ";
    start("format", java + "kafka.tools.StorageTool format -t dGlkZW1hcmstcGVlcnMtMQ -c " + settings)
        .waitFor();
    start("broker", java + "kafka.Kafka " + settings);
    try (var admin = Admin.create(Map.of("bootstrap.servers", address(12)))) {
      admin.createTopics(List.of(new NewTopic("c", 6, (short) 1))).all().get();
    }
    client("connector", "ingest kafka --table t --topic c --bootstrap-server " + address(12));
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", address(12), "linger.ms", 0),
            new StringSerializer(),
            new StringSerializer());
    return key -> producer.send(new ProducerRecord<>("c", key, json(key)));
  }
}
