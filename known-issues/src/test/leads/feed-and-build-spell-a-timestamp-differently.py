#!/usr/bin/env python3
"""A Parquet build has a timestamp. A Kafka record sets the same tag to the same instant, as an Avro timestamp. Its text changes. --control: a date."""
from datetime import date, datetime
from broker import Broker, Registry, Site, avro, record
from kafkarig import CONTROL, run, until


def main(rig):
    site = Site.__new__(Site)
    site.rig = rig
    (site.origin,) = rig.up()
    site.kafka, registry = Broker(rig), Registry(rig)
    rig.must("publish", "formats/src/test/resources/parquet/mixed-plain.parquet", "--tags-column", "struct", "--at", 0)
    tag, keys = "day" if CONTROL else "moment", [f"u{i}" for i in range(20)]
    key, built = next(
        (k, row[tag]) for k, row in zip(keys, until("a read", lambda: site.origin.read(*keys))["rows"]) if tag in row
    )
    number = (
        (date.fromisoformat(built) - date(1970, 1, 1)).days
        if CONTROL
        else round(datetime.fromisoformat(built).timestamp() * 1000)
    )
    start = registry.add(
        1,
        record(
            "Seen",
            user="string",
            at={"type": "int", "logicalType": "date"}
            if CONTROL
            else {"type": "long", "logicalType": "timestamp-millis"},
        ),
    )
    site.kafka.create("seen")
    connector = site.connect(
        "seen", {"op": "set_tags", "key": "${user}", "tags": {tag: "${at}"}}, "--schema-registry", registry.url
    )
    site.kafka.send("seen", None, start + avro(key, number))
    until("the record", lambda: site.offset("seen") == 0 or connector.poll() is not None)
    fed = site.origin.read(key)["rows"][0][tag]
    return fed == built, f"expected {built}, as the build spells it, got {fed} at offset {site.offset('seen')}"


run(main)
