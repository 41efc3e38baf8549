"""Writes the Parquet files that the tests read. Run it in this folder, with pyarrow installed."""

import datetime
import decimal
import random
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq


def write(name: str, columns: dict[str, Any], **options: Any) -> None:
    pq.write_table(pa.table(columns), f"{name}.parquet", store_schema=False, **options)


write(
    "types",
    {
        "key": pa.array([2**64 - 1, 2**53 + 1], pa.uint64()),
        "text": ["café", ""],
        "signed": [-(2**63), None],
        "small": pa.array([2**32 - 1, None], pa.uint32()),
        "real": [1799000000.0, 0.1],
        "single": pa.array([0.1, None], pa.float32()),
        "flag": [True, False],
        "money": [decimal.Decimal("12.50"), None],
        "day": [datetime.date(2027, 1, 5), None],
        "moment": [datetime.datetime(2027, 1, 5, 12, tzinfo=datetime.timezone.utc), None],
        "raw": [b"\xff\x00", None],
    },
)
TAGS: list[list[tuple[str, int | None]] | None] = [[("b", 2), ("a", 1), ("none", None)], [], None]
PAIRS = [None if tags is None else [{"value": value, "name": name} for name, value in tags] for tags in TAGS]
write(
    "nested",
    {
        "id": ["u1", "u2", "u3"],
        "map": pa.array(TAGS, pa.map_(pa.string(), pa.int64())),
        "pairs": pa.array(PAIRS, pa.list_(pa.struct([("value", pa.int64()), ("name", pa.string())]))),
        "struct": [{"b": 2, "a": 1}, {"b": None, "a": None}, None],
    },
)
for name, ids in {
    "integers": [[17]],
    "doubles": [[17.0]],
    "decimals": [[decimal.Decimal("0.25")]],
    "text": ["[17]"],
    "empty": pa.array([[]], pa.list_(pa.float64())),
    "null": [None],
}.items():
    write(f"ids-{name}", {"key": [name], "ids": ids})
write("two-pairs", {"key": ["u"], "seg": [[{"id": 17, "score": 5}]], "cap": [[{"value": 2, "name": "day"}]]})
write("float-keys", {"key": [1.5e18], "a": ["1"]})
write("null-key", {"key": ["u1", None], "a": ["1", "2"]})
for codec in ("snappy", "gzip", "zstd", "lz4", "brotli"):
    write(
        f"groups-{codec}",
        {"key": range(100), "tags": pa.array([[("n", str(n))] for n in range(100)], pa.map_(pa.string(), pa.string()))},
        compression=codec,
        row_group_size=40,
        write_page_checksum=True,
    )
LONG = [None if n % 7 == 0 else [(str(name), None if name == 2 else n) for name in range(n % 5)] for n in range(1300)]
TEXT = [None if tags is None else [(name, None if n is None else str(n)) for name, n in tags] for tags in LONG]
write(
    "batches",
    {
        "text": pa.array(TEXT, pa.map_(pa.string(), pa.string())),
        "key": [f"u{n}" for n in range(1300)],
        "small": pa.array(LONG, pa.map_(pa.string(), pa.int32())),
        "real": pa.array(LONG, pa.map_(pa.string(), pa.float64())),
    },
    compression="zstd",
    data_page_size=500,
    write_batch_size=100,
)
write("null-key-map", {"key": ["u1", None], "tags": pa.array(TEXT[:2], pa.map_(pa.string(), pa.string()))})
WIDE = [[(str(name), str(n)) for name in range(10)] for n in range(100)]
write(
    "pages",
    {"key": range(100), "tags": pa.array(WIDE, pa.map_(pa.string(), pa.string()))},
    row_group_size=50,
    data_page_size=1,
    write_batch_size=50,
)

DRAW = random.Random(1)
FIELDS = {
    "text": (pa.string(), lambda: "x" * DRAW.randrange(4)),
    "tiny": (pa.int8(), lambda: DRAW.randrange(-128, 128)),
    "unsigned": (pa.uint64(), lambda: DRAW.randrange(2**64)),
    "real": (pa.float64(), lambda: DRAW.randrange(1000) / 8),
    "single": (pa.float32(), lambda: DRAW.randrange(1000) / 1000),
    "money": (pa.decimal128(20, 2), lambda: decimal.Decimal(DRAW.randrange(-999, 999)) / 100),
    "day": (pa.date32(), lambda: DRAW.randrange(30000)),
    "moment": (pa.timestamp("ms", "UTC"), lambda: DRAW.randrange(2**41)),
    "local": (pa.timestamp("us"), lambda: DRAW.randrange(2**50)),
    "time": (pa.time32("ms"), lambda: DRAW.randrange(86_400_000)),
    "fixed": (pa.binary(2), lambda: b"%02d" % DRAW.randrange(5)),
    "never": (pa.string(), lambda: None),
}


def maybe(value: Any) -> Any:
    return None if DRAW.random() < 0.1 else value


