"""A request that is under way goes on after its caller's authority has been removed.

A caller with the old authority's certificate starts a dump and reads slowly, and starts a write whose body comes
late. The authority is replaced by the three steps of docs/security.md. With --control the two requests are made
after the last step, on connections that were opened before the first."""
import hashlib
import http.client
import json
import shutil
import time
from rig import CONTROL, must, note, run

ROWS = 60000


def test(c):
    origin, sub = c.origins[0], c.subs[0]
    c.up({f"u{i}": {"t": hashlib.shake_128(b"%d" % i).hexdigest(500)} for i in range(ROWS)})
    shutil.copytree(c.pki / "admin", c.pki / "leaked")
    reader, writer = sub.connect("leaked", 60), origin.connect("leaked", 60)
    for link in (reader, writer):
        link.request("GET", "/v1/status")
        link.getresponse().read()
    body = json.dumps({"writer": "w", "seq": 1, "changes": [{"op": "delete", "key": "u1"}]}).encode()

    def begin():
        writer.putrequest("POST", "/v1/changes")
        writer.putheader("Content-Length", len(body))
        writer.endheaders()
        reader.request("GET", "/v1/dump")
        return reader.getresponse()

    dump = None if CONTROL else begin()

    new = c.dir / "new"
    assert c.tool("credentials", "--out", new)[0] == 0
    roles = ["origin", "subscriber", "admin"]
    both = (c.pki / "ca/ca.crt").read_text() + (new / "ca/ca.crt").read_text()
    steps = [
        lambda r: (c.pki / r / "ca.crt").write_text(both),
        lambda r: [shutil.copy(new / r / f, c.pki / r / f) for f in ("tls.crt", "tls.key")],
        lambda r: shutil.copy(new / "ca/ca.crt", c.pki / r / "ca.crt"),
    ]
    (c.pki / "leaked/ca.crt").write_text(both)
    for number, step in enumerate(steps, 1):
        for role in roles:
            step(role)
        must("the reload", lambda: all(n.log.read_text().count("credentials reloaded") >= number for n in c.nodes), 20)
        note("step", number, "is taken on every node")
    time.sleep(15)
    note("15 s later, a new connection with the old certificate gets", sub.call("/v1/status", role="leaked")[0])

    rows, status = 0, None
    try:
        dump = dump or begin()
        while dump.status == 200 and dump.readline():
            rows += 1
    except (OSError, http.client.HTTPException) as e:
        note("the dump ended:", repr(e))
    try:
        writer.send(body)
        status = writer.getresponse().status
    except (OSError, http.client.HTTPException) as e:
        note("the write ended:", repr(e))
    deleted = origin.json("/v1/read", {"keys": ["u1"]})["rows"] == [None]
    # The kernel's buffers may hold a few thousand rows from before the last step.
    return (
        rows < ROWS // 2 and not deleted,
        "neither rows nor a write 15 s after the authority was removed",
        f"{max(0, rows - 1)} of {ROWS} rows, and a write that got {status} and was {'' if deleted else 'not '}saved",
    )


run(test, secure=True)
