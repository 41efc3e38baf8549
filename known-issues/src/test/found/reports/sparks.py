"""Runs a driver program on real Spark, in one process that outlives its jobs, as a notebook's or a scheduler's does.
SPARK_PREFIX names a conda environment with pyspark and a JDK 17. Without it, micromamba makes one."""
import json, os, signal, subprocess
from pathlib import Path

from rig import DIR, ENV, PORTS, PROCS, TM

START = """
import json, os, sys, threading, time
sys.path.insert(0, "examples/spark")
from pyspark.sql import SparkSession
spark = (SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false").config("spark.driver.memory", "700m")
    .config("spark.driver.host", "127.0.0.1").config("spark.driver.bindAddress", "127.0.0.1")
    .config("spark.driver.port", os.environ["DRIVER_PORT"]).config("spark.blockManager.port", os.environ["BLOCK_PORT"])
    .config("spark.sql.session.timeZone", "UTC").config("spark.sql.shuffle.partitions", "2")
    .config("spark.sql.warehouse.dir", os.environ["TMPDIR"] + "/warehouse").getOrCreate())
spark.sparkContext.addPyFile("examples/spark/publish_from_executors.py")
from publish_from_executors import publish
def say(**what): print("SAID " + json.dumps(what), flush=True)
def attempt(name, *arguments):
    try: say(job=name, ok=True, result=publish(*arguments)[:200])
    except Exception as e: say(job=name, ok=False, error=" ".join(str(e).split())[:3000])
"""


def prefix():
    if "SPARK_PREFIX" in os.environ:
        return Path(os.environ["SPARK_PREFIX"])
    subprocess.run(
        [
            "micromamba",
            "create",
            "-y",
            "-q",
            "-p",
            DIR / "spark",
            "-c",
            "conda-forge",
            "python=3.11",
            "pyspark",
            "pyarrow",
            "openjdk=17",
        ],
        check=True,
        timeout=200,
    )
    return DIR / "spark"


class Driver:
    """The program may wait for tell() by reading a line."""

    def __init__(s, cluster, program):
        home, tools = prefix(), DIR / "tools"
        tools.mkdir(exist_ok=True)
        (tools / "tidemark").write_text(f'#!/bin/sh\nunset JAVA_HOME\nPATH="{os.environ["PATH"]}" exec "{TM}" "$@"\n')
        (tools / "tidemark").chmod(0o755)
        (DIR / "driver.py").write_text(START + program)
        env = {
            **ENV,
            "PATH": f"{tools}:{home}/bin:{ENV['PATH']}",
            "JAVA_HOME": f"{home}/lib/jvm",
            "PYSPARK_PYTHON": f"{home}/bin/python",
            "TIDEMARK_ORIGIN": cluster.urls,
            "TMPDIR": str(DIR),
            "SPARK_LOCAL_DIRS": str(DIR),
            "SPARK_LOCAL_IP": "127.0.0.1",
            "PYTHONDONTWRITEBYTECODE": "1",
            "SPARK_SUBMIT_OPTS": f"-Djava.io.tmpdir={DIR} -XX:TieredStopAtLevel=1",
            "DRIVER_PORT": str(next(PORTS)),
            "BLOCK_PORT": str(next(PORTS)),
        }
        s.p = subprocess.Popen(
            [home / "bin/python", DIR / "driver.py"],
            env=env,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(DIR / "spark.log", "w"),
        )
        PROCS.append(s.p)

    def hear(s):
        for line in s.p.stdout:
            if line.startswith("SAID "):
                return json.loads(line[5:])
        raise RuntimeError("Spark ended: " + (DIR / "spark.log").read_text()[-600:])

    def tell(s):
        print(file=s.p.stdin, flush=True)

    def below(s):
        """The processes of this driver's Spark, as {id: (parent, words)}, including any that have lost their parent."""
        found = {}
        for each in Path("/proc").glob("[0-9]*"):
            try:
                if (
                    f"SPARK_LOCAL_DIRS={DIR}\0".encode() in (each / "environ").read_bytes()
                    or f"TMPDIR={DIR}\0".encode() in (each / "environ").read_bytes()
                ):
                    found[int(each.name)] = int((each / "stat").read_text().rsplit(")")[-1].split()[1]), (
                        each / "cmdline"
                    ).read_text().split("\0")
            except OSError:
                pass
        return found

    def uploads(s):
        """The running commands, as {id: (parent, part)}."""
        return {
            pid: (parent, words[words.index("--part") + 1])
            for pid, (parent, words) in s.below().items()
            if "--part" in words and words[0].endswith("java")
        }

    def close(s):
        for pid in s.below():
            try:
                os.kill(pid, signal.SIGKILL)
            except OSError:
                pass
