"""What the scripts' clusters share, on top of the audit's support code. Run the scripts from a checkout's root."""
import hashlib, os, signal, subprocess, sys, threading, time, traceback
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3]))
from audit import support as audit

TM, CONTROL, BEGAN = str(Path.cwd() / "bin/tidemark"), "--control" in sys.argv, time.monotonic()
js = audit.parsed


def now():
    return time.monotonic() - BEGAN


def note(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def patience(limit, step):
    """Gives `until` and `must` with these defaults, in seconds."""

    def until(f, limit, step=step):
        return audit.until(f, limit, step)

    def must(what, f, limit=limit, step=step):
        if not (value := until(f, limit, step)):
            raise RuntimeError(f"gave up on {what} after {limit} s")
        return value

    return until, must


def fetch(port, path, body=None, t=10, method=None, host="127.0.0.1"):
    """The status and the body; 0 and the error if there was no answer."""
    return audit.exchange(host, port, method or ("GET" if body is None else "POST"), path, body, t)[:2]


def ask(port, path, body=None, t=10, method=None, host="127.0.0.1"):
    """The same with the body parsed, or {} if it is not JSON."""
    status, text = fetch(port, path, body, t, method, host)
    return status, js(text)


def background(f, *args):
    thread = threading.Thread(target=f, args=args, daemon=True)
    thread.start()
    return thread


def noise(seed, n):
    return hashlib.shake_128(str(seed).encode()).hexdigest(n // 2)


def jdk():
    return subprocess.check_output(["bash", "-c", "source bin/common.sh; find_jdk; echo $JAVA_HOME"], text=True).strip()


def kill_all(processes):
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def conclude(scenario, clean_up, seconds=0):
    """The scenario returns whether the promise held, and a last line. Exits with 0 if so, 1 if not, 2 on an error."""

    def stop(*_):
        raise SystemExit("the script was stopped, or ran out of time")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(seconds)
    try:
        held, line = scenario()
        code = 0 if held else 1
    except BaseException as failure:
        traceback.print_exc()
        code, line = 2, f"expected to reach the trigger, got {failure!r}"
    signal.alarm(0)
    threading.excepthook = lambda _: None
    try:
        clean_up()
    except Exception:
        traceback.print_exc()
        code = code or 2
    sys.stderr.flush()
    print(line.replace("\n", " "), flush=True)
    os._exit(code)
