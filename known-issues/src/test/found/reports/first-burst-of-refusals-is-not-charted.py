#!/usr/bin/env python3
"""A bad deploy sends 50 increments that are refused, between two scrapes. Grafana's "Writes refused a second" takes the rate of the counter.
Prometheus counts only a rise between two samples, so the series must exist before the burst. --control has one such refusal before the first scrape."""

import time
from pathlib import Path

from rig import CONTROL, Cluster, FILL, inc, run


def scenario():
    c = Cluster().wait()
    c.publish({**FILL, "text": {"n": "abc"}})
    refuse = lambda: c.send({"writer": f"w{time.monotonic_ns()}", "seq": 1, "changes": [inc("text")]})[0]
    scrape = lambda: dict(
        line.rsplit(" ", 1)
        for line in c.o.call("/metrics")[1].decode().splitlines()
        if line.startswith("tidemark_write_refusals_total")
    )
    if CONTROL:
        refuse()
    before = scrape()
    if {refuse() for _ in range(50)} != {400}:
        raise RuntimeError("the increments were not refused")
    rise = sum(float(value) - float(before[series]) for series, value in scrape().items() if series in before)
    handles_new_series = "unless" in next(
        line for line in Path("deploy/grafana/tidemark.json").read_text().splitlines() if "write_refusals" in line
    )
    return (
        rise >= 50 or handles_new_series,
        f"expected a rise of 50 between two scrapes, got {rise:.0f}, from {len(before)} series before",
    )


run(scenario)
