"""A real Kafka broker of the version in the pom, a registry that answers as Confluent's does, and the encodings."""
import base64, json, subprocess, threading, urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from plain import TM, Node, call, jdk, until

DRIVER = """
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

public class Driver {
  static byte[] bytes(String hex) {
    return hex.equals("-") ? null : HexFormat.of().parseHex(hex);
  }

  public static void main(String[] args) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "linger.ms", 0);
    var admin = Admin.create(settings);
    var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    for (var in = new Scanner(System.in); in.hasNextLine(); ) {
      String[] w = in.nextLine().split(" ", -1);
      Object answer = "";
      try {
        switch (w[0]) {
          case "brokers" -> answer = admin.describeCluster().nodes().get().size();
          case "create" -> admin.createTopics(List.of(new NewTopic(w[1], Integer.parseInt(w[2]), (short) 1))).all().get();
          case "send" -> { // send TOPIC PARTITION KEY VALUE [HEADER VALUE]...
            var record = new ProducerRecord<>(w[1], Integer.valueOf(w[2]), bytes(w[3]), bytes(w[4]));
            for (int i = 5; i < w.length; i += 2) record.headers().add(w[i], bytes(w[i + 1]));
            answer = producer.send(record).get().offset();
          }
        }
        System.out.println("ok " + answer);
      } catch (Exception e) {
        System.out.println("error " + e.toString().replace('\\n', ' '));
      }
    }
    System.exit(0);
  }
}
"""


def jars(folder, group, artifact, version):
    """Copies an artifact and all that it needs into folder/lib."""
    folder.mkdir()
    (folder / "pom.xml").write_text(
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
        f"<dependencies><dependency><groupId>{group}</groupId><artifactId>{artifact}</artifactId>"
        f"<version>{version}</version></dependency></dependencies></project>"
    )
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    done = subprocess.run(
        ["mvn", "-q", "-B", goal, "-DoutputDirectory=lib"], cwd=folder, capture_output=True, text=True, timeout=200
    )
    if done.returncode:
        raise RuntimeError(f"Maven found no {artifact}: {done.stdout[-300:]}")
    return folder / "lib"


