#!/usr/bin/env python3
"""Random builds, writes, holds, vetoes and rollbacks, compared with a model that was written from the manual alone.

Each seed has its own table on one origin, one sidecar and one reviewing bidder. Every state that the sidecar dumps, and every
export, must equal the model's for that version and position. The seed fixes the choices, but not the timing.
Usage, from a checkout's root: [SEED | FIRST-LAST]... [--control] [--plain-days]. With --control, jobs only copy what they read.
With --plain-days, the counters that jobs reset have no deadline. With --placed, four table servers hold the tables.
With --parts, two commands upload each build.
"""
import http.client, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time, traceback
from collections import Counter, namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TM, BASE, CONTROL = str(Path.cwd() / "bin/tidemark"), int(os.environ.get("PORT_BASE", 12000)), "--control" in sys.argv
RANGES = [word.split("-") for word in sys.argv[1:] if word[0].isdigit()] or [[1, 9]]
SEEDS = [seed for ends in RANGES for seed in range(int(ends[0]), int(ends[-1]) + 1)]
PLAIN_DAYS, PLACED, PARTS = "--plain-days" in sys.argv, "--placed" in sys.argv, 1 + ("--parts" in sys.argv)
STORIES, LANES = int(os.environ.get("STORIES", 6)), 3
ORIGIN, SIDECAR = BASE + 1, BASE + 3
URL, JVM = f"http://127.0.0.1:{ORIGIN}", "-XX:TieredStopAtLevel=1 -Xms64m -Xmx512m"
ENV = {k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK_")} | {"TIDEMARK_JAVA_OPTS": JVM}
DIR, PROCESSES, SEEN = Path(tempfile.mkdtemp(prefix="builds-model-")), [], Counter()
KINDS = ["whole published", "changed-only published", "by offsets published", "holds", "vetoes", "rollbacks"]

KEYS, SOURCES = [f"k{i}" for i in range(24)], ["feed-0", "feed-1", "feed-2"]
# Only these rows get `cap`, a counter whose window lasts seconds. Jobs never reset it, which is a known issue.
CAPPED = KEYS[:10]
TEXTS, COUNTERS, FAR = ["a", "b", "seg"], ["n", "day", "cap"], int(time.time()) + 7 * 86400
FALLS = {"n": [-1], "day": [-1], "cap": [-1]}
# Rows that nothing changes keep the size check quiet.
BALLAST = {f"ballast{i}": {"a": ("x" * 20, None)} for i in range(60)}
BIDDER = """
import io.tidemark.client.Subscriber;

void main(String[] a) throws Exception {
  String[] tables = a[3].split(",");
  var host = Subscriber.builder().origins(a[0]).name("bidder").listen(a[1]).directory(Path.of(a[2])).tables(tables);
  for (String table : tables) {
    host.review(table, view -> view.get("poison") == null ? Optional.empty() : Optional.of("poison"));
  }
  host.start();
  Thread.sleep(Long.MAX_VALUE);
}
"""

# The model. A table maps keys to rows, and a row maps names to (value, deadline).

Entry = namedtuple("Entry", "position time source offset change")
# `lineage` is the whole build that a version comes from, and then the changed-only builds on top of it.
Version = namedtuple("Version", "position table lineage")
Build = namedtuple("Build", "number position tags deleted")
Cut = namedtuple("Cut", "stamp base table")


class Broken(Exception):
    pass


def unexpired(row, now):
    left = {name: tag for name, tag in (row or {}).items() if tag[1] is None or tag[1] > now}
    return left if left or row == {} else None


def changed(row, entry):
    change, row = entry.change, unexpired(row, entry.time)
    op, deadline = change["op"], change.get("expires")
    if op == "delete":
        return None
    if op == "remove_tags":
        return row and {name: tag for name, tag in row.items() if name not in change["names"]}
    row = {} if op == "put" else dict(row or {})
    if op == "increment":
        value, deadline = row.get(change["name"], (0, deadline))
        return row | {change["name"]: (str(int(value) + change["by"]), deadline)}
    return row | {name: (value, deadline) for name, value in change["tags"].items()}


def replay(table, entries):
    table = dict(table)
    for entry in entries:
        table[entry.change["key"]] = changed(table.get(entry.change["key"]), entry)
    return {key: row for key, row in table.items() if row is not None}


def overwrites(change, name):
    return change["op"] in ("put", "delete") or name in change.get("tags", change.get("names", ()))


def merged_tag(name, built, read, logged, entries, includes):
    """stamps.md, "How a build and the log are merged". `read` is the tag before the job's correction, and `logged` the log's."""
    entries = [e for e in entries if overwrites(e.change, name) or e.change.get("name") == name]
    last = max((i for i, e in enumerate(entries) if overwrites(e.change, name)), default=-1)
    if last >= 0 and not includes(entries[last]):
        return logged
    increments = entries[last + 1 :]
    if name != "cap":
        row = {name: built} if built else {}
        for entry in increments:
            row = row if includes(entry) else changed(row, entry)
        return row.get(name)
    # expiry.md: the sum of the last window's increments, plus whatever the job added to those that it read.
    window = []
    for entry in increments:
        window = window + [entry] if window and entry.time < window[0].change["expires"] else [entry]
    if logged and built and any(map(includes, window)):
        return str(int(logged[0]) + int(built[0]) - int(read[0])), logged[1]
    return logged


def merged(built, read, logged, log, includes):
    table = dict(built)
    for key in KEYS:
        entries = [e for e in log if e.change["key"] == key]
        deciding = [e for e in entries if e.change["op"] != "remove_tags"][-1:]
        exists = key in (built if all(map(includes, deciding)) else logged)
        rows = [side.get(key, {}) for side in (built, read, logged)]
        tags = {
            name: merged_tag(name, *(row.get(name) for row in rows), entries, includes) for name in TEXTS + COUNTERS
        }
        table[key] = {name: tag for name, tag in tags.items() if tag} if exists else None
    return replay(table, [])


def keeping(table, built, builds, newest, left_by):
    """stamps.md, "Versions published since the cut". `left_by` gives a build's own table, with the log applied."""
    table = dict(table)
    for key in {key for build in builds for key in build.tags}:
        names, theirs = {name for build in builds for name in build.tags.get(key, ())}, newest.get(key)
        if key not in built:
            table[key] = left_by(max(build.number for build in builds if key in build.tags)).get(key)
        elif key not in table or any(key in build.deleted for build in builds):
            table[key] = theirs
        else:
            ours = {name: tag for name, tag in table[key].items() if name not in names}
            table[key] = ours | {name: tag for name, tag in (theirs or {}).items() if name in names}
    return replay(table, [])


# The real system.


def call(port, path, body=None, method=None):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, body and json.dumps(body))
        answer = connection.getresponse()
        return answer.status, [json.loads(line) for line in answer.read().splitlines() if line[:1] == b"{"]
    except (OSError, http.client.HTTPException) as failure:
        return 0, [repr(failure)]
    finally:
        connection.close()


