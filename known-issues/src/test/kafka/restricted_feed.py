"""A connector meets a block of a source, of its feed, a freeze and a full table, with erasures among its records.
It must wait, show its lag, set nothing aside, and save each record once. A number holds each restriction for so many seconds."""
import sys
import time

from kafkalib import Kafka, call, enc, main, must, note, until

SECS = int(next((a for a in sys.argv[1:] if a.isdigit()), 6))


def scenario(s):
    s.up(1, subscriber=True)
    k, sent, wrong = Kafka(s, 1), {}, []
    k("create tags 1;1")
    connector = s.tool("connector", *k.words("tags"))
    k.send("tags", 0, 1, "first")
    must("the connector", lambda: s.count("first"))
    stops = [
        ("writers block tags-0", "writers unblock tags-0"),
        ("writers block tags", "writers unblock tags"),
        ("table freeze default --writes --reason test", "table unfreeze default"),
        ("table limit default --max-size 1B", "table limit default --max-size none"),
    ]
    for turn, (stop, go) in enumerate(stops):
        code, said = s.cli(*stop.split())
        assert code == 0, said
        for partition in 0, 1:
            key = f"k{turn}-{partition}"
            for _ in range(3):
                k.send("tags", partition, 50, key)
                k.send("tags", partition, 1, "gone", enc({"op": "erase", "key": f"gone{turn}"}))
            sent[key] = 150
        since = time.monotonic()
        time.sleep(SECS)
        waited = 1000 * (time.monotonic() - since)
        stale = call(s.sub, "/v1/read", {"keys": ["first"]})[1]["staleness_ms"]
        early = s.counts([f"k{turn}-0", f"k{turn}-1"])
        note(stop, "| saved", early, "| staleness", stale, "|", s.cli("check")[1][:300])
        if early[0] or stale is not None and stale < waited:
            wrong.append((stop, early, stale))
        assert s.cli(*go.split())[0] == 0
        if not until(lambda: s.counts(sent) == list(sent.values()), 60):
            wrong.append((go, s.counts(sent), connector.poll(), s.said("connector")[-600:]))
            break
    return not wrong, f"expected the feed to wait and lose nothing, got {wrong}"


main(scenario)
