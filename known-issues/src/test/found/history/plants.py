"""Puts one fault at a time into a record, and requires check.py to report the right promise."""
import base64, copy, gc, json, sys, zlib
from check import Check, load, unblob


def pick(events, kind, test=lambda e: True):
    found = [i for i, e in enumerate(events[kind]) if test(e)]
    i = found[len(found) // 2]
    events[kind] = list(events[kind])
    e = events[kind][i] = copy.deepcopy(events[kind][i])
    return e


def http(e):
    return e["via"] == "http" and e["rows"].get("total") and e["stale"] is not None and e["position"] > 500


def reblob(e, f):
    e["blob"] = base64.b64encode(zlib.compress(json.dumps(f(unblob(e))).encode())).decode()


def lost_write(ev, c):
    e = pick(ev, "answer", lambda e: e["code"] == 200 and e["id"])
    e["id"] = "w0.ghost"
    ev["write"] = ev["write"] + [{**ev["write"][0], "id": "w0.ghost"}]


def other_positions(ev, c):
    pick(ev, "answer", lambda e: e["code"] == 200 and e["id"])["first"] += 1


def refused_but_saved(ev, c):
    pick(ev, "answer", lambda e: e["code"] == 200 and e["id"]).update(code=400, error="overflow")


def two_logs(ev, c):
    e = pick(ev, "log", lambda e: e["lines"])
    e["lines"][0]["key"] += "x"
    ev["log"].append({**e, "lines": [c.log[e["after"]]]})


def doubled_increment(ev, c):
    t = pick(ev, "read", http)["rows"]["total"]["n"]
    t[0] = str(int(t[0]) + 1)


def half_write(ev, c):
    pick(ev, "read", lambda e: http(e) and e["position"] - 1 not in c.ends)["position"] -= 1


def understated(ev, c):
    e = pick(ev, "read", lambda e: http(e) and c.known_by(e["position"]) < e["t0"] + 5)
    e["t0"] += 9
    e["t1"] += 9
    e["stale"] = 0


def stale_origin(ev, c):
    e = pick(ev, "read", lambda e: e["via"] == "origin" and c.known_by(e["position"]) < e["t0"] + 5)
    e["t0"] += 9
    e["t1"] += 9


def goes_back(ev, c):
    e = pick(
        ev,
        "read",
        lambda e: http(e)
        and any(
            x["node"] == e["node"] and x.get("run") == e["run"] and x["position"] > e["position"]
            for x in c.e["read"][-300:]
        ),
    )
    ev["read"].append({**e, "t0": ev["read"][-1]["t1"] + 1, "t1": ev["read"][-1]["t1"] + 2, "stale": None})


def expired_tag_shown(ev, c):
    e = pick(ev, "read", http)
    e["rows"]["total"]["old"] = ["1", e["time"] - 1]


def dump_lacks_row(ev, c):
    e = pick(ev, "read", lambda e: e["via"] == "dump" and e["stated"] > 9)
    reblob(e, lambda ls: ls[1:])
    e["stated"] -= 1


def foreign_key(ev, c):
    pick(ev, "read", lambda e: e["via"] == "http" and c.part(e)[1] > 1)["rows"].update(
        {f"nobody{i}": None for i in range(30)}
    )


def redis_wrong(ev, c):
    pick(ev, "read", lambda e: e["via"] == "redis" and e["values"].get("total"))["values"]["total"]["n"] = "-1"


def watch_misses_event(ev, c):
    pick(
        ev,
        "synced",
        lambda e: e["events"] and isinstance(e["events"][-1], list) and e["events"][-1][1] != e["events"][-1][2],
    )["events"].pop()


def revert_does_nothing(ev, c):
    v = next(
        e["version"] for e in c.e["read"] if e["via"] == "dump" and e["version"] in c.periods and e["node"] == "s3"
    )
    ev["versions"] = copy.deepcopy(ev["versions"])
    for e in ev["versions"]:
        for x in e["versions"]:
            x["version"] == v and x["reverted"].update(writer="nobody")


def revert_misses_period(ev, c):
    pick(ev, "revert", lambda e: not e["exit"] and e["out"]["revert"]["changes"] > 50 and not e["until"])["out"][
        "revert"
    ]["reverted"]["through"] -= 400


def merge_drops_tags(ev, c):
    pick(
        ev, "build", lambda e: e["kind"] == "merge" and any(x["id"] == e["id"] and v in c.live for v, x in c.v.items())
    )["kind"] = "changed"
    b = next(
        b for b in ev["build"] if b["kind"] == "changed" and any(r and None in r.values() for r in b["rows"].values())
    )
    b["rows"] = {k: r and {n: t for n, t in r.items() if t} for k, r in b["rows"].items()}


def past_wrong_row(ev, c):
    pick(ev, "past", lambda e: e["answer"]["tags"])["answer"]["tags"]["x"] = "1"


def past_wrong_time(ev, c):
    pick(ev, "past", lambda e: e["at"] > c.t0 + 40)["at"] -= 20


def past_shows_erased(ev, c):
    pick(ev, "past", lambda e: c.gone(e["key"], e["answer"]["position"], e) == {True})["answer"]["tags"] = {"t0": "1"}


def history_lacks_entry(ev, c):
    del pick(
        ev,
        "history",
        lambda e: not e["tag"]
        and len(x := e["answer"]["entries"]) > 8
        and x[4]["op"] == "increment"
        and x[4]["time"] < e["t0"] - 3,
    )["answer"]["entries"][4]


def export_lacks_row(ev, c):
    reblob(pick(ev, "past_export", lambda e: e["at"] + 1 < e["t0"]), lambda ls: [l for l in ls if l[0] != "total"])


def diff_miscounts(ev, c):
    pick(ev, "diff")["answer"]["changed"] += 50


def write_passes_block(ev, c):
    e = pick(ev, "restricted", lambda e: e["answered"] and e["kind"] == "writes")
    e["lifting"] += 20


PLANTS = {
    lost_write: "G1",
    other_positions: "G2",
    refused_but_saved: "W19",
    two_logs: "G1",
    doubled_increment: "G6",
    half_write: "R2",
    understated: "G8",
    stale_origin: "H6",
    goes_back: "G7",
    expired_tag_shown: "G6",
    dump_lacks_row: "G6",
    foreign_key: "SL3",
    redis_wrong: "H14",
    watch_misses_event: "G12",
    revert_does_nothing: "G14",
    revert_misses_period: "HI8",
    merge_drops_tags: "G14",
    past_wrong_row: "HI5",
    past_wrong_time: "HI3",
    past_shows_erased: "HI6",
    history_lacks_entry: "HI4",
    export_lacks_row: "HI5",
    diff_miscounts: "HI7",
    write_passes_block: "G26",
}


def main(folder):
    gc.disable()
    events = load(folder, "default")
    clean = Check(events, "default")
    missed = 0
    count = lambda c, label: sum(len(v) for k, v in c.found.items() if label in k.split())
    for plant, label in [x for x in PLANTS.items() if x[0].__name__ in sys.argv or len(sys.argv) < 4]:
        ev = copy.copy(events)
        try:
            plant(ev, clean)
        except (IndexError, StopIteration):
            print("NO PLACE", plant.__name__)
            continue
        caught = count(Check(ev, "default"), label) > count(clean, label)
        missed += not caught
        print("caught" if caught else "MISSED", plant.__name__, label, flush=True)
        gc.collect()
    return bool(missed)
