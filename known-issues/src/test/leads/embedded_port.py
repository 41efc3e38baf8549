#!/usr/bin/env python3
"""A bidder's own HTTP port, on the library's jar, must answer as a sidecar's does. Its callers must not cost the bidder
its heap, and the port must close, reopen and let the process end. It needs library/target from `mvn package`."""
import glob, json, socket, subprocess, time

from rig import DIR, PROCS, Cluster, Node, file, inc, java, js, must, noise, note, put, run, until

BIDDER = """
void main(String[] args) throws Exception {
  io.tidemark.client.Subscriber host = null;
  for (String line; (line = IO.readln()) != null; ) {
    try {
      switch (line) {
        case "start" -> host = io.tidemark.client.Subscriber.builder().origins(args[0]).http(args[1]).name("bidder")
            .directory(Path.of(args[2])).tables("default", "spend:0/2").start();
        case "close" -> host.close();
        default -> IO.print(new byte[8 << 20].length + " ");
      }
      IO.println("ok");
    } catch (Throwable e) {
      IO.println(e.toString().lines().findFirst().orElse(""));
    }
  }
}
"""
ODD = [{"name": {"base64": "/w=="}, "value": {"base64": "gAA="}}]


def scenario():
    c, wrong = Cluster("o", 1).wait(), []
    c.create("spend", "--no-builds")
    c.publish({f"u{i}": {"a": noise(i, 1000)} for i in range(60000)}, at=0)
    c.write(put({"base64": "/wD+"}, ODD), inc("u1", expires=int(time.time()) + 9999), {"op": "erase", "key": "u2"})
    c.write(*(inc(f"c{i}") for i in range(20)), table="spend")
    sidecar, own = c.node("sidecar", "subscriber", "--table", "default,spend:0/2").wait(), Node(c, "bidder", "")
    others = [jar for name in ("zstd-jni", "slf4j-api") for jar in glob.glob(f"out/cli/lib/{name}*.jar")]
    path = ":".join([*glob.glob("library/target/tidemark-java-*.jar"), *others])
    words = [*java(), "-Xmx200m", "-cp", path, file("Bidder.java", BIDDER), c.urls, own.url[7:], own.dir]
    log = open(DIR / "bidder.log", "w")
    PROCS.append(
        bidder := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
    )

    def order(line):
        print(line, file=bidder.stdin, flush=True)
        return bidder.stdout.readline().strip()

    def expect(what, held, got=""):
        note(what, "held" if held else "WRONG", str(got)[:300])
        wrong.extend([what] * (not held))

    with socket.create_server(("127.0.0.1", own.port + 2)):
        expect("a port in use", (said := order("start")) != "ok", said)
    expect("the next start", (said := order("start")) == "ok", said)
    own.wait()

    def answer(node, *request):
        code, text = node.call(*request)
        found = [js(line) for line in text.splitlines()]
        kept = [{k: v for k, v in each.items() if k not in ("staleness_ms", "time", "age_ms")} for each in found]
        return code, sorted(map(json.dumps, kept))

    for request in [
        ("/v1/read", {"keys": ["u1", "u2", {"base64": "/wD+"}], "expires": True}),
        ("/v1/read", {"keys": 3}),
        ("/v1/read", {"keys": [], "other": 1}),
        ("/v1/read?table=spend", {"keys": [f"c{i}" for i in range(20)]}),
        ("/v1/read?table=none", {"keys": ["a"]}),
        ("/v1/dump",),
        ("/v1/dump?table=spend",),
        ("/v1/watch?changes_only=maybe",),
        ("/readyz?table=spend",),
        ("/none",),
    ]:
        got, want = answer(own, *request), answer(sidecar, *request)
        expect(request[0], got == want, (got[0], got[1][:1], want[1][:1]))
    names = lambda node: {line.split()[2] for line in node.call("/metrics")[1].splitlines() if b"# TYPE tide" in line}
    expect("metrics", names(own) >= names(sidecar), names(sidecar) - names(own))
    expect("backup", not c.cli("backup", "--subscriber", own.url, "--to", DIR / "backup", ok=False).returncode)

    def unread(request):
        (caller := socket.create_connection(("127.0.0.1", own.port + 2))).sendall(request.encode())
        return caller

    body = json.dumps({"keys": [f"u{i}" for i in range(20000)]})
    large_read = lambda: expect("a large read", (got := own.call("/v1/read", json.loads(body), t=30))[0] == 200, got)
    large_read()
    callers = [
        unread(f"POST /v1/read HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n{body}") for _ in range(8)
    ]
    callers += [unread(f"GET /v1/{what} HTTP/1.1\r\nHost: a\r\n\r\n") for what in ("dump", "watch") * 8]
    said = {(time.sleep(0.1), order("allocate"))[1] for _ in range(80)}
    expect("the bidder's heap", said == {"8388608 ok"} and "OutOfMemory" not in (DIR / "bidder.log").read_text(), said)
    head = c.write(inc("u3"))
    expect("changes go on", until(lambda: own.status().get("position") == head, 10), own.brief())
    t0 = time.monotonic()
    expect("close", (said := order("close")) == "ok", (said, time.monotonic() - t0))
    expect("start again", (said := order("start")) == "ok" and own.wait().row("u3")["n"] == "1", said)
    large_read()
    c.cli("table", "drop", "spend", "--yes", ok=False)
    must("the drop", lambda: own.call("/v1/read?table=spend", {"keys": []})[0] != 200)
    time.sleep(3)
    expect("a dropped table", own.ready() == sidecar.ready())
    callers.append(unread("GET /v1/watch?prefix=x HTTP/1.1\r\nHost: a\r\n\r\n"))
    time.sleep(1)
    bidder.stdin.close()
    expect("the end of main", until(lambda: bidder.poll() is not None, 15))
    return not wrong, f"expected the port to act as a sidecar's, got wrong: {wrong}"


run(scenario)
