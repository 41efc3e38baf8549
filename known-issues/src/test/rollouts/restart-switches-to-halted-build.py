#!/usr/bin/env python3
"""guarantees.md ("knew to be rolled back before it got there"): a host that returns takes the live version, not a stopped one.
A sidecar takes a bad build by delta and is killed. Another host vetoes the build, so it is halted and a queued one goes to its canary. The sidecar
restarts beside healthy origins, loads the LIVE version from its checkpoint, and then switches to the halted one. --control kills it before the build."""
import hashlib, json, subprocess as sp, time
from pathlib import Path
from rolloutlib import BASE, CONTROL, D, URL, build_at, call, cli, must, node, run, spawn, versions


def put(label, *flags, veto=False):
    f = D / f"{label}.jsonl"
    value = lambda i: hashlib.sha256(f"{i}{label if i % 10 == 0 else ''}".encode()).hexdigest()
    f.write_text(
        "".join(
            json.dumps({"key": k, "tags": t}) + "\n"
            for k, t in [("build", {"id": label, **({"veto": "1"} if veto else {})})]
            + [(f"u{i}", {"v": value(i)}) for i in range(3000)]
        )
    )
    code, out = cli("publish", f, "--at", 0, *flags)
    assert code == 0, out


def main():
    jdk = sp.check_output(["bash", "-c", "source bin/common.sh; find_jdk; echo $JAVA_HOME"], text=True).strip()
    cp = f"{Path.cwd()}/out/cli/lib/*"
    (D / "Host.java").write_text(
        """import io.tidemark.client.*; import java.nio.file.*; import java.util.*;
public class Host { public static void main(String[] a) throws Exception {
  Subscriber.builder().origins(List.of(a[0])).name("j").listen(a[1]).directory(Path.of(a[2], "j")).review(v -> { if (v.get("build").tag("veto") == null) return Optional.empty();
    while (!Files.exists(Path.of(a[2], "verdict"))) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000); return Optional.of("bad build"); }).start(); Thread.sleep(1 << 30); } }"""
    )
    node("origin", "o1", BASE)
    must("the origin", lambda: call(BASE, "/readyz")[0] == 200)
    put("good")
    S = BASE + 5
    spawn("j", [f"{jdk}/bin/java", "@conf/jvm/all", "-cp", cp, D / "Host.java", URL, f"127.0.0.1:{BASE + 10}", D])
    s = node("subscriber", "s1", S)
    must("both hosts", lambda: [x["state"] for x in call(BASE, "/v1/fleet")[1].get("subscribers", [])] == ["live"] * 2)
    time.sleep(2)
    if CONTROL:
        s.kill()
    put("bad", "--one-wave", veto=True)
    if not CONTROL:
        must("the bad build", lambda: build_at(S) == "bad")
        s.kill()
    s.wait()
    put("next")
    time.sleep(6)
    (D / "verdict").touch()
    must("the halt", lambda: versions().get(2) == "halted")
    time.sleep(2)
    print(versions())
    node("subscriber", "s1", S)
    must("the sidecar", lambda: build_at(S))
    time.sleep(3)
    a = call(S, "/v1/read", {"keys": ["build"]})[1]
    print(
        *[l for l in (D / "s1.log").read_text().splitlines() if "switched" in l or "primary" in l or "started" in l][
            -4:
        ],
        versions(),
        sep="\n",
    )
    return a["rows"][0]["id"] != "bad", f"the restarted sidecar answers {a}"


run(main)
