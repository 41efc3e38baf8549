"""A fleet under writes whose hosts record every read, and the checks of that record.

Every change adds one to a counter, so each read must show its position there. Java's nanoTime and Python's monotonic are one clock.
"""
import base64, json, math, random, signal, subprocess as sp, threading, time
from collections import namedtuple
from pathlib import Path
import rolloutlib as lib
from rolloutlib import BASE, D, call, cli, must, node, spawn

Read = namedtuple("Read", "at version position staleness counter labels")
ROOMY, TIGHT, ROWS = 200 << 20, 50 << 20, 30000
SECRET = random.Random(0).randbytes(600)
now = time.monotonic


def raw(value):
    """Random bytes are stored as they are, so they can be found on a disk."""
    return {"base64": base64.b64encode(value).decode()}


class Fleet:
    def __init__(self, caps, origins=3, relays=1, rows=ROWS, home=".", retention="48h"):
        self.caps, self.rows, self.retention, self.began = caps, rows, retention, now()
        self.origins, self.relays = [f"o{i}" for i in range(origins)], [f"r{i}" for i in range(relays)]
        self.sources = self.origins + self.relays
        self.port = {name: BASE + 5 * i for i, name in enumerate(self.sources + list(caps))}
        lib.URL = ",".join(f"http://127.0.0.1:{self.port[o] + 2}" for o in self.origins)
        self.running, self.frozen, self.lives = {}, set(), dict.fromkeys(caps, 0)
        self.saved, self.versions, self.undone, self.live_at, self.builds, self.bulk = {}, {}, {}, {}, 0, 0
        self.jdk = sp.check_output(["bash", "-c", "source bin/common.sh; find_jdk; echo $JAVA_HOME"], text=True).strip()
        self.say("in", D)
        self.use(home)
        source = Path(__file__).with_name("RecordingHost.java")
        sp.run([f"{self.jdk}/bin/javac", "-proc:none", "-cp", self.jars, "-d", D, source], check=True)
        self.start(*self.sources)
        must("the origins", lambda: call(BASE, "/readyz")[0] == 200)
        self.publish()
        for job in (self.write, self.watch):
            threading.Thread(target=job, daemon=True).start()
        self.start(*caps)
        must("the hosts", lambda: all(map(self.serving, caps)))
        must("their reports", lambda: len(self.ask("/v1/fleet").get("subscribers", [])) == len(caps))

    def use(self, home):
        """Later processes run the release that is built in that checkout."""
        lib.TM = str(Path(home, "bin/tidemark").resolve())
        self.jars = f"{Path(home, 'out/cli/lib').resolve()}/*"

    def say(self, *words):
        print(f"{now() - self.began:6.1f}", *words, flush=True)

    def start(self, *names):
        for name in (n for n in names if n not in self.running):
            self.say("start", name)
            port = self.port[name]
            if name in self.origins:
                peers = ",".join(f"{o}=127.0.0.1:{self.port[o]}" for o in self.origins)
                peers = ["--peers", peers] if len(self.origins) > 1 else []
                times = ["--wave-interval", "1s", "--log-retention", self.retention]
                self.running[name] = node("origin", name, port, *peers, *times)
            elif name in self.relays:
                self.running[name] = node("relay", name, port)
            else:
                self.lives[name] += 1
                jvm = [f"{self.jdk}/bin/java", "@conf/jvm/all", *lib.JVM.split(), "-cp", f"{D}:{self.jars}"]
                host = ["RecordingHost", name, D / name, f"127.0.0.1:{port}", self.caps[name], lib.URL]
                self.running[name] = spawn(f"{name}.{self.lives[name]}", jvm + host)

    def kill(self, *names):
        for name in (n for n in names if n in self.running):
            self.say("kill", name)
            self.running[name].kill()
            self.running.pop(name).wait()
            self.frozen.discard(name)

    def freeze(self, *names):
        for name in (n for n in names if n in self.running):
            self.say("freeze", name)
            self.frozen.add(name)
            self.running[name].send_signal(signal.SIGSTOP)

    def thaw(self, *names):
        for name in (n for n in names if n in self.frozen):
            self.say("thaw", name)
            self.running[name].send_signal(signal.SIGCONT)
            self.frozen.discard(name)

    def heal(self):
        self.thaw(*self.port)
        self.start(*self.port)

    def ask(self, path, body=None):
        for origin in self.origins:
            if origin not in self.frozen and (answer := call(self.port[origin], path, body))[0] == 200:
                return answer[1]
        return {}

    def write(self):
        change = {"op": "increment", "key": "counter", "name": "n", "by": 1}
        while True:
            seq = len(self.saved) + 1
            if self.ask("/v1/changes", {"writer": "w", "seq": seq, "changes": [change]}):
                self.saved[seq] = now()
            time.sleep(0.01)

    def watch(self):
        while True:
            self.look()
            time.sleep(0.1)

    def look(self):
        for v in self.ask("/v1/versions").get("versions", []):
            number = v["version"]
            self.versions[number] = v
            stopped = v["state"] in ("halted", "withdrawn")
            if stopped:
                self.undone.setdefault((number, number), now())
            for undone in range((v.get("rollback_of") or number) + 1, number):
                self.undone.setdefault((undone, number), now())
                if stopped:  # A rollback that was itself stopped undoes nothing.
                    self.undone[undone, number] = math.inf
            if v["state"] == "live":
                self.live_at.setdefault(number, now())
        return {number: v["state"] for number, v in list(self.versions.items())}

    def command(self, *args):
        code, out = cli(*args)
        self.say(*args, "->", code, out[-110:].replace("\n", " "), self.look())
        return code

    def publish(self, *flags, veto="nobody", all_rows=True):
        """A build that changes every row, or a tenth of them."""
        self.builds += 1
        self.bulk += all_rows
        label, bulk = f"b{self.builds}", random.Random(self.bulk)
        with (D / "build.jsonl").open("w") as out:
            print(json.dumps({"key": "build", "tags": {"id": label, "veto": veto}}), file=out)
            print(json.dumps({"key": "victim", "tags": {"v": raw(SECRET)}}), file=out)
            for i in range(self.rows):
                tags = {"v": raw(bulk.randbytes(1000)), **({} if i % 10 else {"id": label})}
                print(json.dumps({"key": f"u{i}", "tags": tags}), file=out)
        self.say(label, "vetoed by", veto, "changes", "all" if all_rows else "a tenth")
        return self.command("publish", D / "build.jsonl", "--at", 0, "--force", *flags)

    def lines(self, host, life):
        return (D / f"{host}.{life}.log").read_text().split("\n")[:-1]

    def last(self, host):
        return next((l for l in reversed(self.lines(host, self.lives[host])) if l.startswith(("READ", "REFUSED"))), "")

    def serving(self, host):
        words = self.last(host).split()
        return int(words[2]) if words[:1] == ["READ"] and now() - int(words[1]) / 1e9 < 1 else None

    def await_serving(self, version, *hosts):
        must(f"version {version} at {hosts}", lambda: all(self.serving(h) == version for h in hosts))

    def faults(self):
        """The first breach of each promise by each process, for each version."""
        found, self.reads, labels = {}, 0, {}
        for host in self.caps:
            passed, vetoed, heard_until = set(), set(), 0.0
            for life in range(1, self.lives[host] + 1):
                before = None
                for kind, *words in (line.split(" ") for line in self.lines(host, life)):
                    if kind in ("PASS", "VETO"):
                        (passed if kind == "PASS" else vetoed).add(int(words[1]))
                    if kind != "READ":
                        continue
                    read = Read(int(words[0]) / 1e9, *map(int, words[1:5]), set(words[5:]))
                    self.reads += 1
                    if read.staleness >= 0:
                        heard_until = max(heard_until, read.at - read.staleness / 1000)
                    for fault in self.breaches(read, before, passed - vetoed, heard_until, labels):
                        found.setdefault((host, life, fault, read.version), read._replace(at=read.at - self.began))
                    before = read
        return [f"{host}.{life} {fault}: {read}" for (host, life, fault, _), read in found.items()]

    def build_of(self, version):
        restored = self.versions.get(version, {}).get("rollback_of")
        return self.build_of(restored) if restored else version

    def breaches(self, read, before, accepted, heard_until, labels):
        expected = labels.setdefault(self.build_of(read.version), read.labels)
        if read.counter != read.position or len(read.labels) != 1 or read.labels != expected:
            yield "has wrong rows"
        if before and (read.version < before.version or read.position < before.position):
            yield "went back"
        if read.version not in accepted:
            yield "serves what it vetoed or never saw"
        # News of a version is given a second to arrive.
        if not before or before.version != read.version:
            if any(v == read.version and at + 1 < heard_until for (v, _), at in list(self.undone.items())):
                yield "took an undone version"
        if read.staleness >= 0:
            complete_at = read.at - (read.staleness + 1) / 1000
            if self.saved.get(read.position + 1, now()) < complete_at:
                yield "understates its staleness"
            if any(v > read.version and at + 1 < complete_at for v, at in list(self.live_at.items())):
                yield "calls an outdated version fresh"

    def verdict(self, *more):
        faults = [*self.faults(), *more]
        return not faults, "\n".join([*faults, f"{self.reads} reads, {len(self.saved)} writes, {len(faults)} faults"])
