#!/usr/bin/env python3
"""Has release 0.3.0 load and follow files, and keeps its bookmarks for ReleaseThreeLoadsTest.

    make-loads-86c4e4f4.py CHECKOUT FIRST_PORT

It writes loads-86c4e4f4.json beside itself. Every line of an input adds 1 to the key that names its story.
"""

import json
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

TIDEMARK, PORT = Path(sys.argv[1]).resolve() / "bin/tidemark", int(sys.argv[2])
URL = f"http://127.0.0.1:{PORT + 1}"
LONG = 100_001


def add(key, by=1):
    return json.dumps({"op": "increment", "key": key, "name": "n", "by": by}) + "\n"


def write(key, text, *flags, code=0):
    (root / key).write_text(text)
    assert subprocess.run([TIDEMARK, "write", root / key, "--origin", URL, *flags], check=False).returncode == code


def stories():
    write("finished", add("finished") * 3)
    write("named", add("named") * 3, "--name", "monday")
    write("grown", add("grown") * 2)
    write("grown", add("grown") * 5, "--resume")
    # An overflow stops these before their last piece.
    write("stopped", add("stopped") * LONG + add("stopped", 2**63 - 1), code=1)
    write("twice", add("twice") * 2)
    write("twice", add("twice") * LONG + add("twice", 2**63 - 1), "--resume", code=1)
    subprocess.run([TIDEMARK, "write", "--origin", URL], input=add("command"), text=True, check=True)


with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    addresses = [f"--listen=127.0.0.1:{PORT}", f"--http=127.0.0.1:{PORT + 1}"]
    with subprocess.Popen([TIDEMARK, "origin", "--dir", root / "origin", *addresses]) as origin:
        try:
            stories()
            bookmarks = json.load(urllib.request.urlopen(f"{URL}/v1/runs?finished=true"))["cursors"]["bookmarks"]
            keys = [json.loads(line)["key"] for line in urllib.request.urlopen(f"{URL}/v1/log?after=0")]
        finally:
            origin.terminate()
facts = {"saved": {key: keys.count(key) for key in sorted(set(keys))}, "bookmarks": bookmarks}
Path(__file__).with_name("loads-86c4e4f4.json").write_text(json.dumps(facts, indent=2) + "\n")
