"""`check` says OK, with certificates valid for a year, while the authority that signed them expires.

The credentials come from an existing authority (--ca) that ends in 40 s. Once it has, stock TLS clients can reach
no node. With --control the authority lasts for years. Needs the openssl command."""
import subprocess
import time
from rig import CONTROL, note, run

LIFE = 40


def authority(folder, seconds):
    folder.mkdir()
    (folder / "index").touch()
    (folder / "ca.cnf").write_text(
        "[ca]\ndefault_ca=own\n[own]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\npolicy=any\n"
        "[any]\ncommonName=supplied\n[ext]\nbasicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign\nsubjectKeyIdentifier=hash\n"
    )
    when = lambda s: time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + s))
    for command in (
        "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out ca.key",
        "req -new -key ca.key -subj /CN=Brightlane -out ca.csr",
        "ca -batch -notext -config ca.cnf -selfsign -keyfile ca.key -in ca.csr -extensions ext -out ca.crt"
        f" -startdate {when(-3 * 365 * 86400)} -enddate {when(seconds)}",
    ):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


def test(c):
    ends = time.monotonic() + LIFE
    authority(c.dir / "our-ca", 5 * 365 * 86400 if CONTROL else LIFE)
    expected = "a refusal or a warning before readers fail"
    code, out = c.tool("credentials", "--out", c.pki, "--ca", c.dir / "our-ca")
    if code:
        return not CONTROL, expected, out
    c.up({"k": {"a": "b"}})
    read = lambda: c.subs[0].call("/v1/read", {"keys": ["k"]}, role="read")
    assert read()[0] == 200
    code, line = c.cli("check", role="monitor")
    note(f"{ends - time.monotonic():.0f} s before the end, check exits {code}: {line}")
    note(
        *[
            l
            for l in c.origins[0].call("/metrics")[1].decode().splitlines()
            if l.startswith("tidemark_") and "certificate" in l
        ]
    )
    if code:
        return not CONTROL, expected, line
    time.sleep(max(0, ends + 5 - time.monotonic()))
    status, answer = read()
    code, line = c.cli("check", role="monitor")
    return status == 200, expected, f"a read gets {status or answer.decode()}, and check exits {code}: {line}"


run(test, secure=True)
