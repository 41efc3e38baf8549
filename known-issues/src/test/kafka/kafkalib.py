"""Shared by the scripts beside it: starts Tidemark's own programs and real Kafka brokers on loopback.
Run the scripts from a checkout's root. PORT_BASE: the first of 200 ports. KEEP=1 keeps the folder."""
import itertools, json, os, shutil, socket, subprocess, sys, tempfile, time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from support import CONTROL, TM, ask, background, conclude, jdk, note, now, patience

__all__ = ["CONTROL"]  # For the scripts.

enc = lambda v: json.dumps(v, separators=(",", ":"))


def inc(key, name="n", **more):
    return enc({"op": "increment", "key": key, "name": name, "by": 1, **more})


bg = background


until, must = patience(60, 0.1)


def call(port, path, body=None, t=5):
    return ask(port, path, None if body is None else enc(body).encode(), t)


class Site:
    def __init__(s):
        s.dir = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"))
        s.ports = itertools.count(int(os.environ.get("PORT_BASE", 24000)), 4)
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK_")}
        s.env["TIDEMARK_JAVA_OPTS"] = "-Xms128m -Xmx512m -XX:TieredStopAtLevel=1"
        s.children, s.procs = [], {}

    def port(s):
        return next(s.ports)

    def spawn(s, name, words, **k):
        with open(s.dir / f"{name}.log", "ab") as log:
            p = subprocess.Popen(
                list(map(str, words)), **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": s.env, **k}
            )
        s.children.append(p)
        s.procs[name] = p
        return p

    def said(s, name):
        return (s.dir / f"{name}.log").read_text(errors="replace")

    def start_origin(s, name):
        port = s.origins[name]
        peers = ",".join(f"{n}=127.0.0.1:{p}" for n, p in s.origins.items())
        return s.spawn(
            name,
            [
                TM,
                "origin",
                "--dir",
                s.dir / name,
                "--name",
                name,
                "--listen",
                f"127.0.0.1:{port}",
                "--http",
                f"127.0.0.1:{port + 2}",
            ]
            + ["--peers", peers] * (len(s.origins) > 1),
        )

    def up(s, origins=3, subscriber=False, rows=({"key": "seed", "tags": {"a": "1"}},)):
        s.origins = {f"o{i + 1}": s.port() for i in range(origins)}
        s.https = [p + 2 for p in s.origins.values()]
        s.urls = ",".join(f"http://127.0.0.1:{p}" for p in s.https)
        for name in s.origins:
            s.start_origin(name)
        must("the origins", lambda: all(call(p, "/readyz")[0] == 200 for p in s.https), 90)
        (s.dir / "table.jsonl").write_text("".join(enc(r) + "\n" for r in rows))
        code, out = s.cli("publish", s.dir / "table.jsonl", "--at", 0)
        if code:
            raise RuntimeError("publish: " + out)
        if subscriber:
            port = s.port()
            s.sub = port + 2
            s.spawn(
                "s1",
                [
                    TM,
                    "subscriber",
                    "--dir",
                    s.dir / "s1",
                    "--name",
                    "s1",
                    "--listen",
                    f"127.0.0.1:{port}",
                    "--http",
                    f"127.0.0.1:{port + 2}",
                    "--resp",
                    f"127.0.0.1:{port + 3}",
                    "--origin",
                    s.urls,
                ],
            )
            must("the subscriber", lambda: call(s.sub, "/readyz")[0] == 200)
        note("the cluster is up")
        return s

    def tool(s, name, *words, **k):
        return s.spawn(name, [TM, *words, "--origin", s.urls], **k)

    def cli(s, *words, t=90):
        p = s.tool("cli", *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return (out := p.communicate(timeout=t)[0], (p.returncode, out.decode().strip()))[1]

    def ask(s, path, body=None):
        return must(path, lambda: next((a for p in s.https for code, a in [call(p, path, body)] if code == 200), None))

    def counts(s, keys, name="n"):
        """The counters as an origin reads them, with every saved change."""
        keys, out = list(keys), []
        for i in range(0, len(keys), 500):
            out += [int((row or {}).get(name, 0)) for row in s.ask("/v1/read", {"keys": keys[i : i + 500]})["rows"]]
        return out

    def count(s, key):
        return s.counts([key])[0]

    def close(s):
        for p in s.children:
            p.kill()
        for p in s.children:
            p.wait()
        if os.environ.get("KEEP"):
            note("kept", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)


def main(scenario):
    site = Site()
    conclude(lambda: scenario(site), site.close)


class Proxy:
    """A TCP relay. cut() drops its connections and refuses new ones. delay adds one-way latency."""

    def __init__(s, port, target, delay=0, host="127.0.0.1"):
        s.port, s.target, s.delay, s.open, s.socks = port, target, delay, True, []
        s.server = socket.create_server((host, port))
        bg(s._accept)

    def _accept(s):
        while True:
            a, _ = s.server.accept()
            try:
                if not s.open:
                    raise OSError
                b = socket.create_connection(("127.0.0.1", s.target))
            except OSError:
                a.close()
                continue
            for x in (a, b):
                x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            s.socks += [a, b]
            bg(s._pump, a, b)
            bg(s._pump, b, a)

    def _pump(s, a, b):
        import queue

        q = queue.SimpleQueue()

        def out():
            try:
                while (item := q.get())[1]:
                    time.sleep(max(0, item[0] - now()))
                    b.sendall(item[1])
            except OSError:
                pass
            for x in (a, b):
                s._shut(x)

        bg(out)
        try:
            while data := a.recv(1 << 18):
                q.put((now() + s.delay, data))
        except OSError:
            pass
        q.put((0, b""))

    def _shut(s, x):
        try:
            x.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


DRIVER = r"""
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

public class Driver {
  public static void main(String[] args) throws Exception {
    var producers = new HashMap<String, KafkaProducer<String, String>>();
    for (var in = new Scanner(System.in); in.hasNextLine(); ) {
      String[] w = in.nextLine().split(" ");
      Object answer = "";
      try (var admin = w[0].equals("send") ? null : Admin.create(Map.<String, Object>of("bootstrap.servers", args[0], "default.api.timeout.ms", 20000, "request.timeout.ms", 5000))) {
        switch (w[0]) {
          case "brokers" -> answer = admin.describeCluster().nodes().get().size();
          case "create" -> { // create TOPIC REPLICAS,..;REPLICAS,.. [NAME=VALUE...]
            var layout = new HashMap<Integer, List<Integer>>();
            for (String ids : w[2].split(";")) layout.put(layout.size(), Arrays.stream(ids.split(",")).map(Integer::valueOf).toList());
            var settings = new HashMap<String, String>();
            for (int i = 3; i < w.length; i++) settings.put(w[i].split("=")[0], w[i].split("=")[1]);
            admin.createTopics(List.of(new NewTopic(w[1], layout).configs(settings))).all().get();
          }
          case "delete" -> admin.deleteTopics(List.of(w[1])).all().get();
          case "grow" -> admin.createPartitions(Map.of(w[1], NewPartitions.increaseTo(Integer.parseInt(w[2])))).all().get();
          case "trim" -> admin.deleteRecords(Map.of(new TopicPartition(w[1], 0), RecordsToDelete.beforeOffset(Long.parseLong(w[2])))).all().get();
          case "move" -> admin.alterPartitionReassignments(Map.of(new TopicPartition(w[1], Integer.parseInt(w[2])), Optional.of(new NewPartitionReassignment(Arrays.stream(w[3].split(",")).map(Integer::valueOf).toList())))).all().get();
          case "elect" -> admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
          case "layout" -> { // LEADER/IN-SYNC of each partition
            for (var p : admin.describeTopics(List.of(w[1])).allTopicNames().get().get(w[1]).partitions())
              answer += (p.leader() == null ? -1 : p.leader().id()) + "/" + p.isr().size() + " ";
          }
          case "send" -> { // send PRODUCER TOPIC PARTITION COUNT KEY VALUE [NAME=VALUE...]; the producer "-" is a new one
            var producer = producers.get(w[1]);
            if (producer == null) {
              var settings = new HashMap<String, Object>(Map.of("bootstrap.servers", args[0], "linger.ms", 1));
              for (int i = 7; i < w.length; i++) settings.put(w[i].split("=")[0], w[i].split("=")[1]);
              producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
              if (settings.containsKey("transactional.id")) { producer.initTransactions(); producer.beginTransaction(); }
              if (!w[1].equals("-")) producers.put(w[1], producer);
            }
            var sent = new ArrayList<java.util.concurrent.Future<RecordMetadata>>();
            for (int i = Integer.parseInt(w[4]); i > 0; i--)
              sent.add(producer.send(new ProducerRecord<>(w[2], Integer.valueOf(w[3]), w[5], w[6].equals("null") ? null : w[6])));
            for (var each : sent) answer = each.get().offset();
            if (w[1].equals("-")) producer.close();
          }
          case "commit" -> { producers.get(w[1]).commitTransaction(); producers.get(w[1]).beginTransaction(); }
          case "abort" -> { producers.get(w[1]).abortTransaction(); producers.get(w[1]).beginTransaction(); }
        }
        System.out.println("ok " + answer);
      } catch (Exception e) {
        System.out.println("error " + e.toString().replace('\n', ' '));
      }
    }
    System.exit(0);
  }
}
"""


class Kafka:
    """Real brokers of the version in the product's pom. Broker 1 is also the controller and holds the groups.
    The other brokers reach the controller through self.links[number]."""

    def __init__(s, site, brokers=1, **more):
        s.site, folder = site, site.dir
        version = (
            os.environ.get("KAFKA_VERSION") or Path("pom.xml").read_text().split("<kafka.version>")[1].split("<")[0]
        )
        (folder / "pom.xml").write_text(
            "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
            "<dependencies><dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId>"
            f"<version>{version}</version></dependency></dependencies></project>"
        )
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
        subprocess.run(["mvn", "-q", "-B", goal, "-Dmdep.outputFile=jars"], cwd=folder, capture_output=True, check=True)
        s.java = [
            f"{jdk()}/bin/java",
            "-Xmx400m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            f"-Djava.io.tmpdir={folder}",
            "-cp",
            (folder / "jars").read_text(),
        ]
        controller, s.ports = site.port(), [site.port() for _ in range(brokers)]
        s.address = f"127.0.0.1:{s.ports[0]}"
        s.all = ",".join(f"127.0.0.1:{p}" for p in s.ports)
        s.links = {n: Proxy(controller, controller, host=f"127.0.0.{n}") for n in range(2, brokers + 1)}
        formats = []
        for number, port in enumerate(s.ports, 1):
            settings = {
                "node.id": number,
                "process.roles": "broker,controller" if number == 1 else "broker",
                "listeners": f"PLAINTEXT://127.0.0.1:{port}" + f",CONTROLLER://127.0.0.1:{controller}" * (number == 1),
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": f"1@controller:{controller}",
                "advertised.listeners": f"PLAINTEXT://127.0.0.1:{port}"
                + f",CONTROLLER://controller:{controller}" * (number == 1),
                "log.dirs": folder / f"broker{number}",
                "offsets.topic.replication.factor": 1,
                "offsets.topic.num.partitions": 1,
                "transaction.state.log.replication.factor": 1,
                "transaction.state.log.min.isr": 1,
                "transaction.state.log.num.partitions": 1,
                "group.initial.rebalance.delay.ms": 0,
                "broker.session.timeout.ms": 4000,
                "broker.heartbeat.interval.ms": 500,
                "unclean.leader.election.interval.ms": 1000,
                "log.cleaner.backoff.ms": 500,
                "log.cleaner.dedupe.buffer.size": 8 << 20,
                **{k.replace("_", "."): v for k, v in more.items()},
            }
            (folder / f"hosts{number}").write_text(
                f"127.0.0.{number} controller\n127.0.0.1 localhost {socket.gethostname()}\n"
            )
            file = folder / f"broker{number}.properties"
            file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
            formats.append(
                site.spawn(
                    "format",
                    s.java
                    + ["kafka.tools.StorageTool", "format", "--cluster-id", "YmFycy1rYWZrYS1jaGVjaw", "--config", file],
                )
            )
        if any(p.wait(60) for p in formats):
            raise RuntimeError(site.said("format")[-300:])
        s.start(1)
        (folder / "Driver.java").write_text(DRIVER)
        s.driver = site.spawn(
            "driver",
            [*s.java, folder / "Driver.java", s.address],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        must("the first broker", lambda: s("brokers", False) == "1")
        s("create __consumer_offsets 1 cleanup.policy=compact")
        s("create __transaction_state 1 cleanup.policy=compact")
        for number in range(2, brokers + 1):
            s.start(number)
        must("the brokers", lambda: s("brokers", False) == str(brokers))

    def start(s, number):
        return s.site.spawn(
            f"broker{number}",
            [
                *s.java,
                f"-Djdk.net.hosts.file={s.site.dir}/hosts{number}",
                "kafka.Kafka",
                s.site.dir / f"broker{number}.properties",
            ],
        )

    def __call__(s, line, strict=True):
        print(line, file=s.driver.stdin, flush=True)
        answer = s.driver.stdout.readline()
        if strict and not answer.startswith("ok"):
            raise RuntimeError(f"Kafka answered `{line[:40]}` with {answer[:200]}")
        return answer[2:].strip()

    def send(s, topic, partition, count, key, value=None, producer="-", *settings):
        """count records, by default increments of key. Returns the last offset."""
        return int(
            s(" ".join(["send", producer, topic, str(partition), str(count), key, value or inc(key), *settings]))
        )

    def words(s, topic, *flags):
        return ["ingest", "kafka", "--bootstrap-server", s.all, "--topic", topic, *flags]
