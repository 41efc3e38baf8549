#!/usr/bin/env python3
"""An operator adds an origin's setting to the shipped ConfigMap, runs `kubectl apply -k`, and then `roll-origins`, as the manual says to after a change of "image or settings".
When that exits with 0, every origin must have been replaced, or it still runs with the old settings. --control changes the image."""


from rig import CONTROL, note, run
from kube import Kube

APP = "tidemark-origin"


def scenario():
    k = Kube()
    k.ctl("apply", "-k", k.files)
    k.run_pods(APP, 3)
    before = k.ids(APP)
    if CONTROL:
        k.edit("kustomization.yaml", "registry.example.com/tidemark", "registry.example.com/mended")
    elif "configMapGenerator" in (k.files / "kustomization.yaml").read_text():
        k.edit(
            next(f.name for f in k.files.iterdir() if "TIDEMARK_PEERS" in f.read_text()),
            "tidemark-relay:7412",
            "tidemark-relays:7412",
        )
    else:
        k.edit("cluster.yaml", "\ndata:\n", "\ndata:\n  TIDEMARK_LOG_RETENTION: 96h\n")
    note(*(line for line in k.ctl("apply", "-k", k.files).splitlines() if "unchanged" not in line))
    code, old = k.roll(90), len(before & k.ids(APP))
    if code is None:
        raise RuntimeError("roll-origins did not end")
    return (code != 0 or old == 0) and k.least_ready[
        APP
    ] >= 2, f"expected all three origins replaced in turn, or a failure, got exit {code} with {old} old pods, and {k.least_ready[APP]} ready at least"


run(scenario)
