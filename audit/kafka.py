"""One cluster is fed from Kafka while its connectors, the broker and the origins fail. The model is that of the move."""

import signal
import time
from pathlib import Path

from .disks import Disk
from .move import BIDDERS, Move, wait
from .move_model import STALE_S, STREAMS


class Kafka(Move):
    def level(self, step: str) -> None:
        """Every bidder gets all that was sent, and says that it is fresh again."""
        sent = dict(self.sent)
        wait(lambda: self.all_hold(sent), f"the bidders to recover, before the step '{step}'")
        wait(lambda: self.new.listed("feeds", "lag_ms").get("tags") in range(STALE_S * 1000), "a fresh proof")
        self.step(step)

    def cut_power(self, disks: list[Disk]) -> None:
        processes = [self.new.nodes[host] for host in self.new.origins]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for disk in disks:
            disk.cut_power()
        for process, disk in zip(processes, disks):
            process.kill()
            process.wait()
            self.record.add("power", lost=disk.restore_power())
        self.new.ready(*(self.new.start("origin", number) for number in (1, 2, 3)))

    def play(self) -> None:
        side = self.new
        disks = [Disk(Path(f"/run/{side.name}/origin-{number}")) for number in (1, 2, 3)]
        producer = self.start_kafka()
        self.begin(side)
        connector, finish_kafka, finish_writer = side.connector(), self.load(producer, STREAMS[1:]), self.writer(side)
        for bidder in range(BIDDERS):
            self.move_bidder(bidder, side)
        self.level("start")
        self.background(self.bid)

        self.level("kill the only connector")
        connector.kill()
        time.sleep(3)
        connector = side.connector()
        self.level("freeze it until another has taken over")
        connector.send_signal(signal.SIGSTOP)
        other = side.connector()
        self.level("thaw it, with records that the other has saved")
        connector.send_signal(signal.SIGCONT)
        self.level("kill the leader and a connector")
        other.kill()
        side.kill_leader()
        self.level("freeze the broker")
        self.broker.send_signal(signal.SIGSTOP)
        time.sleep(4)
        self.broker.send_signal(signal.SIGCONT)
        self.level("kill the broker")
        self.broker.kill()
        self.broker.wait()
        self.start_broker()
        for _ in range(3):
            self.level("cut the power of all origins")
            self.cut_power(disks)
        self.level("finish")
        self.end(side, finish_kafka, finish_writer)
