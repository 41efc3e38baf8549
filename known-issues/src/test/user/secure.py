"""A lone origin with TLS, for the scripts about certificates."""
import shutil, subprocess
from rig import ENV, TM, until


def credentials(rig, *words):
    subprocess.run(
        [TM, "credentials", *map(str, words)], cwd=rig.dir, env=ENV, capture_output=True, timeout=90, check=True
    )


def install(rig, source, name, files=("ca.crt", "tls.crt", "tls.key")):
    """Copies credentials to the folder that a node or client uses."""
    folder = rig.dir / "etc" / name
    folder.mkdir(parents=True, exist_ok=True)
    for file in files:
        shutil.copy(rig.dir / source / file, folder)
    return folder


def up(rig):
    origin = rig.add_origins(1, ["--credentials", install(rig, "pki/origin", "origin")])[0]
    origin.url = origin.url.replace("http:", "https:")
    origin.start()
    admin = ["--credentials", install(rig, "pki/admin", "admin")]
    (rig.dir / "first.jsonl").write_text('{"key": "user-17", "tags": {"seg:auto": "0.8"}}\n')
    until(
        "the first publish",
        lambda: rig.cli("publish", rig.dir / "first.jsonl", "--at", 0, "--id", "first", *admin).returncode == 0,
        90,
        1,
    )
    return admin