def until(what, test, limit=60):
    end = time.monotonic() + limit
    while not (value := test()):
        if time.monotonic() > end:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)
    return value


def spawn(name, *words):
    with open(DIR / f"{name}.out", "wb") as out, open(DIR / f"{name}.log", "wb") as log:
        process = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=out, stderr=log, env=ENV)
    PROCESSES.append(process)
    return process


def parsed(lines):
    return {l["key"]: {n: (v, l.get("expires", {}).get(n)) for n, v in l["tags"].items()} for l in lines}


def line(key, row):
    if row is None:
        return {"key": key, "deleted": True}
    expires = {name: tag[1] for name, tag in row.items() if tag[1]}
    return {"key": key, "tags": {name: row[name][0] for name in sorted(row)}} | (
        {"expires": expires} if expires else {}
    )


class Play:
    """One seed. Odd seeds have no direct writes, and every third has no deadlines."""

    def __init__(self, seed):
        self.name, self.choices, self.traffic = f"t{seed}", random.Random(seed), random.Random(f"traffic {seed}")
        self.direct, self.deadlines = seed % 2 == 0, seed % 3 != 0
        self.log, self.versions, self.diary, self.offsets, self.seq, self.builds = [], {}, [], {}, 0, 0
        self.rollbacks, self.unchecked, self.inputs, self.quiet = set(), [], {}, set()
        self.furthest, self.published_at, self.kept = Counter(), {}, {}
        self.unknown_windows = 0
        self.first = BALLAST | {key: {"a": ("0", None), "n": ("100", None)} for key in KEYS[::2]}

    def ask(self, path, body=None, method=None):
        path += ("&" if "?" in path else "?") + f"table={self.name}"
        status, lines = until(path, lambda: (a := call(ORIGIN, path, body, method))[0] not in (202, 429, 503) and a)
        if status == 428:
            path += f"&ticket={lines[0]['ticket']}"
            status, lines = until(path, lambda: (a := call(ORIGIN, path, body, method))[0] not in (202, 429, 503) and a)
        if status != 200:
            raise RuntimeError(f"{path} got {status} {lines}")
        return lines

    def change(self):
        r = self.traffic
        key = r.choice([key for key in KEYS if key not in self.quiet])
        op = r.choices(["increment", "set_tags", "remove_tags", "put", "delete"], [14, 4, 2, 1, 1])[0]
        change, soon, deadline = {"op": op, "key": key}, int(time.time()) + r.randint(2, 25), None
        if op == "increment":
            name = r.choice(["n", "day", "cap", "cap", "cap"] if key in CAPPED and self.deadlines else ["n", "day"])
            change |= {"name": name, "by": r.choice([1, 1, 2, 5] + FALLS[name])}
            deadline = {"day": None if PLAIN_DAYS else FAR, "cap": soon}.get(name)
        elif op == "remove_tags":
            change["names"] = r.sample(TEXTS + COUNTERS, 2)
        elif op != "delete":
            names = r.choice([["a"], ["b"], ["n"], ["a", "b"], ["seg"], ["seg"]])
            change["tags"] = {name: str(r.randrange(1000)) for name in names}
            deadline = r.choice([soon, soon, FAR]) if names == ["seg"] else None
        return change | ({"expires": deadline} if deadline and self.deadlines else {})

    def write(self, source):
        changes = [self.change() for _ in range(self.traffic.randint(1, 3))]
        if source:
            after = self.offsets.get(source, -1)
            changes = [change | {"offset": after + i} for i, change in enumerate(changes, 1)]
            self.offsets[source] = after + len(changes)
            sender = {"source": source, "after": after, "through": self.offsets[source]}
        else:
            self.seq += 1
            sender = {"writer": "direct", "seq": self.seq}
        self.ask("/v1/changes", sender | {"changes": changes})
        saved = self.ask(f"/v1/log?after={len(self.log)}&positions=true&copy=true")
        # The model takes only positions and times from the log. A sweep takes a position, and changes no read.
        for entry in saved:
            change = changes.pop(0) if entry["op"] != "sweep" else {"op": "delete", "key": "sweep"}
            self.log.append(Entry(entry["position"], entry["time"], source, change.get("offset", -1), change))

    def table(self, version, position=None):
        return replay(version.table, self.log[version.position : position])

    def compare(self, what, number, position, now, got):
        want = self.table(self.versions[number], position)
        for key in sorted(want.keys() | got.keys()):
            sides = [unexpired(want.get(key), now), got.get(key)]
            # With deadlines, the live table decides whether a row with no tags is empty or absent.
            if sides[0] != sides[1] and (any(sides) or not self.deadlines):
                self.diary += [f"{name} has {rows[key]}" for name, rows in self.inputs.items() if key in rows][-6:]
                self.diary += [
                    str([*e[:3], *e.change.values()]) for e in self.log[:position] if e.change["key"] == key
                ][-12:]
                raise Broken(
                    f"{what} of version {number} at {position}, time {now}: expected {key} = {sides[0]}, got {sides[1]}"
                )
        SEEN["states"] += 1

    def tick(self):
        """Writes once and dumps the sidecar. A dump waits until the model has its version and position."""
        self.write(self.traffic.choice(SOURCES + [None] * self.direct))
        status, lines = call(SIDECAR, f"/v1/dump?table={self.name}")
        if status == 200:
            self.unchecked.append((lines[0]["version"], lines[0]["position"], lines[0]["time"], parsed(lines[1:])))
        while self.unchecked and self.unchecked[0][0] in self.versions and self.unchecked[0][1] <= len(self.log):
            self.compare("the sidecar's dump", *self.unchecked.pop(0))
        return status == 200 and lines[0]["version"]

    def states(self):
        listed = self.ask("/v1/versions")[0]["versions"]
        for version in listed:
            if version["rollback_of"]:
                self.versions[version["version"]] = self.versions[version["rollback_of"]]
                self.rollbacks.add(version["version"])
        return {version["version"]: version["state"] for version in listed}

    def settle(self):
        def settled():
            serving, states = self.tick(), self.states()
            return serving == max(states) and states[serving] == "live"

        until("the rollout", settled)
        self.tick()

    def cut(self):
        cut = self.ask("/v1/cuts", method="POST")[0]
        table = parsed(self.ask(f"/v1/export?at={cut['position']}"))
        self.inputs[f"the export at {cut['position']}"] = table
        self.tick()
        self.compare("the export", cut["version"], cut["position"], self.log[cut["position"] - 1].time, table)
        stamp = {"format": 3, "cut": cut["name"]} | {
            field: cut[field] for field in ("log_id", "position", "chain", "point")
        }
        return Cut(stamp, cut["version"], table)

    def unseen(self, includes):
        """stamps.md: the changed-only builds that a stamp with offsets keeps."""
        whole, *since = self.versions[max(self.states())].lineage
        lacking = next((entry.position for entry in self.log if not includes(entry)), len(self.log) + 1)
        return [build for build in self.kept[whole.number] + since if lacking <= self.published_at[build.number] + 1]

    def left_by(self, build):
        return self.table(next(version for version in self.versions.values() if version.lineage[-1].number == build))

    def may_have_lost_rows(self, rows, unseen):
        """stamps.md: a row that the job left out needs the version before any later whole build."""
        whole = self.versions[max(self.states())].lineage[0]
        last = {key: build.number for build in sorted(unseen) for key in build.tags.keys() - rows.keys()}
        return any(number < whole.number for number in last.values())

    def contested(self, cut, position=None, unseen=()):
        """The manual does not say who wins if a job corrects a logged change that overwrote a later build's."""
        builds = self.versions[max(self.states())].lineage[len(self.versions[cut.base].lineage) :] if cut else []
        builds = [*unseen, *builds]
        changes = [(build, entry.change) for build in builds for entry in self.log[build.position : position]]
        return {c["key"] for build, c in changes if any(overwrites(c, name) for name in build.tags.get(c["key"], ()))}

    def job(self, table, spared=()):
        """The rows that a job changes, with None for one that it drops."""
        r, rows = self.choices, {}
        for key in r.sample(KEYS, 10):
            row = dict(table.get(key, {}))
            for name in r.sample(TEXTS + COUNTERS, 3):
                if name != "cap" and r.random() < 0.3:
                    row.pop(name, None)
                elif name in TEXTS:
                    row[name] = (r.choice(["x", "y", "z"]), FAR if name == "seg" and self.deadlines else None)
                elif name in row:
                    row[name] = (str(int(row[name][0]) + r.choice(FALLS[name] + [1, 1000])), row[name][1])
            rows[key] = None if not row or key not in CAPPED and r.random() < 0.25 else row
        return {key: table.get(key) if CONTROL or key in spared else row for key, row in rows.items()}

    def publish(self, kind, rows, stamp, flags, verdict, version):
        """`verdict` is True if the build must be accepted, False if it must be rejected, and None if the manual allows both."""
        self.builds += 1
        (folder := DIR / f"{self.name}-{self.builds}").mkdir()
        self.inputs[folder.name] = rows
        (folder / "_stamp.json").write_text(json.dumps(stamp | ({"rows": len(rows)} if PARTS > 1 else {})))
        commands, lines = [], [json.dumps(line(*row), separators=(",", ":")) + "\n" for row in rows.items()]
        for i in range(PARTS):
            (own := folder / f"rows{i}.jsonl").write_text("".join(lines[i::PARTS]))
            files = (
                [own, "--stamp", folder, "--part", f"{i + 1}/{PARTS}", "--id", folder.name] if PARTS > 1 else [folder]
            )
            words = ["publish", *files, "--table", self.name, "--origin", URL, "--json", *flags]
            commands.append(spawn(folder.name + "+" * i, TM, *words))
        until("the publish", lambda: (self.tick(), all(c.poll() is not None for c in commands))[1], 120)
        if len({command.returncode for command in commands}) > 1:
            raise Broken(f"the parts of {folder.name} ended differently")
        answer = json.loads((DIR / f"{folder.name}.out").read_text())
        outcome = answer.get("error", "published")
        SEEN[f"{kind} {outcome}"] += 1
        where = f"{stamp.get('position')} {stamp.get('next_offsets', '')}"
        self.diary.append(
            f"{folder.name}: {kind} at {where} {flags}, by {len(self.log)}: {answer.get('message') or answer['version']}"
        )
        ends = stamp.get("next_offsets", {})
        if "the stamp is behind" in answer.get("message", "") and any(ends[s] < self.furthest[s] for s in ends):
            return "behind"  # publish-command.md, `older`.
        if outcome == "window_unknown" and ends and self.deadlines and self.unknown_windows < 4:
            self.unknown_windows += 1
            return "behind"  # expiry.md: no cut is held from before the offsets. The job runs again.
        if doubt := re.search("--force=(cut|offsets|sourceless)", answer.get("message", "")):
            # A heuristic, which a job's random correction can mislead.
            return self.publish(kind, rows, stamp, [*flags, doubt[0]], verdict, version)
        if (
            outcome
            not in {True: ["published"], False: ["base_replaced"], None: ["published", "base_replaced"]}[verdict]
        ):
            raise Broken(f"expected {'a version' if verdict else 'base_replaced'} for {folder.name}, got {answer}")
        if outcome == "published":
            self.versions[answer["version"]] = version
            self.published_at[version.lineage[-1].number] = answer["position"]
            self.furthest |= Counter(ends or {e.source: e.offset + 1 for e in self.log[: stamp["position"]]})
        if "cut" in stamp:
            self.ask(f"/v1/cuts/{stamp['cut']}", method="DELETE")

    def hourly(self, *flags, cut=None, extra={}):
        cut = cut or self.cut()
        rows, base = self.job(cut.table) | extra, self.versions[cut.base]
        differing = {key: (row or {}, cut.table.get(key, {})) for key, row in rows.items() if row != cut.table.get(key)}
        tags = {
            key: {name for name in new | old if new.get(name) != old.get(name)} for key, (new, old) in differing.items()
        }
        build = Build(self.builds, cut.stamp["position"], tags, {key for key in tags if rows[key] is None})
        version = Version(cut.stamp["position"], replay(cut.table | rows, []), base.lineage + [build])
        newest = max(self.states())
        verdict = newest == cut.base or (None if self.versions[newest].lineage == base.lineage else False)
        # expiry.md: the job means each removal, even of a tag that expires before the publish.
        flags = ["--changed-only", "--expired-by", "0", *flags]
        return self.publish("changed-only", rows, cut.stamp, flags, verdict, version)

    def whole(self, kind, rows, stamp, flags, cut, position, table, unseen=[]):
        version, verdict = Version(position, table, [Build(self.builds, position, {}, set())]), True
        self.kept[self.builds] = unseen
        if unseen:
            version = version._replace(
                table=keeping(table, rows, unseen, self.table(self.versions[max(self.states())]), self.left_by)
            )
        if cut:
            number = max(self.states())
            base, newest = self.versions[cut.base].lineage, self.versions[number]
            self.kept[self.builds] = unseen + newest.lineage[len(base) :]
            table = keeping(self.table(version), rows, newest.lineage[len(base) :], self.table(newest), self.left_by)
            version, since = version._replace(position=len(self.log), table=table), range(cut.base + 1, number + 1)
            verdict = newest.lineage[: len(base)] == base and (None if self.rollbacks.intersection(since) else True)
        if verdict and unseen and self.may_have_lost_rows(rows, unseen):
            verdict = None
        return self.publish(kind, rows, stamp, list(flags), verdict, version)

    def nightly(self, *flags, cut=None, extra={}):
        cut = cut or self.cut()
        rows = replay(cut.table | self.job(cut.table, self.contested(cut, cut.stamp["position"])) | extra, [])
        return self.whole("whole", rows, cut.stamp, flags, cut, cut.stamp["position"], rows)

    def warehouse(self, *flags, cut=None, extra={}, least=Counter()):
        """A job that computes the table from the feeds' records, each of which it has up to another offset."""
        cut = cut or (self.cut() if self.direct else None)
        ends = {
            source: max(least[source], offset + 1 - self.choices.choice([0, 3, 15, 40]))
            for source, offset in self.offsets.items()
        }
        stamp = (cut.stamp if cut else {}) | {"next_offsets": ends}

        def includes(entry):
            return entry.offset < ends[entry.source] if entry.source else entry.position <= stamp["position"]

        read = replay(self.first, filter(includes, self.log))
        unseen = self.unseen(includes)
        # A dropped row that expires for the job before its publish is the same known issue as a reset `cap`.
        fleeting = {key for key, row in read.items() if unexpired(row, FAR - 1) is None}
        rows = replay(read | self.job(read, self.contested(cut, unseen=unseen) | fleeting) | extra, [])
        table = merged(rows, read, replay(self.first, self.log), self.log, includes)
        # Whether a dropped row returns depends on its last change at the merge, so writes must not race with that.
        self.quiet = set(KEYS) - rows.keys()
        outcome = self.whole("by offsets", rows, stamp, flags, cut, len(self.log), table, unseen)
        self.quiet = set()
        if outcome == "behind":
            self.warehouse(*flags, cut=cut, extra=extra, least=self.furthest)

    def build(self, *flags, **how):
        return self.choices.choice([self.hourly, self.nightly, self.warehouse])(*flags, **how)

    def roll_back(self, target):
        answer = self.ask(f"/v1/rollback?to={target}&id=back-{len(self.log)}", method="POST")[0]
        self.versions[answer["version"]] = self.versions[target]
        self.diary.append(f"rollback to {target}, by {len(self.log)}: {answer['version']}")
        SEEN["rollbacks"] += 1

    # The stories. Each starts with the newest version live.

    def hourlies_during_a_job(self):
        cut = self.cut()
        for _ in range(self.choices.randint(1, 3)):
            self.settle()
            self.hourly()
        self.choices.choice([self.nightly, self.warehouse])(cut=cut)

    def held(self):
        live, then = max(self.versions), self.choices.choice(["resume", "queue", "roll back"])
        self.build("--hold")
        SEEN["holds"] += 1
        until("the canary", lambda: self.tick() and self.ask("/v1/rollout")[0]["serving"])
        if then == "roll back":
            return self.roll_back(live)
        if then == "queue":
            self.build()
        self.ask("/v1/rollout/resume", method="POST")

    def vetoed(self):
        self.build(extra={"poison": {"a": ("1", None)}})
        SEEN["vetoes"] += 1

    def rolled_back(self):
        live = max(self.versions)
        self.build()
        self.settle()
        cut = self.choices.random() < 0.3 and self.cut()
        self.roll_back(live)
        if cut:
            self.build(cut=cut)

    def anything_during_a_job(self):
        cut = self.cut()
        self.choices.choice([self.build, self.held, self.vetoed, self.rolled_back])()
        self.settle()
        self.build(cut=cut)

    def play(self):
        """Returns what broke, if anything."""
        try:
            self.whole("first", self.first, {"position": 0}, [], None, 0, self.first)
            for source in SOURCES * 15:
                self.write(source)
            stories = [
                self.build,
                self.hourlies_during_a_job,
                self.held,
                self.vetoed,
                self.rolled_back,
                self.anything_during_a_job,
            ]
            for _ in range(STORIES):
                self.settle()
                self.choices.choices(stories, [3, 3, 2, 1, 1, 2])[0]()
            self.settle()
        except Exception as failure:
            print("\n  ".join([f"{self.name}: {failure}", *self.diary]), flush=True)
            return failure


