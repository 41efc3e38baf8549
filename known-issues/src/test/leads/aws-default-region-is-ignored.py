#!/usr/bin/env python3
"""The manual takes the region "from the same places as the AWS tools". With AWS_DEFAULT_REGION, requests to a local stand-in store are signed for us-east-1. --control: AWS_REGION."""
from rig import CONTROL, Cluster, DIR, PORTS, background, must, run
import http.server


def scenario():
    seen, port = [], next(PORTS)

    class Store(http.server.BaseHTTPRequestHandler):
        def do_GET(s):
            seen.append(s.headers["Authorization"].split("/")[2])
            s.send_response(403)
            s.send_header("Content-Length", "0")
            s.end_headers()

        do_HEAD = do_GET

        def log_message(s, *_):
            pass

    background(http.server.HTTPServer(("127.0.0.1", port), Store).serve_forever)
    env = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": "made-up",
        "AWS_SECRET_ACCESS_KEY": "made-up",
        "AWS_EC2_METADATA_DISABLED": "true",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
        "AWS_CONFIG_FILE": str(DIR / "none"),
        "AWS_SHARED_CREDENTIALS_FILE": str(DIR / "none"),
        "AWS_REGION" if CONTROL else "AWS_DEFAULT_REGION": "eu-west-3",
    }
    Cluster(start=False).cli("restore", "--dry-run", "--from", "s3://backups/today", env=env, ok=False)
    must("a request", lambda: seen, 1)
    return set(seen) == {"eu-west-3"}, f"expected requests signed for eu-west-3, got {set(seen)}"


run(scenario)
