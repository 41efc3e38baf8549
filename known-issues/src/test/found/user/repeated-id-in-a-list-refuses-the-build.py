"""One user's list of segment ids has an id twice, as `list()` or `collect_list` gives it. The reference promises a tag
with an empty value for each id, and nothing conflicts, so the build must be published. The control has no repeat."""
import base64, zlib


from rig import CONTROL, Cluster, DIR, run

# DuckDB: select 'u1' as key, [17, 17, 18] as seg
TRIGGER = (
    "eNqlUk1Lw0AQnUyWmEOEtDBLAjlEoUuFUkxLpMdWeuxBPBZRTLNq6YdgmoK3HDz2l/iT/An+CmdTC4Lgxdl5zOblzdvNbq5G1wkJ8sibEBIAIK"
    "NMCKhJzQ5TPjnk7Gm0LAQW++RPuDDTYDQZLP+wODss/m44YXrE9c8wro6NIx/+FzSMIoADAFyG8az2hSOuE4Y8fsuhQpf3UpmXXt0/jI1WQFyx"
    "BWF4k0JwnJezRZ7dFbMnvbonAeS1MLAX+rUFkPKs0I98YA6kIhDLebEhPi1kyZFe6pVeb1qnIDGMwo6CiLyQ/LDuJmblVE5VV7lRgGViIJk8zB"
    "sNUDubbgFMI5rGgVmsXuRgzi6OfEdOtbNUFgXCXEwgzBUp8fPJ2H3WdvLNlqhcaLfH/Gnjy3irX4r58zreJt1+txe3s3K+zOPzbNDXad57uDgD"
    "zwK44n/mC3MkQb0="
)
# DuckDB: the same with [17, 18]
PLAIN = (
    "eNqlUk1Lw0AQnWyWmkOEtDBLAjmsQpcKpZiWSI+p9NhD8VhEMc2qpR+CaQrecvDYX+JP8if4K5zdUhAEL07msZs3894muzsd3STI0Ud/ggwBgB"
    "GqBAFb2OoSFWADGweaOQ4Dag4wmNBATJPQIlD7p0PZtVUrOCN6ZFR/halzl404/C8wi2OAIwA8QkCoDwOFtAkZPb/boWYefUttir7VZ9L0cpA1"
    "WSCLblMIT4tqvizy+3L+rNcPyAH9NgvdpX5rA6Q0K/UTbVgDUh7y1aLcIu0Wo5YTvdJrvdm2z0GwKI66CmL0Iwwiq0ZixUzMVE95cciqxEAQeZ"
    "w3m6D2Lt4BGCEzwqFZzC5yNCcXLj4Ypdo7Ko9Dbg4m5OaIFP/5Zuy+rJ14dwVTHnQ6Y/q18bXc6ddy8bKRu6Q36PVlJ68Wq0Je5sOBTov+49UF"
    "+A7AlO7MN09QQac="
)


def scenario():
    cluster = Cluster().wait()
    (DIR / "users.parquet").write_bytes(zlib.decompress(base64.b64decode(PLAIN if CONTROL else TRIGGER)))
    done = cluster.cli("publish", DIR / "users.parquet", "--at", 0, "--wait", ok=False)
    want, got = {"seg:17": "", "seg:18": ""}, None if done.returncode else cluster.o.row("u1")
    return got == want, f"expected {want}, got {got or done.said[-150:]}"


run(scenario)
