"""Attaches once. For each key on its input it opens a view, and prints what that shows. "!cd" changes its directory.
"KEY TAG" also asks the row for that tag, as text. With AS_USER it first becomes that user."""
import json, os, sys, tidemark

if user := os.environ.get("AS_USER"):
    try:
        tidemark.attach(sys.argv[1], table="none")  # Loads the library, which lies in a private folder.
    except tidemark.Error:
        pass
    os.setgroups([])
    os.setgid(int(user))
    os.setuid(int(user))
try:
    table = tidemark.attach(sys.argv[1], table=sys.argv[2])
except (tidemark.Error, OSError) as e:
    print(json.dumps({"error": repr(e)}), flush=True)
    sys.exit()
print("{}", flush=True)
for line in sys.stdin:
    key, *tag = line.split()
    if key == "!cd":
        os.chdir("/")
    try:
        with table.view() as view:
            row = view.get(key)
            answer = {
                "row": None if row is None else {k.decode(): v.decode()[:24] for k, v in row.items()},
                "version": view.version,
                "position": view.position,
                "staleness_ms": view.staleness_ms,
            }
            if tag:
                answer["tag"] = repr(row.get(tag[0]))
    except (tidemark.Error, OSError, TypeError) as e:
        answer = {"error": type(e).__name__}
    print(json.dumps(answer), flush=True)
