#!/usr/bin/env python3
"""Has release 0.2.0 load two files, and keeps them and its origin's folder for ReleaseTwoLoadsTest.

    make-loads-9d193e5a.py CHECKOUT FIRST_PORT

It writes loads-9d193e5a.tgz beside itself. Each file adds 1 three times to the key that it is named after.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

TIDEMARK, PORT = Path(sys.argv[1]).resolve() / "bin/tidemark", int(sys.argv[2])
ORIGIN = f"--origin=http://127.0.0.1:{PORT + 1}"

with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    flags = ["--name=origin-1", f"--listen=127.0.0.1:{PORT}", f"--http=127.0.0.1:{PORT + 1}"]
    with subprocess.Popen([TIDEMARK, "origin", "--dir", root / "origin-1", *flags]) as origin:
        try:
            for key in ("monday", "tuesday"):
                (root / key).write_text(3 * (json.dumps({"op": "increment", "key": key, "name": "n", "by": 1}) + "\n"))
                subprocess.run([TIDEMARK, "write", root / key, ORIGIN], check=True)
        finally:
            origin.terminate()
    subprocess.run(["tar", "czSf", Path(__file__).with_name("loads-9d193e5a.tgz"), "-C", root, "."], check=True)
