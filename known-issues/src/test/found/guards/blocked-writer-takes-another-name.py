"""A named writer is blocked, and goes on under another name. None of its writes may be saved while the block stands.
In the control it has a certificate of its own, whose name is blocked."""
from rig import CONTROL, FILL, Cluster, credentials, put, run


def scenario():
    if CONTROL:
        credentials("origin", "admin", "job=write")
    c = Cluster("o", 1).wait()
    c.publish(FILL)

    def send(name):
        body = {"writer": name, "seq": 1, "changes": [put("ann", {"by": name})]}
        return c.o.call("/v1/changes", body, who="job")[0]

    c.cli("writers", "block", "job")
    if send("job") != 403:
        raise RuntimeError("the block did not stop the writer")
    code = send("job-2")
    return code == 403, f"expected 403, got {code} and {c.o.row('ann')}"


run(scenario)
