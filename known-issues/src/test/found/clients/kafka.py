"""Real Kafka brokers of the version in the pom. Maven fetches them, unless KAFKA_LIB names a folder with the jars."""
import json, os, subprocess
from pathlib import Path

from rig import DIR, ENV, HERE, PORTS, PROCS, file, java, must, spawn


def jars():
    if lib := os.environ.get("KAFKA_LIB"):
        return lib
    version = Path("pom.xml").read_text().split("<kafka.version>")[1].split("<")[0]
    pom = file(
        "jars/pom.xml",
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>"
        "<dependencies><dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId>"
        f"<version>{version}</version></dependency></dependencies></project>",
    )
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    subprocess.run(
        ["mvn", "-q", "-B", goal, "-DoutputDirectory=lib"], cwd=pom.parent, capture_output=True, timeout=200, check=True
    )
    return pom.parent / "lib"


class Driver:
    def __init__(s, k):
        s.p = k.launch(
            "driver", HERE / "Driver.java", k.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def order(s, *words, ok=True):
        print(*words, sep="\t", file=s.p.stdin, flush=True)
        answer = s.p.stdout.readline()
        if ok and not answer.startswith("ok"):
            raise RuntimeError(f"Kafka answered {words[0]} with {answer[:200]}")
        return answer[2:].strip()

    def send(s, change, partition=0, topic="tags", millis="", key="", txn="", wait=True):
        value = change if isinstance(change, str) else json.dumps(change)
        answer = s.order("send" if wait else "post", txn, topic, partition, millis, key, value)
        return int(answer) if wait else None


class Kafka:
    """Brokers 1 to n. With several, node 0 is the controller alone."""

    def __init__(s, n=1, **more):
        s.java, s.ports, s.p, s.files = [*java(), "-cp", f"{jars()}/*"], {i: next(PORTS) for i in range(n + 1)}, {}, {}
        s.address, voter = ",".join(f"127.0.0.1:{s.ports[i]}" for i in range(1, n + 1)), int(n == 1)
        controller = f"127.0.0.1:{s.ports[0]}"
        for i in range(voter, n + 1):
            settings = {
                "node.id": i,
                "process.roles": ",".join(["broker"] * (i > 0) + ["controller"] * (i == voter)),
                "listeners": ",".join(
                    [f"PLAINTEXT://127.0.0.1:{s.ports[i]}"] * (i > 0) + [f"CONTROLLER://{controller}"] * (i == voter)
                ),
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": f"{voter}@{controller}",
                "log.dirs": DIR / f"broker{i}",
                "offsets.topic.replication.factor": min(n, 3),
                "offsets.topic.num.partitions": 1,
                "transaction.state.log.replication.factor": min(n, 3),
                "transaction.state.log.min.isr": min(n, 2),
                "transaction.state.log.num.partitions": 2,
                "group.initial.rebalance.delay.ms": 0,
                "log.cleaner.dedupe.buffer.size": 8 << 20,
                "log.cleaner.backoff.ms": 500,
                "log.retention.check.interval.ms": 1000,
                "log.initial.task.delay.ms": 1000,
                "log.index.size.max.bytes": 1 << 16,
                **more,
            }
            s.files[i] = file(f"broker{i}.properties", "".join(f"{name}={value}\n" for name, value in settings.items()))
        for p in [
            s.launch(
                "format", "kafka.tools.StorageTool", "format", "--cluster-id", "dGlkZW1hcmstYnVpbGRzMQ", "--config", f
            )
            for f in s.files.values()
        ]:
            if p.wait(90):
                raise RuntimeError((DIR / "format.log").read_text()[-400:])
        for i in s.files:
            s.start(i)
        s.driver = Driver(s)
        s.order, s.send = s.driver.order, s.driver.send
        s.wait(n)

    def wait(s, n):
        must("the brokers", lambda: s.order("brokers", ok=False) == str(n), 120)

    def launch(s, name, *a, **more):
        with open(DIR / f"{name}.log", "ab") as log:
            PROCS.append(subprocess.Popen([*s.java, *map(str, a)], **{"stdout": log, "stderr": log, **more}, env=ENV))
        return PROCS[-1]

    def start(s, i=1):
        s.p[i] = s.launch(f"broker{i}", "kafka.Kafka", s.files[i])

    def stop(s, i=1):
        s.p[i].terminate()
        s.p[i].wait(90)

    def kill(s, i=1):
        s.p[i].kill()
        s.p[i].wait()

    def words(s, *flags, topic="tags"):
        return ["ingest", "kafka", "--bootstrap-server", s.address, "--topic", topic, *flags]

    def connector(s, c, *flags, topic="tags", name="connector"):
        return spawn(name, *s.words(*flags, topic=topic), "--origin", c.urls)


def offsets(c, table=None):
    return {each["name"]: each["offset"] for each in c.o.get("/v1/sources", table).get("sources", [])}


def aside(c, table=None):
    return c.o.get("/v1/set-aside", table).get("records", [])
