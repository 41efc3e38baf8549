"""Attaches by a relative path, leaves that folder, and reads in children that are forked while threads read."""

import os
import signal
import sys
import threading

import tidemark

os.chdir(sys.argv[1])
os.rename("default.table", "hidden")
table = tidemark.attach(".")
os.rename("hidden", "default.table")
os.chdir("/")
table.view().close()


def read() -> None:
    while True:
        table.view().close()


for _ in range(2):
    threading.Thread(target=read, daemon=True).start()
for _ in range(100):
    if os.fork() == 0:
        signal.alarm(30)
        table.view().close()
        os._exit(0)
    assert os.wait()[1] == 0
print("read", flush=True)
os._exit(0)
