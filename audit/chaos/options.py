"""What a run may vary. Each field is a flag of the command. In a list of faults or builds, a repeat adds weight."""

from dataclasses import dataclass

ORIGIN_FAULTS = (
    "kill,kill,term,pause,pause,cut,deaf,mute,pair,pair,lossy,reset,wipe,old,killall,pauseall,noreply,cut_restart"
)
RELAY_FAULTS = "kill,term,pause,cut,deaf,mute,upcut,lossy,reset,wipe,old,killall,killall,pauseall,cutall"
HOST_FAULTS = (
    "kill,kill,term,pause,cut,deaf,mute,lossy,reset,wipe,old,old,reslice,reslice,cut_restart,quick_kills,unshare"
)
SERVER_FAULTS = "kill,kill,term,pause,pause,cut,deaf,mute,pair,lossy,reset,wipe,wipe,old,old,killall,cut_restart"
DRAIN_NOTICE_SECONDS = 1


@dataclass(frozen=True)
class Options:
    seconds: int = 170  # Of faults. Starting and settling take about a minute more.
    seed: int = 1

    # Any role also takes power and powerall, but not in a run with full.
    origin: str = ORIGIN_FAULTS  # Also members, move, full and rewind.
    relay: str = RELAY_FAULTS  # Also full and loseall.
    host: str = HOST_FAULTS  # Also full, lonely and, with --tight, ambush.
    server: str = SERVER_FAULTS  # Also outlast, after which its parts have moved.
    second: int = 1  # Whether a second, short fault may strike the origins, or the table servers, during another.
    gap: float = 3  # The most seconds between two faults of a host.
    longest: float = 8  # The seconds that the longest faults last.

    origins: int = 3
    servers: int = 0  # Table servers. With three or more, all tables but `default` are placed.
    place_at: float = 0  # If not 0, the origins hold every table until this second. Then all are placed, `default` too.
    standby: int = 0  # Whether a second cluster follows the tables.
    tls: int = 0  # Whether every connection has mutual TLS, with a certificate for each node's name.
    retention: str = "48h"
    wave: str = "500ms"
    cap: int = 0  # The memory cap of two hosts, in MiB.
    tight: int = 0  # MiB of ballast in `default`, which whole builds rewrite. Two hosts get room for only 1.2 tables.
    budget: str = ""  # The sidecars' --bulk-budget.
    skew: int = 0  # Whether four nodes' wall clocks are hours off. It needs libfaketime.
    crowd: int = 0  # Further hosts, which nobody reads. With a narrow link they bring out stand-ins.
    narrow: str = ""  # The rate of the origins' link, such as 9mbit.
    former: str = ""  # A checkout of the last release, on which the nodes begin.
    upgrade_at: float = 60  # From this second on, a node that starts is upgraded.

    tables: str = "default,ids,spend,temp"
    rows: int = 5000  # Of `default`.
    ids: int = 52000  # The rows of `ids`.
    ids_deadlines: int = 0
    feed: int = 1  # Whether the sources of `ids` are a continuous feed.
    bloat: int = 0  # MiB that one table grows by from time to time.
    bloated: str = "default"
    huge: float = 0.0012  # The share of writes with thousands of changes. At 0.05, rollbacks come late.
    lazy: float = 1  # Multiplies the clients' pauses.
    quiet: int = 0  # Makes silences likelier.

    builds: str = "changed,changed,changed,small,whole,offsets,offsets,rollback,rollback"
    veto: float = 0.15  # The share of builds that the embedded host vetoes.
    hold: float = 0.12  # The share that stop after the canaries.
    uploaders: int = 1  # The commands that upload each build.
    rivals: int = 1  # Pipelines for each table.
    pipe_gap: float = 2  # The most seconds between two jobs.
    between: int = 1  # Whether hourly builds go out while a nightly job runs.
    expired_by: int = 1  # Whether stamps say that the job drops no expired tags.

    def most_seconds(self) -> int:
        """An upgrade goes on until its features have been enabled for a turn."""
        return self.seconds + (1200 if self.former else 0)

    def has_fault(self, name: str) -> bool:
        return name in self.origin + self.relay + self.host + self.server

    def has_deadlines(self, table: str) -> bool:
        return table != "ids" or bool(self.ids_deadlines)

    def rows_of(self, table: str) -> int:
        return {"default": self.rows, "ids": self.ids, "spend": 1500, "temp": 400}[table]


def has_builds(table: str) -> bool:
    return table in ("default", "ids")
