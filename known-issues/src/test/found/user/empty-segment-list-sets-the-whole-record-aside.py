"""A topic has users' consent and their lists of segments. The mapping sets the consent, and a tag with a `ttl` for each
segment, by `${segments:each}`. One user withdraws consent and has no segments, and another's list repeats an id. Both
records must be saved. In the control both lists have distinct ids. It fetches a Kafka broker with Maven."""

import json
import subprocess
from pathlib import Path

from rig import CONTROL, DIR, PORTS, PROCS, file, run
from story import Site

SEND = """
import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

public class Send {
  public static void main(String[] args) throws Exception {
    try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", args[0]), new StringSerializer(), new StringSerializer())) {
      for (int i = 1; i < args.length; i++) producer.send(new ProducerRecord<>("profiles", args[i])).get();
    }
  }
}
"""
MAPPING = [
    {"op": "set_tags", "key": "${user}", "tags": {"consent": "${consent}"}},
    {"op": "set_tags", "key": "${user}", "tags": {"seg:${segments:each}": ""}, "ttl": "30d"},
]


def kafka(*records):
    """Starts a broker with these records in `profiles`, and returns its address."""
    version = Path("pom.xml").read_text().split("<kafka.version>")[1].split("<")[0]
    pom = file(
        "kafka/pom.xml",
        "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies><dependency>"
        f"<groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>{version}</version></dependency></dependencies></project>",
    )
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
    subprocess.run(["mvn", "-q", "-B", goal, "-DoutputDirectory=lib"], cwd=pom.parent, check=True, capture_output=True)
    home = subprocess.check_output(
        ["bash", "-c", 'source bin/common.sh; find_jdk; echo "$JAVA_HOME"'], text=True
    ).strip()
    java = [
        f"{home}/bin/java",
        "-Xmx400m",
        "-XX:TieredStopAtLevel=1",
        f"-Djava.io.tmpdir={DIR}",
        "-cp",
        f"{pom.parent}/lib/*",
    ]
    address, controller = f"127.0.0.1:{next(PORTS)}", f"127.0.0.1:{next(PORTS)}"
    settings = file(
        "kafka/broker.properties",
        f"node.id=1\nprocess.roles=broker,controller\nlisteners=PLAINTEXT://{address},CONTROLLER://{controller}\n"
        f"controller.listener.names=CONTROLLER\ncontroller.quorum.voters=1@{controller}\nlog.dirs={pom.parent}/data\n"
        "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1\ngroup.initial.rebalance.delay.ms=0\n"
        "log.cleaner.dedupe.buffer.size=8388608\n",
    )
    subprocess.run(
        [*java, "kafka.tools.StorageTool", "format", "--cluster-id", "YmFycy1rYWZrYS1jaGVjaw", "--config", settings],
        check=True,
        capture_output=True,
    )
    PROCS.append(
        subprocess.Popen([*java, "kafka.Kafka", settings], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    subprocess.run(
        [*java, file("Send.java", SEND), address, *map(json.dumps, records)], check=True, capture_output=True
    )
    return address


def scenario():
    site = Site()
    lists = {"u1": [16], "u2": [17, 18]} if CONTROL else {"u1": [], "u2": [17, 17, 18]}
    address = kafka(*[{"user": user, "consent": "no", "segments": segments} for user, segments in lists.items()])
    ingest = [
        "ingest",
        "kafka",
        "--bootstrap-server",
        address,
        "--topic",
        "profiles",
        "--mapping",
        file("mapping.json", json.dumps(MAPPING)),
    ]
    site.cli(*ingest, "--start-at", "earliest")
    site.cli(*ingest, "--until-end", ok=False)
    site.cli("set-aside")
    want = {
        user: {**site.rows[user], "consent": "no", **{f"seg:{each}": "" for each in segments}}
        for user, segments in lists.items()
    }
    got = {user: site.row(user) for user in lists}
    return got == want, f"expected {want}, got {got}"


run(scenario)
