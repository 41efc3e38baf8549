"""SeaweedFS on loopback, and a proxy before it that can break one connection at a chosen byte."""
import http.client, json, re, socket, threading, urllib.parse
from pathlib import Path

from kafkarig import ENV, until

BUCKET = "ads"


class Store:
    """Points the commands that the rig starts at the proxy. `fault(request)` may return a handler for one request."""

    def __init__(self, rig):
        folder = rig.dir / "store"
        folder.mkdir()
        users = [
            {"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "test", "secretKey": "made-up"}]},
            {"name": "anonymous", "actions": ["Admin"]},
        ]
        (folder / "users.json").write_text(json.dumps({"identities": users}))
        words = [
            "weed",
            "server",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            f"-dir={folder}",
            "-master.telemetry=false",
            "-s3",
            f"-s3.config={folder}/users.json",
            "-s3.port.iceberg=0",
            "-master.volumeSizeLimitMB=200",
            "-volume.max=30",
            "-filer.localSocket=filer.sock",
            "-s3.localSocket=s3.sock",
        ]
        for part in ("master", "volume", "filer", "s3"):
            self.port = rig.port()
            words += [f"-{part}.port={self.port}", f"-{part}.port.grpc={rig.port()}"]
        self.process = rig.spawn("store", words, cwd=folder, env={**ENV, "TMPDIR": str(folder)})
        rig.undo.append(
            lambda: [Path(own).unlink(True) for own in re.findall(r"/\S+-grpc-\d+\.sock", rig.said("store"))]
        )
        until("the store", lambda: self.ask("PUT", "")[0] in (200, 409), 120, 0.5)
        until("the store's volumes", lambda: self.ask("PUT", "ready", bytes(1 << 20))[0] == 200, 120, 0.5)
        self.fault, self.seen = lambda request: None, []
        self.front = rig.port()
        listener = socket.create_server(("127.0.0.1", self.front))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()
        ENV.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{self.front}",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="test",
            AWS_SECRET_ACCESS_KEY="made-up",
            AWS_CONFIG_FILE=str(folder / "none"),
            AWS_SHARED_CREDENTIALS_FILE=str(folder / "none"),
        )

    def ask(self, method, key, body=None, query="", headers={}):
        """Goes straight to the store."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        try:
            connection.request(
                method, f"/{BUCKET}" + ("/" + urllib.parse.quote(key) if key else "") + query, body, headers
            )
            answer = connection.getresponse()
            return answer.status, answer.read()
        except OSError as failure:
            return 0, repr(failure).encode()
        finally:
            connection.close()

    def put(self, key, body):
        code, said = self.ask("PUT", key, body.encode() if isinstance(body, str) else body)
        if code != 200:
            raise RuntimeError(f"the store answered {code} for {key}: {said[:200]}")

    def keys(self, prefix):
        return re.findall(
            "<Key>(.*?)</Key>",
            self.ask("GET", "", query="?list-type=2&prefix=" + urllib.parse.quote(prefix))[1].decode(),
        )

    def accept(self, listener):
        while True:
            threading.Thread(target=self.serve, args=[listener.accept()[0]], daemon=True).start()

    def serve(self, client):
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with client, client.makefile("rb") as incoming:
            try:
                while (request := Request(self, client, incoming)).line:
                    self.seen.append(request.line)
                    handler = self.fault(request)
                    if handler is None:
                        client.sendall(b"".join(request.forward()))
                    elif not handler(request):
                        return
            except OSError:
                pass


def read_head(stream):
    head = b""
    while (line := stream.readline()) not in (b"", b"\r\n"):
        head += line
    return head + b"\r\n" if head else b""


def length_in(head):
    found = re.search(rb"(?im)^content-length: *(\d+)", head)
    return int(found[1]) if found else 0


class Request:
    """A handler gets this, and returns true if the connection stays open."""

    def __init__(self, store, client, incoming):
        self.store, self.client, self.incoming = store, client, incoming
        self.head = read_head(incoming)
        self.line = urllib.parse.unquote(self.head.split(b" HTTP/")[0].decode())

    def proceed(self):
        if b"100-continue" in self.head:
            self.client.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")

    def body(self):
        self.proceed()
        return self.incoming.read(length_in(self.head))

    def forward(self):
        """The store's answer, unchanged: its head and its body."""
        with socket.create_connection(("127.0.0.1", self.store.port), 120) as server, server.makefile("rb") as answer:
            server.sendall(self.head + self.body())
            while (head := read_head(answer)).startswith(b"HTTP/1.1 100"):
                pass
            if self.line.startswith("HEAD"):
                return head, b""
            if b"transfer-encoding: chunked" not in head.lower():
                return head, answer.read(length_in(head))
            body = b""
            while size := int(line := answer.readline(), 16):
                body += line + answer.read(size + 2)
            return head, body + line + answer.readline()
