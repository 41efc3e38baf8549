"""Answers the commands that ReaderProcess, in the store's tests, describes."""

import sys
from array import array

import tidemark

STATUSES: dict[type[Exception], str] = {
    tidemark.NotReadyError: "not-ready",
    tidemark.NotHeldError: "not-held",
    tidemark.ViewExpiredError: "expired",
    tidemark.DivergedError: "diverged",
    tidemark.IncompatibleError: "incompatible",
    ValueError: "invalid",
}


def show(row: tidemark.Row | None, names: list[bytes] | None = None) -> str:
    if row is None:
        return "none"
    text = ""
    for name, value in row.items():
        if name.isascii():
            assert row.get(name.decode()) == row[name.decode()] == value
        index = f"{names.index(name)}#" if names else ""
        text += f"{index}{name.hex()}={value.hex()}@{row.deadlines.get(name, -1)},"
    row.update({"added by the caller": b"1"})  # type: ignore[dict-item]
    assert row["added by the caller"] == b"1"
    return text + ";"


class Driver:
    def floats(self, key: bytes) -> str:
        into = array("f", [0] * 4)
        count = self.view.floats(key, self.matcher, into)
        return "-1:" if count is None else f"{count}:{into[:count].tobytes().hex() if count <= len(into) else ''}"

    def answer(self, command: str, words: list[bytes]) -> list[object]:
        match command:
            case "attach":
                self.table = tidemark.attach(sys.argv[1], table=words[0].decode())
            case "detach":
                self.table.close()
            case "open":
                self.view = self.table.view()
                return [self.view.version, self.view.position, self.view.time]
            case "staleness":
                staleness = self.view.staleness_ms
                return [-1 if staleness is None else staleness]
            case "names":
                self.names, self.matcher = words, tidemark.Matcher(words)
            case "slices":
                return [str(tidemark.slice_of(key, i % 64 + 1)) for i, key in enumerate(words)]
            case "scan":
                return [f"{key.hex()}:{show(row)}" for key, row in self.table.scan()]
            case "get":
                return [show(self.view.get(key)) for key in words]
            case "floats":
                return [self.floats(key) for key in words]
            case "batch":
                return [show(row) for row in self.view.get_all(words)]
            case "match":
                return [show(self.view.get(key, self.matcher), self.names) for key in words]
        return []


driver = Driver()
for line in sys.stdin:
    verb, *rest = line.rstrip("\n").split(" ")
    try:
        print(*driver.answer(verb, [bytes.fromhex(word) for word in rest]), "ok", flush=True)
    except (tidemark.Error, ValueError) as error:
        print(STATUSES[type(error)], flush=True)
