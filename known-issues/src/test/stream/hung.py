"""Makes a node's disk hang, with hangdisk.c. Needs gcc."""
from pathlib import Path
from rig import sh


def hangable(lab, node):
    """Call before the node starts. Returns the file whose presence stops the node's disk."""
    sh("gcc", "-shared", "-fPIC", "-O1", "-o", lab.dir / "hang.so", Path(__file__).parent / "hangdisk.c", "-ldl")
    node.env = {
        "LD_PRELOAD": str(lab.dir / "hang.so"),
        "HANG_PATH": f"{node.dir}/",
        "HANG_SWITCH": str(lab.dir / "hangs"),
    }
    return lab.dir / "hangs"
