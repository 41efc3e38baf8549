"""Makes the sources a continuous feed, by the steps in docs/reference/staleness.md."""

import random
import threading
import time

from .cluster import Cluster, Node
from .record import Event, now
from .wire import request


def prove(cluster: Cluster, ends: dict[str, int], delay: float, done: threading.Event) -> None:
    """Any origin takes any other's token. One proof in thirty is late, and must still count from its token."""

    def post(path: str, body: Event | None = None, to: Node | None = None) -> tuple[int, Event]:
        return request((to or random.choice(cluster.origins)).host, f"POST /v1/feeds/{path}", body, timeout=0.5)

    time.sleep(delay)  # Most reads give only their whole staleness, in which a feed's lag could hide the log's errors.
    t0 = now()
    while post("proof", {"feed": "feed", "ends": dict(ends)})[0] != 200:
        time.sleep(0.1)
    cluster.record.add("declared", t0=t0)
    while not done.wait(0.05):
        giver = random.choice(cluster.origins)
        token = {"node": giver.name, "life": giver.life, "t0": now()}
        status, answer = post("token", to=giver)
        if status == 200:
            proof = {"feed": "feed", "token": answer["token"], "ends": dict(ends)}
            time.sleep(random.uniform(0.1, 1) if random.random() < 1 / 30 else 0)
            status, answer = post("proof", proof)
            cluster.record.add("proof", status=status, proved=answer.get("proved", False), **token)
