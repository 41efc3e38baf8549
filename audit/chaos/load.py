"""Plays one run: starts the fleet and its clients, strikes in turns of 50 s, and requires recovery after each."""

import dataclasses
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from ..record import now
from . import network, readers, writers
from ..support import until
from .attached import read_attached
from .faults import Nemesis, adopt
from .fleet import Fleet
from .node import CAPPED, FIRST_PORT, mount_tmpfs
from .java_writer import write_in_java
from .pipeline import Pipeline, export_placed
from .run import Run, Stage
from .standby import Standby
from .tail import Tail
from .watchers import watch

Jobs = list[Callable[[], object]]
TURN_SECONDS = 50
SMALL_JVM = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -Xms16m -Xmx128m"


def _writers(fleet: Fleet, table: str) -> Jobs:
    if table == "temp":
        return [partial(writers.create_and_drop, fleet, table)]
    options, sources = fleet.run.options, [writers.Source(fleet, table, "source", f"src-{i}") for i in (0, 1)]
    direct = [writers.Writer(fleet, table, "named", "w0"), writers.GeneratedWriter(fleet, table, "generated", "g0")]
    jobs: Jobs = [Tail(fleet, table).follow, *(writer.go for writer in [*direct, *sources])]
    if table == "ids" and options.feed:
        jobs += [partial(writers.prove_feed, fleet, table, sources), partial(writers.list_set_aside, fleet, table)]
    if table == options.bloated and options.bloat:
        jobs.append(partial(writers.bloat, fleet, table))
    return jobs


def _clients(fleet: Fleet) -> dict[str, Jobs]:
    """The threads of each process."""
    run, sidecars = fleet.run, fleet.sidecars
    placed = [table for table in run.lasting if fleet.servers and table not in run.built]
    return {
        **{f"write.{table}": _writers(fleet, table) for table in run.tables},
        **{f"build.{t}": [Pipeline(fleet, t, n).go for n in range(run.options.rivals)] for t in run.built},
        **{f"attached.{agent.name}": [partial(read_attached, agent)] for agent in fleet.agents},
        "jwriter": [partial(write_in_java, fleet)],
        "dumps": [partial(readers.take_dumps, fleet), *(partial(export_placed, fleet, t) for t in placed)],
        "watch": [partial(watch, node, table) for node in sidecars for table in run.tables],
        "read": [
            *(partial(readers.read_http, fleet, node) for node in [*sidecars, None, None]),
            *(partial(readers.read_redis, node) for node in sidecars),
            *(partial(readers.poll_readiness, node) for node in fleet.tight),
            partial(readers.read_statuses, fleet),
        ],
    }


def _work(run: Run, name: str, jobs: Jobs) -> None:
    first = name.startswith(("write", "build"))  # These begin before any host is ready.
    run.record_as(name)
    random.seed()
    os.nice(0 if first else 8)
    until(lambda: run.stage and (first or run.up.value or run.stage > Stage.LOAD), 200)
    threads = [run.thread(job) for job in jobs]
    until(lambda: run.stage == Stage.OVER, run.options.most_seconds() + 900)
    end = now() + 3
    for thread in threads:
        thread.join(max(0, end - now()))
    for child in run.children:
        child.kill()
    run.close_record()
    os._exit(0)


