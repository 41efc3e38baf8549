"""Builds are frozen. A pipeline with the role `publish` adds "followed": 1 to its request, though the table is no standby.
Once a freeze has been answered, nothing that it stops is published (guarantees.md). With --size the table has a limit of size
in place of the freeze, and the field is "age_ms": 0. The control adds no field."""
import re

import http.client
import itertools
import json
import socket
import sys
import time

from rig import CONTROL, Cluster, FILL, PORTS, background, credentials, file, noise, note, run, spawn, table, tls

SIZE = "--size" in sys.argv


def pipeline_proxy(to):
    """Takes plain HTTP, and passes it on with the pipeline's certificate."""
    port = next(PORTS)
    server = socket.create_server(("127.0.0.1", port))

    def serve(near):
        near_in = near.makefile("rb")
        try:
            while head := b"".join(
                iter(lambda: near_in.readline().replace(b"\r\n", b"\n"), b"\n") if near_in.peek(1) else []
            ):
                method, path, _ = head.split(b"\n")[0].decode().split(" ")
                headers = dict(re.findall(r"(?m)^([\w-]+): (.*)$", head.decode()))
                length = next((int(v) for k, v in headers.items() if k.lower() == "content-length"), 0)
                body = near_in.read(length)
                if path.startswith("/v1/publish?") and not CONTROL:
                    body = json.dumps({**json.loads(body), **({"age_ms": 0} if SIZE else {"followed": 1})}).encode()
                far = http.client.HTTPSConnection("127.0.0.1", to, context=tls("nightly"))
                far.request(
                    method,
                    path,
                    body,
                    {k: v for k, v in headers.items() if k.lower() not in ("content-length", "host")},
                )
                reply = far.getresponse()
                kind = reply.getheader("Content-Type", "text/plain")
                near.sendall(
                    f"HTTP/1.1 {reply.status} X\r\nContent-Type: {kind}\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
                )
                while data := reply.read1(1 << 16):
                    near.sendall(b"%x\r\n%s\r\n" % (len(data), data))
                near.sendall(b"0\r\n\r\n")
                far.close()
        except (OSError, http.client.HTTPException):
            pass
        near.close()

    background(lambda: [background(serve, server.accept()[0]) for _ in itertools.count()])
    return f"http://127.0.0.1:{port}"


def scenario():
    credentials("origin", "admin", "nightly=publish")
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    if SIZE:
        c.cli("table", "limit", "default", "--max-size", "100kB")
    else:
        c.cli("table", "freeze", "default", "--builds", "--reason", "scores are wrong")
    build = file("build.jsonl", table({k: {**v, "score": noise(k, 2000 if SIZE else 2)} for k, v in FILL.items()}))
    p = spawn("publish", "publish", build, "--at", 0, "--force", "--origin", pipeline_proxy(c.o.port + 2))
    p.wait(90)
    note(p.returncode, p.said()[-400:])
    if p.returncode and not re.search("frozen|limit|follow|standby|role|forbidden|age", p.said()):
        raise RuntimeError("the publish failed for another reason")
    time.sleep(2)
    return (
        len(c.versions()) == 1,
        f"expected the build to be refused, got exit {p.returncode} and the versions {c.versions()}",
    )


run(scenario)