def main():
    plays = [Play(seed) for seed in SEEDS]
    tables = ",".join(play.name for play in plays)

    def node(role, port, *flags):
        spawn(
            f"{role}{port}",
            TM,
            role,
            "--dir",
            DIR / f"{role}{port}",
            "--listen",
            f"127.0.0.1:{port - 1}",
            "--http",
            f"127.0.0.1:{port}",
            *flags,
        )

    node("origin", ORIGIN, "--wave-interval", "100ms")
    until("the origin", lambda: call(ORIGIN, "/readyz")[0] == 200)
    for i in range(4 * PLACED):
        node("table-server", BASE + 11 + 2 * i, "--name", f"server{i}", "--origin", URL)
    for play in plays:
        until(
            "a table",
            lambda: call(ORIGIN, f"/v1/tables/{play.name}" + "?placed=true" * PLACED, method="POST")[0] == 200,
        )
    node("subscriber", SIDECAR, "--name", "sidecar", "--origin", URL, "--table", tables)
    jdk = subprocess.check_output(
        ["bash", "-c", 'source bin/common.sh; find_jdk; echo "$JAVA_HOME"'], text=True
    ).strip()
    (DIR / "Bidder.java").write_text(BIDDER)
    java = [f"{jdk}/bin/java", "@conf/jvm/all", *JVM.split(), "-cp", "out/cli/lib/*", DIR / "Bidder.java"]
    spawn("bidder", *java, URL, f"127.0.0.1:{BASE + 4}", DIR / "bidder", tables)
    until("the bidder", lambda: '"bidder"' in json.dumps(call(ORIGIN, f"/v1/fleet?table={plays[0].name}")))
    with ThreadPoolExecutor(LANES) as pool:
        failures = [failure for failure in pool.map(Play.play, plays) if failure]
    print(", ".join(f"{count} {what}" for what, count in sorted(SEEN.items())))
    if broken := [failure for failure in failures if isinstance(failure, Broken)]:
        return 1, f"{len(broken)} of {len(plays)} seeds broke the model: {broken[0]}"
    if not failures and len(SEEDS) >= 9 and (missed := [kind for kind in KINDS if not SEEN[kind]]):
        return 2, f"the seeds had no {missed}"
    return (
        (2, f"the script could not run: {failures[0]!r}")
        if failures
        else (0, f"all {len(plays)} seeds matched the model")
    )


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code, verdict = main()
    except Exception as failure:
        traceback.print_exc()
        code, verdict = 2, f"the script could not run: {failure!r}"
    finally:
        for process in PROCESSES:
            process.kill()
            process.wait()
        print(f"kept {DIR}") if os.environ.get("KEEP") else shutil.rmtree(DIR, ignore_errors=True)
    print(verdict)
    sys.exit(code)
