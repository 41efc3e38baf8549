#!/usr/bin/env python3
"""Parquet lists and maps beside plain columns, in whole builds and merges, in many layouts. Needs pyarrow."""
import base64, json, random, struct, time

import pyarrow as pa, pyarrow.parquet as pq
from rig import DIR, Cluster, note, run

FAR, ROWS = int(time.time()) + 86400 * 9, 3000
PAIR = pa.struct([("name", pa.string()), ("value", pa.int32())])


def some(dice, item):
    size = dice.choice([None, 0, 1, 1, 2, 5, 5, 5000 if dice.random() < 0.01 else 9])
    return None if size is None else [item() for _ in range(size)]


def columns(dice):
    """Each has a type, a maker of cells, and the tags of a cell. A tag with no value is one that a merge removes."""
    number, maybe = lambda: dice.randrange(-50, 9000), lambda value: None if dice.random() < 0.2 else value
    pairs = lambda: (cell := some(dice, lambda: (f"n{number()}", maybe(number())))) and list(dict(cell).items())
    texts = lambda prefix: lambda cell: {prefix + k: v if v is None else b"%d" % v for k, v in cell or []}
    ids = lambda prefix: lambda cell: {f"{prefix}{i}": b"" for i in cell or [] if i is not None}
    floats = lambda name: lambda cell: {name: struct.pack(f"<{len(cell)}f", *cell) if cell else None}
    return {
        "plain": (pa.int64(), lambda: maybe(number()), lambda v: {"plain": v if v is None else b"%d" % v}),
        "ids": (pa.list_(pa.int32()), lambda: some(dice, lambda: maybe(number())), ids("ids:")),
        "big": (pa.large_list(pa.uint64()), lambda: some(dice, lambda: 2**64 - 1 - abs(number())), ids("big:")),
        "words": (pa.list_(pa.string()), lambda: some(dice, lambda: f"\u00e9{number() % 7}"), ids("words:")),
        "vec": (pa.list_(pa.float64()), lambda: some(dice, lambda: dice.uniform(-9, 9)), floats("vec")),
        "fixed": (pa.list_(pa.float32(), 2), lambda: [dice.random(), 1e-42], floats("fixed")),
        "half": (pa.list_(pa.float16()), lambda: some(dice, lambda: number() % 64 / 8), floats("half")),
        "map": (pa.map_(pa.string(), pa.int64()), pairs, texts("map:")),
        "pairs": (pa.list_(PAIR), pairs, texts("pairs:")),
    }


def raw(value):
    return base64.b64decode(value["base64"]) if isinstance(value, dict) else value.encode()


def scenario():
    c, model, wrong = Cluster("o", 1).wait(), {}, []
    for turn in range(14):
        dice, merges, timed = random.Random(turn), turn % 2, turn % 3 == 2
        chosen = dict(dice.sample(list(columns(dice).items()), dice.randint(2, 7)))
        keys = [f"u{i}" for i in range(ROWS)]
        cells = {name: [make() for _ in keys] for name, (_, make, _) in chosen.items()}
        ends = [dice.choice([None, FAR + turn]) if timed else None for _ in keys]
        for i in range(ROWS * (not merges)):  # Only tags expire.
            if all(value is None for name in chosen for value in chosen[name][2](cells[name][i]).values()):
                ends[i] = None
        arrays = {name: pa.array(cells[name], chosen[name][0]) for name in chosen} | {"key": pa.array(keys)}
        arrays |= {"end": pa.array(ends, pa.int64())} if timed else {}
        layout = dict(
            data_page_version=dice.choice(["1.0", "2.0"]),
            use_dictionary=dice.random() < 0.5,
            data_page_size=dice.choice([64, 1 << 20]),
            write_batch_size=dice.choice([7, 1024]),
            row_group_size=dice.choice([100, ROWS]),
            use_compliant_nested_type=dice.random() < 0.5,
        )
        c.cli("cut", "--stamp", folder := DIR / f"job{turn}", quiet=True)
        pq.write_table(pa.table(dict(dice.sample(list(arrays.items()), len(arrays)))), folder / "a.parquet", **layout)
        flags = ["--merge"] * merges + ["--expires-column", "end"] * timed
        if (answer := c.cli("publish", folder, "--force", "--wait", *flags, ok=False, quiet=True)).returncode:
            note(turn, list(chosen), flags, answer.said[-300:])
            wrong.append(turn)
            continue
        for i, key in enumerate(keys):
            row = model[key] = model.get(key, {}) if merges else {}
            for name, (_, _, tags) in chosen.items():
                for tag, value in tags(cells[name][i]).items():
                    row.pop(tag, None)
                    row.update({} if value is None else {tag: (value, ends[i])})
        found = map(json.loads, c.cli("export", "--at", c.head(), quiet=True).stdout.encode().splitlines())
        got = {r["key"]: {n: (raw(v), r.get("expires", {}).get(n)) for n, v in r["tags"].items()} for r in found}
        differences = [
            (key, got.get(key, {}).items() ^ model[key].items()) for key in keys if got.get(key) != model[key]
        ]
        note(turn, list(chosen), flags, len(differences), str(differences[:1])[:300])
        wrong += [turn] * bool(differences)
    return not wrong, f"expected every build to give its lists' tags, got wrong: {wrong}"


run(scenario)
