"""A Parquet file has segments as a list of (id, score), which needs `--name-field id`, and caps as a list of
(name, value), which needs no flag. It must be published. In the control the caps are a map."""
import base64, zlib


from rig import CONTROL, Cluster, DIR, run

# DuckDB: select 'u1' as key, [{id: 17, score: 0.5::float}] as seg, [{name: 42, value: 2}] as cap
TRIGGER = (
    "eNqVlM1q20AQx0ejtauDC3JghAQiiIIX1xRTJ7j0ljTk0EMPocfQDyxr25rYTogiQ2855JAnySHPkUMOfYoccuhTdHbXa7d2SxNJs7szmv9vR8"
    "OigzfveySoQY13hAQAyFb1CGiDNl5wKKQ61W0YPQ+BkwMK5slNNk7dpM3VVDuKVQFfO48SdB67Az5EsJumAM4AAraQ7dxOfGXmgV2+YS1d5xkY"
    "vxROz46wb9bSGYp20nPoYmz/Src5QWgrcRpT0Vq6q+AcPJhX5zQ8EyY/+hA/LarhUZF/Loff1GTALaFGC2P/SH1vAfR5Vaqv3K469EUsxqPyjF"
    "CHn6ixmqjpGQkGsQBHResZUMDLWjk8PlVGOxycPEArpoOJ0mrt1GaDcaW9CJM0+SAhpUZCYWJKIo5Gh9Gh7MogjbHqaYs46NbNJsifPn0C0ELU"
    "wrf6C8zubl+u1YDyKJcXnszTWOjjakeJv3uadyscL/g7z37wAnnvyRuPmfpE21Ezl55mXtVWauRO/cE0PVkgb1FeISM7prDOvMylp5EX9f8gbW"
    "cXzGtfXvrMREPBOXPpaeadYUZ3foQygHZ7n8/K/l42U6fl6HiazXrd7e5W1s6r0bjIXuavt1W/2Pry6jl8ZMIB/0B+ARMshv4="
)
# DuckDB: the same with map{42: 2} as cap
PLAIN = (
    "eNqVlMFu00AQhsdjJxgpSE6lsWzJqqxKWYUIRaRVUG8U1AOHHiqOFaKK4wWipi2q60jceuiBJ+mBZ+DIoc/RAweegpndbAIJUOFkdj2z83/+vV"
    "r58MXrAQXUotYBIQEActQDAtqgjSdciqhJTVtGz0Pg5pDCeXObg1s3aXO11Y7BqoCv5/8l6N3zBFwV4D0CXwR7WQbgAiDkiDiu7MRXbv6wxz9Y"
    "a5c+A+PFwOk5CezKWjtD0U4yR67G8bd22xNG1onTGEdr7c7BFXgwd+c0PBOmX4eQPCrr8UlZHFfjD/p0xFtCrQ4m/on+1AEY8l2l3/N2NWEYJM"
    "F0Ul0SSvmBnupTfXZJAYNYgJOyswUU8m2jGp9faKMdjz6yFkX7kInHs9G01lYC9hlbVt4wK5zFmGbpGwUZtVKKUtNEXI2P4iPVV2GWYD2QiLno"
    "7tttUD98egsgQhThK/Ft/Dqn7NCAirhQ154qsiSQQ2pHhb9mwrsNHC/8M8++5gL53VPfPGbKObajMJeZMG8av3nclf1Z7sviVQV3i+oGGdczpn"
    "pzi8tMcNfNf+Hsli6AX3z12WcgGgTOgctMgHcGGN/5MaoQut19Phr7L/OZvqgm52f5bNDf6W/n3aKeTMv8abG7o4fl9rtnj+GACYf8vfgJsuiC"
    "8w=="
)


def scenario():
    cluster = Cluster().wait()
    (DIR / "users.parquet").write_bytes(zlib.decompress(base64.b64decode(PLAIN if CONTROL else TRIGGER)))
    done = cluster.cli("publish", DIR / "users.parquet", "--at", 0, "--wait", "--name-field", "id", ok=False)
    want, got = {"cap:42": "2", "seg:17": "0.5"}, None if done.returncode else cluster.o.row("u1")
    return got == want, f"expected {want}, got {got or done.said[-150:]}"


run(scenario)
