#!/usr/bin/env python3
"""A bad deploy stops every relay with SIGTERM, and none comes back. The runbook gives that as the case for TidemarkNoRelays.
--control: they are killed instead. With `prometheus` on the path, the shipped rules are run. Without it, the script works the
rule out from the metrics, as long as its text is that of 0.4.0."""
import json, re, shutil, time
from pathlib import Path
from rig import CONTROL, Node, Site, call, run, until

RULES = Path("deploy/prometheus/alerts.yaml").resolve()


def main(rig):
    site = Site(rig)
    relays = [Node(rig, "relay", f"r{i}").start() for i in (1, 2)]

    def counts():
        text = call(site.origin.http, "/metrics")[1].decode()
        return {
            state: float(count)
            for state, count in re.findall(r'^tidemark_fleet_relays\{state="(\w+)"\} (\S+)', text, re.M)
        }

    until("two live relays", lambda: counts().get("live") == 2)
    real = shutil.which("prometheus")
    if real:
        port = rig.port()
        (rig.dir / "prometheus.yaml").write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                    "rule_files": [str(RULES)],
                    "scrape_configs": [
                        {
                            "job_name": "tidemark",
                            "static_configs": [
                                {"targets": [f"127.0.0.1:{site.origin.http}"], "labels": {"cluster": "tags"}}
                            ],
                        }
                    ],
                }
            )
        )
        rig.spawn(
            "prometheus",
            [
                real,
                "--config.file",
                rig.dir / "prometheus.yaml",
                "--storage.tsdb.path",
                rig.dir / "series",
                f"--web.listen-address=127.0.0.1:{port}",
            ],
        )
        until("a scrape", lambda: b'"live"' in call(port, "/api/v1/query?query=tidemark_fleet_relays")[1])
        time.sleep(6)
    for relay in relays:
        relay.kill() if CONTROL else relay.stop()
    if real:

        def firing():
            alerts = json.loads(call(port, "/api/v1/alerts")[1])["data"]["alerts"]
            return any(
                alert["labels"]["alertname"] == "TidemarkNoRelays" and alert["state"] == "firing" for alert in alerts
            )

        fired = until(None, firing, 100, 1)
    else:
        time.sleep(20)
        now = counts()
        fired = now["live"] == 0 and max(now.values()) > 0
        if (
            not fired
            and "and on (cluster, table) max by (cluster, table) (tidemark_fleet_relays) > 0" not in RULES.read_text()
        ):
            raise RuntimeError("the rule has changed: put `prometheus` on the path")
    check = rig.cli("check")
    return fired, (
        f"expected TidemarkNoRelays to fire, got {'that' if fired else 'no alert'}, with the subscriber fed by "
        f"{site.subscriber.status().get('upstream')} and `check` saying {check.stdout.strip()[:90]!r}"
    )


run(main)
