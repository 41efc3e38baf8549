#!/usr/bin/env python3
"""nodes.md: hosts with no room for two versions take a rewrite in turns, and each is unready for its notice before it refuses a read.
HOSTS sidecars and agents, each with room for 1.2 tables of ROWS rows of 1 KB, take a rewrite under about 2,000 changes a second.
Prints each host's peak memory and time away."""
import base64, json, os, random, shutil, tempfile, threading, time
from pathlib import Path
import rolloutlib
from rolloutlib import BASE, D, build_at, call, cli, must, node, run

HOSTS, ROWS, NOTICE = (int(os.environ.get(k, v)) for k, v in [("HOSTS", 4), ("ROWS", 60_000), ("NOTICE", 1)])
PLACES, SHM, over, counted = max(1, HOSTS // 4), Path(tempfile.mkdtemp(dir="/dev/shm")), threading.Event(), [0]
PORTS = [BASE + 3 + 3 * i for i in range(HOSTS)]


def publish(label):
    r, f = random.Random(label), D / "table.jsonl"
    with f.open("w") as out:
        out.write(json.dumps({"key": "build", "tags": {"id": label}}) + "\n")
        for i in range(ROWS):
            out.write('{"key":"u%d","tags":{"v":"%s"}}\n' % (i, base64.b64encode(r.randbytes(750)).decode()))
    code, out = cli("publish", f, "--at", 0, "--force=seam")
    assert code == 0, out
    f.unlink()


def write():
    seq = 1
    while not over.wait(0.05):
        changes = [
            {"op": "increment", "key": f"u{int(ROWS ** random.random()) - 1}", "name": "n", "by": 1} for _ in range(99)
        ]
        changes.append({"op": "increment", "key": "writes", "name": "n", "by": 1})
        while call(BASE, "/v1/changes", {"writer": "w", "seq": seq, "changes": changes})[0] != 200:
            time.sleep(0.1)
        counted[0], seq = seq, seq + 1


def watch(port, seen):
    """Notes when each look began and ended, whether it was ready, whether it then answered a read, and its memory."""
    while not over.wait(0.05):
        start, ready = time.monotonic(), call(port, "/readyz")[0] == 200
        code, answer = call(port, "/v1/read", {"keys": ["build"]})
        assert code != 200 or answer["rows"][0]["id"] == ["old", "new"][answer["version"] - 1], answer
        seen.append((start, time.monotonic(), ready, code == 200, call(port, "/v1/status")[1].get("memory_bytes", 0)))


def resident(process, field):
    return int(Path(f"/proc/{process.pid}/status").read_text().split(field)[1].split()[0]) // 1000


def start_host(i, *flags):
    return node("subscriber", f"s{i}", PORTS[i], *flags, *["--share", SHM / str(i)] * (i % 2))


def memory_with_no_cap(i):
    probe = start_host(i)
    must("a host with no cap", lambda: build_at(PORTS[i]), 300)
    memory = call(PORTS[i], "/v1/status")[1]["memory_bytes"]
    probe.terminate()
    probe.wait()
    shutil.rmtree(SHM / str(i), ignore_errors=True)
    return memory


def main():
    rolloutlib.ENV["TIDEMARK_JAVA_OPTS"] = os.environ.get("JVM", rolloutlib.JVM)
    node("origin", "o1", BASE, "--wave-interval", "200ms", "--max-unready", 25)
    must("the origin", lambda: call(BASE, "/readyz")[0] == 200)
    publish("old")
    tables = [memory_with_no_cap(i) for i in range(2)]
    flags = lambda i: ["--memory-cap", int(1.2 * tables[i % 2]), "--drain-notice", f"{NOTICE}s"]
    hosts = [start_host(i, *flags(i)) for i in range(HOSTS)]
    must("the hosts", lambda: all(call(port, "/readyz")[0] == 200 for port in PORTS), 300)
    seen = {port: [] for port in PORTS}
    threads = [threading.Thread(target=watch, args=(port, seen[port]), daemon=True) for port in PORTS]
    for thread in (threads := threads + [threading.Thread(target=write, daemon=True)]):
        thread.start()
    before = [resident(host, "VmRSS:") for host in hosts]
    publish("new")
    start = time.monotonic()
    limit = int(os.environ.get("LIMIT", 120))
    done = rolloutlib.until(lambda: all(build_at(port) == "new" and seen[port][-1][2] for port in PORTS), limit)
    took, right = time.monotonic() - start, all(thread.is_alive() for thread in threads)
    over.set()
    for thread in threads:
        thread.join()
    if not done:
        return False, f"after {took:.0f} s: {[call(port, '/v1/status')[1].get('reason') for port in PORTS]}"
    total = [{"n": str(counted[0])}]
    must("the counters", lambda: all(call(p, "/v1/read", {"keys": ["writes"]})[1].get("rows") == total for p in PORTS))
    spans = []
    for i, looks in enumerate(seen.values()):
        unready, refused = [look for look in looks if not look[2]], [look for look in looks if not look[3]]
        spans.append((unready[0][1], unready[-1][0]))
        last_ready = max(look[0] for look in looks if look[2] and look[0] < unready[0][0])
        right &= not refused or refused[0][1] - last_ready >= NOTICE
        print(
            f"s{i}: unready {unready[-1][1] - unready[0][0]:.1f} s,",
            f"refused reads {refused[-1][1] - refused[0][0] if refused else 0:.1f} s,",
            f"peak {max(look[4] for look in looks) / tables[i % 2]:.3f} tables,",
            f"process {before[i]} MB and at most {resident(hosts[i], 'VmHWM:')}",
        )
    most = max(sum(a <= at <= b for a, b in spans) for at, _ in spans)
    return (
        right and most <= PLACES,
        f"{HOSTS} hosts took a rewrite of {tables[0] // 10**6} MB in {took:.0f} s, {most} at once of {PLACES} allowed",
    )


try:
    run(main)
finally:
    shutil.rmtree(SHM, ignore_errors=True)
