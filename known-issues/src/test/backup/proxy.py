"""A TCP proxy on loopback, for one port."""
import socket, threading


class Proxy:
    """`request(bytes)` sees what a client sends. It returns "hold" to keep that from the server, "lose" to pass it on and
    break the connection when the answer comes, or nothing."""

    def __init__(s, port, target, request):
        s.target, s.request, s.url = target, request, f"http://127.0.0.1:{port}"
        s.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=s.accept, daemon=True).start()

    def accept(s):
        while True:
            client, _ = s.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", s.target))
            except OSError:
                client.close()
                continue
            state = {}
            for a in ((client, server, state, True), (server, client, state, False)):
                threading.Thread(target=s.pump, args=a, daemon=True).start()

    def pump(s, source, sink, state, up):
        try:
            while data := source.recv(1 << 16):
                if up:
                    state["fate"] = state.get("fate") or s.request(data)
                if up and state["fate"] == "hold":
                    continue
                if not up and state.get("fate") == "lose" and not data.startswith(b"HTTP/1.1 100"):
                    break
                sink.sendall(data)
        except OSError:
            pass
        for x in (source, sink):
            try:
                x.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
