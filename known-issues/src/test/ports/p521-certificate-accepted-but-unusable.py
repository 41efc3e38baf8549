"""A certificate with an EC key on P-521 is taken as valid, but no node can shake hands with it.

A subscriber starts with one that openssl issued as docs/security.md asks. With --control the curve is P-384."""
import shutil
import subprocess
from rig import CONTROL, run, until


def test(c):
    c.up({"k": {"a": "b"}})
    sub = c.add("s1", "subscriber")
    sub.credentials = folder = c.dir / "own"
    folder.mkdir()
    shutil.copy(c.pki / "ca/ca.crt", folder)
    for command in (
        f"genpkey -algorithm EC -pkeyopt ec_paramgen_curve:{'P-384' if CONTROL else 'P-521'} -out tls.key",
        "req -x509 -new -config /dev/null -key tls.key -subj /CN=s1 -days 300 -CA ../pki/ca/ca.crt -CAkey ../pki/ca/ca.key"
        " -addext subjectAltName=URI:urn:tidemark:role:subscriber -addext extendedKeyUsage=clientAuth,serverAuth -out tls.crt",
    ):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)
    sub.start()
    counted = lambda: c.origins[0].json("/v1/fleet")["totals"]["states"]["live"] == 1
    until(lambda: counted() or sub.p.poll() is not None, 45)
    log = [l[25:200] for l in sub.log.read_text().splitlines()]
    expected = "a live subscriber, or a refusal to start"
    if sub.p.poll() is not None:
        return not CONTROL, expected, f"a refusal: {log[-1:]}"
    return (
        counted(),
        expected,
        f"a subscriber that runs and is {'' if counted() else 'not '}live; its log ends {log[-1:]}",
    )


run(test, subscribers=0, secure=True)
