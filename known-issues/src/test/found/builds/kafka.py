"""One real Kafka broker of the version in the pom. Maven fetches it, unless KAFKA_LIB names a folder with its jars."""

import json
import os
import subprocess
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


class Kafka:
    def __init__(s):
        port = next(PORTS)
        s.address, controller, s.data = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}", DIR / "broker"
        s.java = [*java(), "-cp", f"{jars()}/*"]
        settings = {
            "node.id": 1,
            "process.roles": "broker,controller",
            "listeners": f"PLAINTEXT://{s.address},CONTROLLER://{controller}",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"1@{controller}",
            "log.dirs": s.data,
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
            "group.initial.rebalance.delay.ms": 0,
            "log.cleaner.dedupe.buffer.size": 8 << 20,
            "log.index.size.max.bytes": 1 << 16,
        }
        s.settings = file("broker.properties", "".join(f"{name}={value}\n" for name, value in settings.items()))
        if s.launch(
            "kafka.tools.StorageTool", "format", "--cluster-id", "dGlkZW1hcmstYnVpbGRzMQ", "--config", s.settings
        ).wait(90):
            raise RuntimeError((DIR / "broker.log").read_text()[-400:])
        s.driver = s.launch(HERE / "Driver.java", s.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        s.start()

    def launch(s, *a, **more):
        with open(DIR / "broker.log", "ab") as log:
            PROCS.append(subprocess.Popen([*s.java, *map(str, a)], **{"stdout": log, "stderr": log, **more}, env=ENV))
        return PROCS[-1]

    def start(s):
        s.p = s.launch("kafka.Kafka", s.settings)
        must("the broker", lambda: s.order("brokers", ok=False) == "1", 120)

    def stop(s):
        s.p.terminate()
        s.p.wait(90)

    def kill(s):
        s.p.kill()
        s.p.wait()

    def order(s, *words, ok=True):
        print(*words, sep="\t", file=s.driver.stdin, flush=True)
        answer = s.driver.stdout.readline()
        if ok and not answer.startswith("ok"):
            raise RuntimeError(f"Kafka answered {words[0]} with {answer[:200]}")
        return answer[2:].strip()

    def send(s, change, partition=0, topic="tags", millis=""):
        """Returns the record's offset."""
        return int(s.order("send", topic, partition, millis, json.dumps(change)))

    def words(s, *flags, topic="tags"):
        return ["ingest", "kafka", "--bootstrap-server", s.address, "--topic", topic, *flags]

    def connector(s, c, *flags, topic="tags", name="connector"):
        return spawn(name, *s.words(*flags, topic=topic), "--origin", c.urls)


def offsets(c):
    return {each["name"]: each["offset"] for each in c.o.get("/v1/sources").get("sources", [])}


def aside(c):
    return c.o.get("/v1/set-aside").get("records", [])