class Broker:
    def __init__(self, rig):
        version = Path("pom.xml").read_text().split("<kafka.version>")[1].split("<")[0]
        self.lib = jars(rig.dir / "kafka", "org.apache.kafka", "kafka_2.13", version)
        self.address, controller = f"127.0.0.1:{rig.port()}", f"127.0.0.1:{rig.port()}"
        java = [
            f"{jdk()}/bin/java",
            "-Xmx400m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            f"-Djava.io.tmpdir={rig.dir}",
            "-cp",
            f"{self.lib}/*",
        ]
        settings = {
            "node.id": 1,
            "process.roles": "broker,controller",
            "listeners": f"PLAINTEXT://{self.address},CONTROLLER://{controller}",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"1@{controller}",
            "log.dirs": rig.dir / "broker",
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
            "group.initial.rebalance.delay.ms": 0,
            "log.cleaner.dedupe.buffer.size": 8 << 20,
        }
        file = rig.dir / "broker.properties"
        file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        if rig.spawn(
            "format",
            [*java, "kafka.tools.StorageTool", "format", "--cluster-id", "YmFycy1rYWZrYS1jaGVjaw", "--config", file],
        ).wait(60):
            raise RuntimeError(rig.said("format")[-300:])
        rig.spawn("broker", [*java, "kafka.Kafka", file])
        (rig.dir / "Driver.java").write_text(DRIVER)
        self.driver = rig.spawn(
            "driver",
            [*java, rig.dir / "Driver.java", self.address],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        until("the broker", lambda: self.order("brokers") == "1")

    def order(self, line):
        print(line, file=self.driver.stdin, flush=True)
        answer = self.driver.stdout.readline()
        if not answer.startswith("ok"):
            raise RuntimeError(f"Kafka answered `{line[:40]}` with {answer[:200]}")
        return answer[2:].strip()

    def create(self, topic, partitions=1):
        self.order(f"create {topic} {partitions}")

    def send(self, topic, key, value, partition=0, **headers):
        """A key or value is None, bytes, text, or else what JSON can spell. Returns the offset."""

        def word(part):
            return (
                "-"
                if part is None
                else (
                    part if isinstance(part, bytes) else (part if isinstance(part, str) else json.dumps(part)).encode()
                ).hex()
            )

        extra = "".join(f" {name} {word(part)}" for name, part in headers.items())
        return int(self.order(f"send {topic} {partition} {word(key)} {word(value)}{extra}"))


class Site:
    """One origin with a first table, a subscriber and a broker."""

    def __init__(self, rig):
        self.rig = rig
        (self.origin,) = rig.up()
        self.subscriber = Node(rig, "subscriber", "s1").start()
        self.kafka = Broker(rig)
        (rig.dir / "first.jsonl").write_text('{"key": "other", "tags": {"a": "1"}}\n')
        rig.must("publish", rig.dir / "first.jsonl", "--at", 0)
        self.subscriber.await_ready()

    def words(self, topic, mapping, *flags):
        file = self.rig.dir / f"{topic}.json"
        file.write_text(json.dumps(mapping))
        return [
            "ingest",
            "kafka",
            "--bootstrap-server",
            self.kafka.address,
            "--topic",
            topic,
            *(["--mapping", file] if mapping else []),
            *flags,
        ]

    def connect(self, topic, mapping, *flags, partitions=1):
        """Starts a connector, which logs under the topic's name, and waits for its sources."""
        process = self.rig.spawn(topic, [TM, *self.words(topic, mapping, *flags), "--origin", self.rig.urls()])
        until("the connector", lambda: process.poll() is not None or self.offset(topic, partitions - 1) is not None)
        if self.offset(topic, partitions - 1) is None:
            raise RuntimeError("the connector did not start: " + self.rig.said(topic)[-400:])
        return process

    def offset(self, topic, partition=0):
        sources = json.loads(call(self.origin.http, "/v1/sources")[1])["sources"]
        return next((each["offset"] for each in sources if f"{topic}-{partition}" in each.values()), None)

    def aside(self):
        return json.loads(call(self.origin.http, "/v1/set-aside")[1])["records"]

    def rows(self, *keys):
        """From the subscriber, once it has all that the origin has."""
        head = self.origin.read(*keys)["position"]
        until("the subscriber", lambda: self.subscriber.read(*keys)["position"] >= head)
        return self.subscriber.read(*keys)["rows"]

    def last_words(self, topic):
        return self.rig.said(topic).strip().splitlines()[-1]


class Registry:
    """Answers by id and by subject. A soft-deleted schema keeps its id, and its subject needs `deleted=true`."""

    def __init__(self, rig):
        self.ids, self.subjects, self.deleted, self.seen, self.status = {}, {}, set(), [], None
        port, registry = rig.port(), self
        self.url = f"http://127.0.0.1:{port}"

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                registry.seen.append(self.path)
                status, answer = registry.answer(self.path)
                body = json.dumps(answer).encode()
                self.send_response(status)
                self.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def answer(self, target):
        path, _, query = target.partition("?")
        steps = [urllib.parse.unquote(step) for step in path.split("/")[1:]]
        if self.status:
            return self.status, {"error_code": self.status, "message": "unavailable"}
        if steps[:2] == ["schemas", "ids"]:
            found = self.ids.get(int(steps[2]))
            return (200, found) if found else (404, {"error_code": 40403, "message": f"Schema {steps[2]} not found"})
        if (
            steps[0] == "subjects"
            and steps[1] in self.subjects
            and (steps[1] not in self.deleted or "deleted=true" in query)
        ):
            return 200, {
                "subject": steps[1],
                "version": 1,
                "id": self.subjects[steps[1]],
                **self.ids[self.subjects[steps[1]]],
            }
        return 404, {"error_code": 40401, "message": "Subject not found"}

    def add(self, number, schema, subject=None, references=()):
        """Takes an Avro schema, or a Protobuf file's descriptor. Returns how its records begin."""
        binary = isinstance(schema, bytes)
        self.ids[number] = (
            {"schemaType": "PROTOBUF", "schema": base64.b64encode(schema).decode()}
            if binary
            else {"schema": json.dumps(schema)}
        )
        if references:
            self.ids[number]["references"] = [{"name": name, "subject": name, "version": 1} for name in references]
        if subject:
            self.subjects[subject] = number
        return b"\0" + number.to_bytes(4, "big") + b"\0" * binary


def varint(number):
    number &= (1 << 64) - 1
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def avro(*values):
    """Longs, and texts or bytes behind their lengths."""

    def one(value):
        if isinstance(value, int):
            return varint(value << 1 ^ value >> 63)
        value = value.encode() if isinstance(value, str) else value
        return one(len(value)) + value

    return b"".join(map(one, values))


def record(name, **fields):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in fields.items()]}


def proto(*fields):
    """Pairs of a field's number and its value, which is a varint, a text or bytes."""

    def one(number, value):
        if isinstance(value, int):
            return varint(number << 3) + varint(value)
        value = value.encode() if isinstance(value, str) else value
        return varint(number << 3 | 2) + varint(len(value)) + value

    return b"".join(one(*field) for field in fields)


TYPES = {
    "double": 1,
    "float": 2,
    "int64": 3,
    "uint64": 4,
    "int32": 5,
    "bool": 8,
    "string": 9,
    "message": 11,
    "bytes": 12,
    "enum": 14,
}


def message(name, **fields):
    """A message's descriptor. A field's type is as in TYPES, followed by its name for a message or an enum."""

    def one(number, field, kind):
        kind, *named = kind.split()
        return proto((1, field), (3, number), (4, 1), (5, TYPES[kind]), *[(6, each) for each in named])

    return proto((1, name), *[(2, one(number, *field)) for number, field in enumerate(fields.items(), 1)])


def proto_file(package, messages=(), imports=(), enums={}, syntax="proto3"):
    """A file's descriptor."""
    kinds = [
        proto((1, name), *[(2, proto((1, symbol), (2, number))) for number, symbol in enumerate(symbols)])
        for name, symbols in enums.items()
    ]
    return proto(
        (1, "default"),
        (2, package),
        *[(3, each) for each in imports],
        *[(4, each) for each in messages],
        *[(5, each) for each in kinds],
        (12, syntax),
    )
