"""T11: after `table drop` every node removes the rows from its disk. Earlier, one origin's journal was damaged, and it healed itself.
The control restarts that origin without the damage."""
import time
from rig import CONTROL, run, until

MARK = b"private-value-0451"


def scenario(c):
    c.up()
    c.table("users")
    o3 = c.origins[2]
    for i in range(50):
        assert c.save([{"op": "put", "key": f"user-{i}", "tags": {"mail": MARK.decode()}}], "users")

    def holders():
        found = {}
        for f in c.dir.glob("o?/**/*"):
            try:
                found[str(f.relative_to(c.dir))] = f.read_bytes().count(MARK)
            except OSError:
                pass
        return {f: n for f, n in found.items() if n}

    time.sleep(1)
    o3.kill()
    if not CONTROL:
        with open(min(o3.dir.glob("journal/log-*")), "r+b") as f:
            f.seek(300)
            b = f.read(1)
            f.seek(300)
            f.write(bytes([b[0] ^ 1]))
    o3.start()
    c.all_ready()
    assert holders()
    c.do("table", "drop", "users", "--yes")
    until(lambda: not holders(), 200, 5)
    left = holders()
    return (
        not left,
        f"expected no file with the dropped table's rows within 200 s, got {left or 'none'}; check says: {c.cli('check')[1][:80]}",
    )


run(scenario)
