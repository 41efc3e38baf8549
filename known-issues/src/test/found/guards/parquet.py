"""Writes small Parquet files of text columns and lists, laid out as pandas and Spark do, so that the scripts beside it need no library."""
import struct

TYPES = {
    int: (2, lambda v: struct.pack("<q", v)),
    float: (5, lambda v: struct.pack("<d", v)),
    str: (6, lambda v: struct.pack("<i", len(v.encode())) + v.encode()),
}


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def i32(n):
    return 5, varint(n * 2)


def i64(n):
    return 6, varint(n * 2)


def text(s):
    return 8, varint(len(s)) + s.encode()


def many(items):
    return 9, bytes([0xF0 | items[0][0]]) + varint(len(items)) + b"".join(body for _, body in items)


def record(fields):
    out, before = b"", 0
    for number, (kind, body) in sorted(fields.items()):
        out, before = out + bytes([number - before << 4 | kind]) + body, number
    return 12, out + b"\0"


def levels(numbers):
    runs = b"".join(bytes([2, n]) for n in numbers)
    return struct.pack("<i", len(runs)) + runs


def write(path, columns):
    """Each column is a list of cells. A cell is a text, an integer, or a list of integers, floats or texts."""
    out, schema, chunks = b"PAR1", [record({4: text("schema"), 5: i32(len(columns))})], []
    for name, cells in columns.items():
        listed = isinstance(cells[0], list)
        values = [item for cell in cells for item in cell] if listed else cells
        kind, pack = TYPES[type(values[0])]
        body, count, leaf = (
            b"".join(map(pack, values)),
            len(values),
            {1: i32(kind), **({6: i32(0)} if kind == 6 else {})},
        )
        if listed:
            slots = [pair for cell in cells for pair in [(min(i, 1), 3) for i in range(len(cell))] or [(0, 1)]]
            body, count = levels(r for r, _ in slots) + levels(d for _, d in slots) + body, len(slots)
            schema += [
                record({3: i32(1), 4: text(name), 5: i32(1), 6: i32(3)}),
                record({3: i32(2), 4: text("list"), 5: i32(1)}),
                record({**leaf, 3: i32(1), 4: text("element")}),
            ]
        else:
            schema += [record({**leaf, 3: i32(0), 4: text(name)})]
        page = (
            record(
                {
                    1: i32(0),
                    2: i32(len(body)),
                    3: i32(len(body)),
                    5: record({1: i32(count), 2: i32(0), 3: i32(3), 4: i32(3)}),
                }
            )[1]
            + body
        )
        steps = [name, "list", "element"] if listed else [name]
        about = {
            1: i32(kind),
            2: many([i32(0), i32(3)]),
            3: many(list(map(text, steps))),
            4: i32(0),
            5: i64(count),
            6: i64(len(page)),
            7: i64(len(page)),
            9: i64(len(out)),
        }
        chunks.append(record({2: i64(len(out)), 3: record(about)}))
        out += page
    footer = record(
        {
            1: i32(1),
            2: many(schema),
            3: i64(len(cells)),
            4: many([record({1: many(chunks), 2: i64(len(out) - 4), 3: i64(len(cells))})]),
        }
    )[1]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(out + footer + struct.pack("<i", len(footer)) + b"PAR1")
    return path
