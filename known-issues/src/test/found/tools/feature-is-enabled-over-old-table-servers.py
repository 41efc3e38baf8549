"""The origin and the host are upgraded, and the three table servers run 0.5.0 and answer all the time. A feature waits for every node, and any
order works. So the placed table must go on taking increments. The control leaves the host on 0.5.0 too."""
from rig import CONTROL, FILL, TM, Cluster, inc, must, old, put, run, until


def scenario():
    c = Cluster("o", 1, tm=old()).wait()
    for i in range(3):
        c.node(f"ts{i}", "table-server")
    must("the servers", lambda: len(c.o.get("/v1/table-servers").get("idle", [])) == 3)
    host = c.node("host", "subscriber", "--table", "users")
    c.create("users", "--placed")
    c.write(put("u0", {"a": "0"}), table="users")
    c.publish(FILL, name="users")
    host.wait()
    c.o.roll(TM).wait()
    c.write(inc("c"), table="users")
    if not CONTROL:
        host.roll(TM).wait()
    enabled = bool(until(lambda: "release-5-1" in c.features(), 30))
    answers = []

    def increments():
        code, body = c.o.call(
            "/v1/changes", {"writer": "w", "seq": 1 + answers.count(200), "changes": [inc("c")]}, table="users", t=20
        )
        answers.append(code if code == 200 else (code, body.decode()[:200]))
        return answers.count(200) == 20

    saved = until(increments, 45, 0.5)
    read = c.o.call("/v1/read", {"keys": ["c"]}, table="users")
    check = c.cli("check", ok=False, tm=TM).said
    return (
        bool(saved) and not enabled,
        f"expected the feature to wait and 20 increments to be saved, got enabled={enabled}, {answers.count(200)} saved, the last answer {answers[-1]}, the read {read} and {check[:150]!r}",
    )


run(scenario)
