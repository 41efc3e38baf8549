"""Small disks, as tmpfs mounts in a mount namespace of the script's own. Import it first."""
import os, subprocess, sys

if not os.environ.get("OWN_MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        print("expected a mount namespace, got none")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-u", *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

MOUNTS = []


def small(node, size):
    node.dir.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(size)},mode=700", "disk", node.dir], check=True)
    MOUNTS.append(node.dir)
    return node


def unmounting(scenario):
    def whole():
        try:
            return scenario()
        finally:
            for each in MOUNTS:
                subprocess.run(["umount", "-l", each])

    return whole


def files(node):
    found = {}
    for f in node.dir.rglob("*"):
        try:
            if f.is_file() and f.stat().st_size > 1 << 18:
                found[f"{f.parent.name}/{f.name[:8]}"] = round(f.stat().st_blocks * 512 / 1e6, 1)
        except OSError:
            pass
    return found
