#!/usr/bin/env python3
"""Kafka loses records that a job has read, and gives their offsets to others. The job's stamp creates the source.
The first connector must ask, also if the table has since been restored or taken over by a standby.
--epochs puts leader_epochs in the stamp. Needs Maven, for Kafka."""
import json, shutil, sys

from broker import Broker
from kafkarig import CONTROL, Node, call, run, until


class Lone(Node):
    def __init__(self, rig, name, *flags):
        super().__init__(rig, "origin", name, flags)
        self.start()
        until(name, self.status)

    def must(self, *words):
        return self.rig.must(*words, origin=self.url)


def main(rig):
    kafka, disk = Broker(rig), rig.dir / "broker/tags-0"
    broker = [next(process for process in rig.processes if "kafka.Kafka" in process.args)]

    def restart(meanwhile):
        broker[0].terminate()
        broker[0].wait()
        meanwhile()
        broker[0] = rig.spawn("broker", broker[0].args)

    def send(prefix):
        for i in range(5):
            last = kafka.send("tags", "k", {"op": "put", "key": f"{prefix}{i}", "tags": {"a": "1"}})
        return last

    kafka.create("tags")
    send("old")
    shutil.copytree(disk, rig.dir / "copy")
    assert send("lost") == 9
    if not CONTROL:
        restart(lambda: (shutil.rmtree(disk), shutil.copytree(rig.dir / "copy", disk)))
        assert send("new") == 9
    (build := rig.dir / "build").mkdir()
    keys = [f"{prefix}{i}" for prefix in ("old", "lost") for i in range(5)]
    (build / "rows.jsonl").write_text("".join(json.dumps({"key": key, "tags": {"a": "1"}}) + "\n" for key in keys))
    stamp = {"next_offsets": {"tags-0": 10}} | ({"leader_epochs": {"tags-0": 0}} if "--epochs" in sys.argv else {})
    (build / "_stamp.json").write_text(json.dumps(stamp))
    (first,) = rig.up()
    early = Lone(rig, "early-standby", "--await-restore")
    rig.must("publish", build)
    host = Node(rig, "subscriber", "s1").start().await_ready()
    rig.must("backup", "--to", rig.dir / "restored-files")
    rig.must("backup", "--subscriber", host.url, "--to", rig.dir / "from-a-host-files")
    clusters = [first, early]
    for name in "restored", "from-a-host":
        clusters.append(Lone(rig, name, "--await-restore"))
        clusters[-1].must("restore", "--from", rig.dir / f"{name}-files")
    early.must("follow", "--from", first.url, "--until-end")
    rig.cli("sources", "retire", "tidemark.followed", origin=early.url)
    wrong = []
    for origin in clusters:
        print(origin.name, call(origin.http, "/v1/sources")[1].decode().strip())
        words = ["ingest", "kafka", "--bootstrap-server", kafka.address, "--topic", "tags", "--group", origin.name]
        done = rig.cli(*words, "--until-end", origin=origin.url)
        has = origin.read("new0")["rows"][0]
        print(origin.name, done.returncode, has, (done.stdout + done.stderr).strip()[-300:], flush=True)
        if done.returncode if CONTROL else not (done.returncode or has):
            wrong.append(origin.name)
    return (
        not wrong,
        f"expected each connector to {'pass' if CONTROL else 'ask, or save the new records'}, got wrong: {wrong}",
    )


run(main)