def _start(fleet: Fleet) -> "subprocess.Popen[bytes]":
    """Returns the process of the attached Java readers."""
    run, folder = fleet.run, fleet.run.folder
    (folder / "c").mkdir()
    (folder / "shm").mkdir()
    mount_tmpfs(folder / "shm")
    network.prepare(fleet.nodes)
    for origin in fleet.origins():
        origin.start()
    library = [f"OUT={folder}/c", f"{folder}/c/libtidemark.so"]
    subprocess.run(["make", "-s", "-j4", "-C", run.home / "clients/c", *library], check=True)
    javac = [f"{run.jdk}/bin/javac", "-proc:none", "-cp", run.class_path, "-d", str(folder / "app")]
    subprocess.run([*javac, *Path(__file__).parent.glob("java/*.java")], check=True)
    assert fleet.all_ready()
    for server in fleet.servers:
        server.start()
    for table in run.lasting[1:]:
        create = fleet.creation(table)
        assert until(lambda: fleet.origin().call(create, timeout=5)[0] == 200, 30)
    for table in run.built:  # The first build is stamped with position 0.
        assert until(lambda: fleet.origin().call("POST /v1/cuts?lifetime_ms=30000", table, timeout=5)[0] == 200, 30)
    for node in fleet.relays + fleet.hosts:
        node.start()
    run.enter(Stage.LOAD)
    shares = [word for agent in fleet.agents for word in (agent.name, agent.share)]
    with (folder / "record/attached.java.jsonl").open("w") as out, (folder / "attached.log").open("w") as log:
        java = run.spawn(["nice", "-n8", *run.java("Attached", run.options.tables, *shares)], stdout=out, stderr=log)
    assert until(lambda: all(node.ready() for node in fleet.sidecars), 90)
    for node in fleet.tight:
        node.cap = int(1.2 * sum(table["memory_bytes"] for table in node.ask("GET /v1/status")["tables"].values()))
        node.kill()
        shutil.rmtree(node.share or folder / "none", ignore_errors=True)
        node.start()
        assert until(node.ready, 90)
    for i in range(run.options.crowd):
        port = FIRST_PORT + 200 + 2 * i
        words = ["--dir", folder / f"crowd/{i}", "--name", f"c{i}", "--origin", fleet.urls()]
        words += ["--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 1}"]
        words += ["--table", ["default", "default:0/2", "default:1/2", "default:1/4"][i % 4]]
        env, nowhere = run.env | run.credentials(f"c{i}") | {"TIDEMARK_JAVA_OPTS": SMALL_JVM}, subprocess.DEVNULL
        run.spawn([run.tidemark(), "subscriber", *words], stdout=nowhere, stderr=nowhere, env=env)
        time.sleep(0.3)
    if run.options.narrow:
        network.narrow(fleet.origins(), run.options.narrow)
    return java


def _strike(fleet: Fleet, turn: int, end: float) -> None:
    run, calm = fleet.run, threading.Event()
    nemeses = [("origin", 0), ("relay", 0), ("host", 0), ("host", 1)] + [("origin", 1)] * run.options.second
    nemeses += [("server", n) for n in range(1 + run.options.second) if fleet.servers]
    threads = [run.thread(Nemesis(fleet, role, n, turn, calm).go) for role, n in nemeses if getattr(run.options, role)]
    while now() < end:
        time.sleep(0.5)
        fleet.revive()
    calm.set()
    for thread in threads:
        thread.join(200)


def _upgrade_the_rest(fleet: Fleet) -> None:
    for node in fleet.origins() + fleet.relays + fleet.sidecars:
        if node.former.value and node.process:
            fleet.all_ready()
            t0, role = now(), "host" if node in fleet.hosts else node.role
            fleet.run.note("upgrade", node.name)
            node.process.terminate()
            node.process.wait(30)
            node.process = None
            node.start()
            until(node.ready, 40)
            fleet.run.add("healed", what="term", nodes=[node.name], role=role, t0=t0)


def _awaits_features(fleet: Fleet) -> bool:
    """Whether an upgrade has yet to enable the new formats, for which a leader may listen for ten minutes."""
    run = fleet.run
    if not run.options.former:
        return False
    features = [
        each for table in run.lasting for each in fleet.origin().ask("GET /v1/fleet", table).get("features", [{}])
    ]
    run.note("features", [each.get("enabled") for each in features])
    return any(node.former.value for node in fleet.nodes) or not all(each.get("enabled") for each in features)


