"""One libtorrent node of `rig swarm`. SwarmNode.java describes its arguments and commands."""

import os
import random
import sys
import time
import zlib

import libtorrent as lt

PIECE_BYTES: int = 256 * 1024
TRACKER_ANSWER: int = 50


def open_session(address: str) -> lt.session:
    """A session that finds no peers by itself, on libtorrent's own preset for speed."""
    settings = lt.high_performance_seed()
    settings.update(
        listen_interfaces=address,
        enable_dht=False,
        dht_bootstrap_nodes="",
        enable_lsd=False,
        enable_upnp=False,
        enable_natpmp=False,
        enable_incoming_utp=False,
        enable_outgoing_utp=False,
        alert_mask=lt.alert.category_t.status_notification,
    )
    return lt.session(settings)


def write_torrent(table: str, path: str) -> None:
    files = lt.file_storage()
    lt.add_files(files, table)
    torrent = lt.create_torrent(files, PIECE_BYTES, lt.create_torrent.v1_only)
    lt.set_piece_hashes(torrent, os.path.dirname(table))
    with open(path, "wb") as out:
        out.write(lt.bencode(torrent.generate()))


def add_torrent(session: lt.session, path: str, folder: str, seed: bool) -> lt.torrent_handle:
    params = lt.add_torrent_params()
    params.ti = lt.torrent_info(path)
    params.save_path = folder
    params.flags &= ~(lt.torrent_flags.auto_managed | lt.torrent_flags.paused)
    if seed:
        params.flags |= lt.torrent_flags.seed_mode
    return session.add_torrent(params)


def crc_sum(path: str, chunk_bytes: int) -> int:
    with open(path, "rb") as file:
        return sum(zlib.crc32(chunk) for chunk in iter(lambda: file.read(chunk_bytes), b""))


def main(folder: str, table: str, chunk_bytes: int, place: int, nodes: list[list[str]]) -> None:
    role, _, address = nodes[place]
    session = open_session(address)
    torrent_path = table + ".torrent"
    if place == 0:
        write_torrent(table, torrent_path)
    print("ready torrent")

    # Adding the torrent is kept out of the timing; the clock starts with the first connection.
    input()
    origin = role == "ORIGIN"
    handle = add_torrent(session, torrent_path, os.path.dirname(table) if origin else folder, origin)
    print("following")

    input()
    others = [node[2] for node in nodes[:place]] if not origin else []
    for other in random.sample(others, min(TRACKER_ANSWER, len(others))):
        host, port = other.split(":")
        handle.connect_peer((host, int(port)))
    if role == "SUBSCRIBER":
        while not handle.status().is_seeding:
            session.wait_for_alert(50)
            session.pop_alerts()
            time.sleep(0.01)
        print("done")

    input()
    copy = os.path.join(folder, os.path.basename(table))
    print(handle.status().total_upload, crc_sum(copy, chunk_bytes) if role == "SUBSCRIBER" else 0, 0, 0, 0)
    sys.stdin.read()


main(sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), [node.split(",") for node in sys.argv[5:]])
