"""A stand-in for S3 on loopback that holds one small table, and notes whose key signs each request. It also hands out a pod's role, as a container's endpoint does."""
import http.server, json, re, urllib.parse

from rig import DIR, FILL, PORTS, background, file, table


class Store:
    def __init__(s):
        s.signers, rows, url = set(), table(FILL).encode(), f"http://127.0.0.1:{(port := next(PORTS))}"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(h):
                path, _, query = h.path.partition("?")
                code, body, prefix = 200, rows, dict(urllib.parse.parse_qsl(query)).get("prefix", "")
                s.signers.update(re.findall("Credential=([^/]*)", h.headers.get("Authorization", "")))
                if path == "/role":
                    body = json.dumps(
                        {
                            "AccessKeyId": "ROLE-OF-THE-POD",
                            "SecretAccessKey": "made-up",
                            "Token": "made-up",
                            "Expiration": "2099-01-01T00:00:00Z",
                        }
                    ).encode()
                elif "list-type" in query:
                    entry = (
                        f'<Contents><Key>users.jsonl</Key><Size>{len(rows)}</Size><ETag>"1"</ETag><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>'
                        * "users.jsonl".startswith(prefix)
                    )
                    body = f"<ListBucketResult><Name>ads</Name><IsTruncated>false</IsTruncated><KeyCount>{int(bool(entry))}</KeyCount>{entry}</ListBucketResult>".encode()
                elif path != "/ads/users.jsonl":
                    code, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
                h.send_response(code)
                for name, value in (
                    ("Content-Length", len(body)),
                    ("ETag", '"1"'),
                    ("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT"),
                ):
                    h.send_header(name, value)
                h.end_headers()
                h.wfile.write(body * (h.command == "GET"))

            do_HEAD, log_message = do_GET, lambda *_: None

        background(http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever)
        s.env = {
            "HOME": str(DIR),
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": url,
            "AWS_REGION": "us-east-1",
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": url + "/role",
            "AWS_CONFIG_FILE": str(DIR / "config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(DIR / "none"),
        }

    def profile(s, name, works):
        keys = json.dumps({"Version": 1, "AccessKeyId": "KEY-OF-THE-PROFILE", "SecretAccessKey": "made-up"})
        program = file(
            "get-keys",
            f"#!/bin/sh\necho '{keys}'\n"
            if works
            else "#!/bin/sh\necho 'your session has ended: log in again' >&2\nexit 1\n",
        )
        program.chmod(0o755)
        file("config", f"[profile {name}]\ncredential_process = {program}\n")