def _require_recovery(fleet: Fleet, final: bool) -> None:
    """Every sidecar must reach the head by itself. At the end it must also be on the newest version."""
    run, t0 = fleet.run, now()
    goals: dict[str, int | None] = {}

    def behind() -> list[Any]:
        fleet.revive()
        late = []
        for table in run.tables if final else run.lasting:
            head = fleet.origin().ask("POST /v1/read", table, {"keys": ["last"]}).get("position")
            goal = goals[table] = goals.get(table) or head
            versions = fleet.origin().ask("GET /v1/versions", table).get("versions", [])
            newest = max((each["version"] for each in versions), default=None)
            for node in [n for n in fleet.sidecars if final or not run.options.cap or n.name not in CAPPED]:
                status = node.ask("GET /v1/status", table)
                level = goal is not None and status.get("state") == "live" and (status.get("position") or 0) >= goal
                if not level or final and status.get("version") != newest:
                    late.append(
                        [node.name, table, goal, newest, *map(status.get, ("state", "version", "position", "reason"))]
                    )
        return late

    if not until(lambda: not behind(), 15) and run.era.value:
        adopt(fleet)
    if not until(lambda: not behind(), 50) and (late := behind()):
        run.add(
            "stuck", what="hosts", status=late, rollouts=[fleet.origin().ask("GET /v1/rollout", t) for t in run.built]
        )
        run.note("STUCK", late)
    else:
        run.add("level", t0=t0)
        run.note("level")


def _finish(fleet: Fleet, standby: Standby | None) -> None:
    run = fleet.run
    run.enter(Stage.LAST_BUILDS)
    if not until(lambda: int(run.pipelines_done.value) == len(run.built) * run.options.rivals, 150):
        run.add("stuck", what="pipelines", status="a last sound build was not published")
    _require_recovery(fleet, final=True)
    run.enter(Stage.NO_WRITES)
    time.sleep(2)
    _require_recovery(fleet, final=True)
    fleet.all_ready("server")
    if standby:
        standby.compare()
    run.add("end")
    for node in fleet.sidecars:
        for table in run.tables:
            readers.dump(node, table)
    time.sleep(1)
    run.enter(Stage.NO_READS)
    time.sleep(1.5)
    run.enter(Stage.OVER)


def play(run: Run) -> None:
    fleet, options, fork = Fleet(run), run.options, multiprocessing.get_context("fork")
    if options.tls:
        holders = [f"{node.name}={'subscriber' if node in fleet.hosts else node.role}" for node in fleet.nodes]
        run.make_credentials(["origin", *holders, *(f"c{i}=subscriber" for i in range(options.crowd))])
    workers = [fork.Process(target=_work, name=name, args=(run, name, jobs)) for name, jobs in _clients(fleet).items()]
    for worker in workers:
        worker.start()
    run.record_as("main", buffering=1)
    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, lambda *_: sys.exit(2))
    signal.alarm(options.most_seconds() + 480)
    try:
        run.add("begin", wall=time.time() - now(), options=dataclasses.asdict(options), t0=run.began)
        attached = _start(fleet)
        finish, turn, run.up.value = now() + options.seconds, 0, 1
        run.note("up")
        standby = Standby(fleet) if options.standby else None
        if standby:
            run.thread(standby.go)
        for table in run.lasting if options.place_at else []:
            run.thread(fleet.place, table)
        while now() < finish:
            _strike(fleet, turn := turn + 1, min(finish, now() + TURN_SECONDS))
            upgrading = _awaits_features(fleet)
            if run.age() > options.upgrade_at + 30:
                _upgrade_the_rest(fleet)
            if upgrading:
                finish = max(finish, now() + TURN_SECONDS + 20)
            if now() < finish:
                _require_recovery(fleet, final=False)
        _finish(fleet, standby)
        for worker in workers:
            worker.join(8)
            if worker.exitcode:
                run.add("died", node=worker.name, exit=worker.exitcode)
        if attached.poll() is not None:
            run.add("died", node="attached java", exit=attached.returncode)
        run.note("end")
    finally:
        run.enter(Stage.OVER)
        for child in run.children:
            child.kill()
        for worker in workers:
            worker.join(5)
            worker.kill()
