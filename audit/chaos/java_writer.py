"""Feeds the Java `Writer`s of Sender.java, and records their answers."""

import itertools
import subprocess
import threading

from ..model import Change
from ..support import parsed, until
from .fleet import Fleet
from .writers import Sender


def _words(change: Change) -> str:
    words = [change["op"], change["key"], change.get("ttl", change.get("expires", ""))]
    words += [*itertools.chain(*change.get("tags", {}).items()), *change.get("names", [])]
    return " ".join(map(str, words + ([change["name"], change["by"]] if "by" in change else [])))


def write_in_java(fleet: Fleet) -> None:
    run, lock = fleet.run, threading.Lock()
    with (run.folder / "writer.log").open("ab") as log:
        java = run.spawn(run.java("Sender", fleet.urls()), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
    assert java.stdin and java.stdout
    requests, answers = java.stdin, java.stdout
    waiting: set[str] = set()

    def record_answers() -> None:
        for line in answers:
            answer = parsed(line)
            run.add(**answer)
            waiting.discard(answer["id"])

    def send(table: str) -> None:
        sender, numbers = Sender(fleet, table, "java", "java"), itertools.count()
        while sender.traffic.pace():
            with run.in_one_era():
                ids = [f"java-{table}-{next(numbers)}" for _ in range(sender.dice.choice([1, 1, 1, 6]))]
                for write_id in ids:
                    changes = sender.traffic.write(write_id)
                    sender.announce(write_id, changes)
                    waiting.add(write_id)
                    with lock:
                        requests.write("\t".join([table, write_id, *map(_words, changes)]).encode() + b"\n")
                        requests.flush()
                if "rewind" in run.options.origin:
                    until(lambda: waiting.isdisjoint(ids), 60)

    recorder = run.thread(record_answers)
    for thread in [run.thread(send, table) for table in run.lasting]:
        thread.join()
    requests.close()
    recorder.join(35)
    java.kill()
