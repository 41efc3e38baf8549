"""Publishes a DataFrame straight from Spark's executors, as one build in several parts.

Usage: spark-submit publish_from_executors.py PARQUET PARTS [FLAGS OF tidemark publish...]
    spark-submit publish_from_executors.py s3a://builds/users 8 --table users --id nightly-2027-01-05 --at 0

The rows have a string `key` and a map `tags`. Each executor needs `tidemark` on its PATH, and room for its part
as JSON Lines. Spark needs PARTS free task slots at once, and each task should have several cores (spark.task.cpus).
"""

import subprocess
import sys
import tempfile
from collections.abc import Iterator

from pyspark import BarrierTaskContext
from pyspark.sql import DataFrame, SparkSession


def publish(table: DataFrame, parts: int, flags: list[str]) -> str:
    """Returns once the version is accepted, with the command's result as JSON."""

    def upload(lines: Iterator[str]) -> Iterator[str]:
        task = BarrierTaskContext.get()
        with tempfile.NamedTemporaryFile("w", encoding="utf-8", suffix=".jsonl") as file:
            count = sum(1 for line in lines if file.write(line + "\n"))
            file.flush()
            total = sum(map(int, task.allGather(str(count))))
            part = ["--part", f"{task.partitionId() + 1}/{parts}", "--expect-rows", str(total)]
            done = subprocess.run(["tidemark", "publish", file.name, "--json", *part, *flags], capture_output=True)
        if done.returncode != 0:
            raise RuntimeError(done.stderr.decode())
        yield done.stdout.decode()

    # A barrier starts all tasks together. By key, a task that is run again has the same rows.
    results = table.repartition(parts, "key").toJSON().barrier().mapPartitions(upload).collect()
    return str(results[0])


if __name__ == "__main__":
    spark = SparkSession.builder.appName("publish").getOrCreate()
    print(publish(spark.read.parquet(sys.argv[1]).select("key", "tags"), int(sys.argv[2]), sys.argv[3:]))
