"""A topic is loaded with `--until-end` each night, and its broker is restarted cleanly between two loads.
The job then reads the whole topic, and stamps its build with those offsets, as the manual's example does. Nothing was lost,
so that build must be published. The control has no restart."""


from jobs import publish, start
from kafka import Kafka
from rig import CONTROL, FILL, inc, run


def scenario():
    c, host = start()
    kafka = Kafka()
    kafka.order("create", "tags", 1)
    for night in (1, 2):
        if night == 2 and not CONTROL:
            kafka.stop()
            kafka.start()
        for i in range(5):
            last = kafka.send(inc("total"))
        c.cli(*kafka.words("--until-end"), quiet=True)
    done = publish(c, "night", {**FILL, "total": {"n": "10"}}, {"next_offsets": {"tags-0": last + 1}}, ok=False)
    return (
        done.returncode == 0,
        f"expected the build to be published, got the exit status {done.returncode}: {done.said[-380:]}",
    )


run(scenario)
