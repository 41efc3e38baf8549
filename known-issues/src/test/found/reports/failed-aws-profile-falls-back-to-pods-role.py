#!/usr/bin/env python3
"""AWS_PROFILE names a profile whose credential_process fails, as when a session has ended, in a pod that has a role of its own.
Credentials come "from the same places as for the AWS tools", which stop there. So no request may be signed as the pod. --control has a process that works."""


from rig import CONTROL, Cluster, run
from store import Store


def scenario():
    c, store = Cluster().wait(), Store()
    store.profile("builds", works=CONTROL)
    done = c.cli(
        "publish", "s3://ads/users.jsonl", "--at", 0, ok=CONTROL, quiet=True, env={**store.env, "AWS_PROFILE": "builds"}
    )
    return (
        store.signers <= {"KEY-OF-THE-PROFILE"},
        f"expected the profile's key or a failure, got exit {done.returncode} with requests signed by {sorted(store.signers)}",
    )


run(scenario)
