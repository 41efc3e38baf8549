#!/usr/bin/env python3
"""A mapping sets a tag with a `ttl` for each of a record's segments, and counts the impression. Most users have no segments, so most lists are empty, as an unset Protobuf field always is.
"A tag for each item of a list" is then no tag, and every impression must still be counted. --control leaves the `ttl` out."""


from broker import Site
from plain import CONTROL, run, until

MAPPING = [
    {"op": "set_tags", "key": "${id}", "tags": {"seg:${segments:each}": ""}, **({} if CONTROL else {"ttl": "30d"})},
    {"op": "increment", "key": "${id}", "name": "seen", "by": 1},
]
LISTS = [[17], [], [18], []] + [[]] * 40 + [[19]]


def main(rig):
    site = Site(rig)
    site.kafka.create("impressions")
    connector = site.connect("impressions", MAPPING)
    for number, segments in enumerate(LISTS):
        last = site.kafka.send("impressions", None, {"id": f"user-{number}", "segments": segments})
        if number == 3:
            until("the first records", lambda: site.offset("impressions") == last)
    until(None, lambda: site.offset("impressions") == last or connector.poll() is not None, 40)
    counted = sum(
        row is not None and row.get("seen") == "1"
        for row in site.rows(*(f"user-{number}" for number in range(len(LISTS))))
    )
    print(site.last_words("impressions")[:300])
    return (
        counted == len(LISTS),
        f"expected {len(LISTS)} impressions counted, got {counted}, with {len(site.aside())} set aside and the connector {'running' if connector.poll() is None else 'ended'}",
    )


run(main)