def some(make: Any) -> list[Any]:
    return [maybe([make(f"n{n}") for n in DRAW.sample(range(600), DRAW.randrange(20))]) for _ in range(300)]


MIXED = {
    "key": [f"u{n}" for n in range(300)],
    "map": pa.array(some(lambda name: (name, maybe("v" * DRAW.randrange(6)))), pa.map_(pa.string(), pa.string())),
    "names": pa.array(some(maybe), pa.list_(pa.string())),
    "pairs": pa.array(
        some(lambda name: maybe({"value": maybe(DRAW.randrange(30)), "name": name})),
        pa.list_(pa.struct([("value", pa.int32()), ("name", pa.string())])),
    ),
    "struct": pa.array(
        [maybe({name: maybe(make()) for name, (_, make) in FIELDS.items()}) for _ in range(300)],
        pa.struct([(name, kind) for name, (kind, _) in FIELDS.items()]),
    ),
}
PAGES = {"row_group_size": 200, "data_page_size": 600, "write_batch_size": 64}
write("mixed-reference", MIXED, compression="zstd", use_dictionary=False, column_encoding={"key": "DELTA_BYTE_ARRAY"})
write("mixed-dictionary", MIXED, compression="none", dictionary_pagesize_limit=2500, **PAGES)
write("mixed-plain", MIXED, compression="zstd", use_dictionary=False, **PAGES)
write("mixed-second", MIXED, compression="gzip", data_page_version="2.0", **PAGES)
NAMES = pa.concat_arrays([pa.array([f"s{n:04}" for n in range(2000)])] * 4000)
write(
    "wide",
    {"key": range(4000), "tags": pa.MapArray.from_arrays(range(0, len(NAMES) + 1, 2000), NAMES, NAMES)},
    compression="zstd",
)

COUNT = range(700)
RARE = {
    "key": [f"user-{n}" for n in COUNT],
    "flag": [None if n % 5 == 0 else n % 3 == 0 for n in COUNT],
    "small": pa.array([None if n < 300 else (-1) ** n * n**3 for n in COUNT], pa.int32()),
    "large": [(-1) ** n * n * 2**53 for n in COUNT],
    "real": [None if n % 7 == 0 else n + 0.5 for n in COUNT],
    "text": [None if n < 300 else "x" * (n % 9) for n in COUNT],
    "moment": pa.array(COUNT, pa.timestamp("s", "UTC")),
}
ENCODINGS = {
    "key": "DELTA_BYTE_ARRAY",
    "small": "DELTA_BINARY_PACKED",
    "large": "DELTA_BINARY_PACKED",
    "real": "BYTE_STREAM_SPLIT",
    "text": "DELTA_LENGTH_BYTE_ARRAY",
}
for version in ("1.0", "2.0"):
    write(
        f"encodings-{version[0]}",
        RARE,
        compression="brotli",
        use_dictionary=["moment"],
        column_encoding=ENCODINGS | {"flag": "PLAIN" if version == "1.0" else "RLE"},
        use_deprecated_int96_timestamps=True,
        data_page_version=version,
        data_page_size=1,
        write_batch_size=250,
    )

FEW = ["", "a", "a.b", "b", "é", "z"]
SHUFFLED = [[(name, str(n)) for name in DRAW.sample(FEW, n % 7)] for n in range(400)]
# The new names of the last rows overflow the dictionary, and the pages after that spell them out.
SHUFFLED += [[(f"{name}{n}", str(n)) for name in DRAW.sample(FEW, 6)] for n in range(400, 420)]
TWICE = [*SHUFFLED[:399], [("b", "1"), ("a", "2"), ("b", "3")], *SHUFFLED[400:]]
MAP = pa.map_(pa.string(), pa.string())
write(
    "shuffled",
    {"key": range(420), "tags": pa.array(SHUFFLED, MAP), "twice": pa.array(TWICE, MAP)},
    compression="zstd",
    dictionary_pagesize_limit=100,
    write_batch_size=4,
)

write("repeated-ids", {"key": ["u"], "ids": [[7, 3, 7, 7]], "names": [["b", "a", "b"]]})

# Two for the folder of other tools' files. No present tool marks a map as MAP_KEY_VALUE, so the footer is edited:
# after the name and the count of children come the converted type, 1 for MAP, and then the logical type.
write("../inputs/column-called-index", {"key": ["u1"], "index": [7]})
write(
    "../inputs/map-key-value",
    {"key": ["u1", "u2"], "tags": pa.array([[("a", "1"), ("b", "2")], []], pa.map_(pa.string(), pa.string()))},
)
with open("../inputs/map-key-value.parquet", "r+b") as file:
    whole = file.read()
    modern, old = b"tags\x15\x02\x15\x02\x4c\x2c\x00\x00", b"tags\x15\x02\x15\x04"
    assert whole.count(modern) == 1
    footer = int.from_bytes(whole[-8:-4], "little") - len(modern) + len(old)
    file.seek(0)
    file.write(whole[:-8].replace(modern, old) + footer.to_bytes(4, "little") + b"PAR1")
    file.truncate()
