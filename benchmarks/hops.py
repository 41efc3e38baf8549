"""Where each change's microseconds go until the last host shows it, from the notes of stream/Stamps.java."""

import array
import itertools
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from stalls import SAFEPOINT

OFFERED, TAKEN, SENT, READ, PARSED, PROPOSED, APPENDED, WRITING, SYNCED, ACKED, APPLYING, BATCH = range(12)
FRAME, SHOWN, DECRYPTED, STOOD, LEADING, DUE = range(12, 18)
NAMES = "late writer socket leader parse check follower disk sync ack commit apply relay host decode show".split()
NEVER = 1 << 62


class Process:
    def __init__(self, file: Path) -> None:
        self.name, pid, _ = file.name.split(".")
        words, notes = array.array("q", file.read_bytes()), defaultdict(list)
        for hop, nanos, key in itertools.takewhile(lambda note: note[1], zip(*[iter(words)] * 3)):
            notes[hop].append((nanos, key))
        self.times: dict[int, list[int]] = defaultdict(list)
        self.keys: dict[int, list[int]] = defaultdict(list)
        for hop, each in notes.items():
            each.sort()
            self.times[hop], keys = [nanos for nanos, _ in each], [key for _, key in each]
            self.keys[hop] = keys if hop in (PARSED, PROPOSED) else list(itertools.accumulate(keys, max))
        log = file.with_name(f"{pid}.pauses").read_text()
        self.pauses = [(int(end) - int(total), int(end)) for end, _, total in SAFEPOINT.findall(log)]

    def reached(self, hop: int, key: int) -> int:
        i = bisect_left(self.keys[hop], key)
        return self.times[hop][i] if i < len(self.times[hop]) else NEVER

    def last_by(self, hop: int, nanos: int) -> tuple[int, int]:
        i = bisect_right(self.times[hop], nanos) - 1
        return (self.times[hop][i], self.keys[hop][i]) if i >= 0 else (NEVER, 0)

    def next_from(self, hop: int, nanos: int, keys: range = range(1)) -> int:
        i = bisect_left(self.times[hop], nanos)
        soon = zip(self.times[hop][i : i + 50], self.keys[hop][i : i + 50])
        return next((time for time, key in soon if key in keys), NEVER)


class Hops:
    def __init__(self, folder: Path) -> None:
        self.all = [Process(file) for file in folder.glob("*.stamps")]
        [self.driver], self.origins, self.relays, self.hosts = (
            [each for each in self.all if each.name.startswith(role)] for role in ("driver", "origin", "relay", "subs")
        )

    def ways(self, start: float, end: float) -> Iterator[list[int]]:
        """For each write in a time with no election, when it passed each hop."""
        driver = self.driver
        leader = max(self.origins, key=lambda each: sum(start < time < end for time in each.times[READ]))
        for due, position in zip(driver.times[DUE], driver.keys[DUE]):
            if not start <= due < end:
                continue
            way = [due, driver.reached(OFFERED, position), driver.reached(TAKEN, position)]
            way.append(driver.next_from(SENT, way[-1]))
            number = bisect_left(driver.keys[TAKEN], position) + 1
            parsed = leader.next_from(PARSED, way[-1], range(number, number + 50))
            way += [leader.last_by(READ, parsed)[0], parsed]
            way.append(leader.next_from(PROPOSED, parsed, range(number, number + 50)))
            batch = leader.reached(BATCH, position)
            applying, index = leader.last_by(APPLYING, batch)
            follower = min(set(self.origins) - {leader}, key=lambda each: each.reached(SYNCED, index))
            way += [follower.reached(hop, index) for hop in (APPENDED, WRITING, SYNCED)]
            way += [leader.reached(ACKED, index), applying, batch]
            way.append(min(relay.reached(FRAME, position) for relay in self.relays))
            host = max(self.hosts, key=lambda each: each.reached(SHOWN, position))
            frame = host.reached(FRAME, position)
            way += [host.last_by(DECRYPTED, frame)[0], frame, host.reached(SHOWN, position)]
            if max(way) < NEVER:
                yield way

    def describe(self, start_seconds: float, end_seconds: float) -> str:
        """Each hop's median and its mean over the slowest 1%, then what held up the slowest changes."""
        ways = sorted(self.ways(start_seconds * 1e9, end_seconds * 1e9), key=lambda way: way[0] - way[-1])
        if not ways:
            return "no change was traced"
        spans = [[b - a for a, b in zip(way, way[1:])] + [way[-1] - way[0]] for way in ways]
        cells, slowest = [], max(3, len(ways) // 100)
        for name, each in zip([*NAMES, "ALL"], zip(*spans)):
            cells.append(f"{name} {sorted(each)[len(each) // 2] // 1000}/{sum(each[:slowest]) // slowest // 1000}")
        worst: dict[int, str] = {}
        for way, span in zip(ways, spans):
            if len(worst) < 4 and way[0] // 10**9 not in worst:
                worst[way[0] // 10**9] = self.blame(way, span)
        return " ".join(cells) + "\n    worst: " + "; ".join(worst.values())

    def election(self, start_seconds: float, end_seconds: float) -> str:
        """The ms from when the most delayed change was due, until each step of the election that it waited for."""
        due, position = max(
            (
                each
                for each in zip(self.driver.times[DUE], self.driver.keys[DUE])
                if start_seconds - 1 < each[0] / 1e9 < end_seconds
            ),
            key=lambda each: max(host.reached(SHOWN, each[1]) for host in self.hosts) - each[0],
        )
        heir = min(self.origins, key=lambda each: each.next_from(LEADING, due))
        leading = heir.next_from(LEADING, due)
        steps = {
            "heard": heir.last_by(APPENDED, leading)[0],
            "stood": heir.next_from(STOOD, due),
            "leading": leading,
            "parsed": heir.next_from(PARSED, leading, range(NEVER)),
            "proposed": heir.next_from(PROPOSED, leading, range(1, NEVER)),
            "saved": heir.reached(BATCH, position),
            "relay": min(relay.reached(FRAME, position) for relay in self.relays),
            "shown": max(host.reached(SHOWN, position) for host in self.hosts),
        }
        return " ".join(f"{name} {(time - due) / 1e6:.0f}" for name, time in steps.items() if time < NEVER)

    def blame(self, way: list[int], span: list[int]) -> str:
        paused: Counter[str] = Counter()
        for process in self.all:
            for start, end in process.pauses:
                role = process.name.split("-")[0]
                paused[role] = max(paused[role], min(end, way[-1]) - max(start, way[0]))
        longest = sorted(zip(span, NAMES), reverse=True)[:2]
        pauses = [(nanos, f"{role} paused") for role, nanos in paused.items() if nanos > 500_000]
        return f"{span[-1] / 1e6:.1f} = " + ", ".join(f"{name} {nanos / 1e6:.1f}" for nanos, name in longest + pauses)
