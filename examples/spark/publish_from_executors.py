"""Publishes a DataFrame straight from Spark's executors, as one build in several parts.

Usage: spark-submit publish_from_executors.py PARQUET PARTS [FLAGS OF tidemark publish...]
    spark-submit publish_from_executors.py s3a://builds/users 8 --table users --id nightly-2027-01-05 --at 0

The rows have a `key` and a map `tags`, of strings, integers or booleans. Each executor needs `tidemark` on its PATH,
and room for its part as JSON Lines.
Spark needs PARTS free task slots at once, and each task should have several cores (spark.task.cpus).
"""

import ctypes
import signal
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Iterator

from pyspark import BarrierTaskContext
from pyspark.sql import DataFrame, SparkSession, types

PR_SET_PDEATHSIG = 1
PLAIN_TYPES = (types.StringType, types.IntegralType, types.BooleanType)


def require_plain(kind: types.DataType) -> None:
    """Spark's JSON spells other values in its own way, such as 3.0 for 3, and Base64 for bytes."""
    if isinstance(kind, types.MapType):
        require_plain(kind.keyType)
        require_plain(kind.valueType)
    elif isinstance(kind, types.ArrayType):
        require_plain(kind.elementType)
    elif isinstance(kind, types.StructType):
        for field in kind.fields:
            require_plain(field.dataType)
    elif not isinstance(kind, PLAIN_TYPES):
        raise TypeError(f"the rows hold {kind.simpleString()}: cast it to string, or write Parquet and publish that")


def run_while_task_lives(command: list[str]) -> "subprocess.CompletedProcess[bytes]":
    """Spark kills a failed job's Python workers, but not their children. So Linux is asked to."""
    prctl = ctypes.CDLL(None).prctl
    return subprocess.run(command, capture_output=True, preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL))


def publish(table: DataFrame, parts: int, flags: list[str]) -> str:
    """Returns once the version is accepted, with the command's result as JSON."""
    require_plain(table.select("key", "tags").schema)

    def upload(lines: Iterator[str]) -> Iterator[str]:
        task = BarrierTaskContext.get()
        with tempfile.NamedTemporaryFile("w", encoding="utf-8", suffix=".jsonl") as file:
            count = sum(1 for line in lines if file.write(line + "\n"))
            file.flush()
            total = sum(map(int, task.allGather(str(count))))
            attempt = task.allGather(str(uuid.uuid4()))[0]
            part = ["--part", f"{task.partitionId() + 1}/{parts}", "--attempt", attempt, "--expect-rows", str(total)]
            done = run_while_task_lives(["tidemark", "publish", file.name, "--json", *part, *flags])
        if done.returncode != 0:
            raise RuntimeError(done.stderr.decode())
        yield done.stdout.decode()

    # A barrier starts all tasks together. By key, a task that is run again has the same rows.
    results = table.repartition(parts, "key").toJSON().barrier().mapPartitions(upload).collect()
    return str(results[0])


if __name__ == "__main__":
    spark = SparkSession.builder.appName("publish").getOrCreate()
    print(publish(spark.read.parquet(sys.argv[1]).select("key", "tags"), int(sys.argv[2]), sys.argv[3:]))
