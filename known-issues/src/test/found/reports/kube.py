"""A real Kubernetes API server and controllers on loopback, with no nodes. A thread plays the kubelet's part by setting the pods' status.
KUBE_PREFIX names a conda environment with kubernetes-server, kubernetes-client and etcd. Without it, micromamba makes one."""
import json, os, shutil, subprocess, time
from pathlib import Path

from rig import DIR, ENV, PORTS, PROCS, background, must


class Kube:
    def __init__(s):
        home = Path(os.environ.get("KUBE_PREFIX", DIR / "kube"))
        if not home.exists():
            subprocess.run(
                [
                    "micromamba",
                    "create",
                    "-y",
                    "-q",
                    "-p",
                    home,
                    "-c",
                    "conda-forge",
                    "kubernetes-server",
                    "kubernetes-client",
                    "etcd",
                ],
                check=True,
                timeout=200,
            )
        s.env = {
            **ENV,
            "PATH": f"{home}/bin:{ENV['PATH']}",
            "KUBECONFIG": str(DIR / "kubeconfig"),
            "KUBECACHEDIR": str(DIR / "cache"),
        }
        s.files = shutil.copytree("deploy/kubernetes", DIR / "kubernetes")
        store, peer, api = (f"127.0.0.1:{next(PORTS)}" for _ in range(3))
        subprocess.run(["openssl", "genrsa", "-out", DIR / "accounts.key", "2048"], check=True, capture_output=True)
        (DIR / "tokens").write_text("test,admin,1,system:masters\n")
        (DIR / "kubeconfig").write_text(
            json.dumps(
                {
                    "apiVersion": "v1",
                    "kind": "Config",
                    "current-context": "x",
                    "contexts": [{"name": "x", "context": {"cluster": "c", "user": "u"}}],
                    "users": [{"name": "u", "user": {"token": "test"}}],
                    "clusters": [
                        {
                            "name": "c",
                            "cluster": {
                                "server": f"https://{api}",
                                "certificate-authority": str(DIR / "pki/apiserver.crt"),
                            },
                        }
                    ],
                }
            )
        )
        s.start(
            "etcd",
            f"--data-dir={DIR}/etcd",
            "--unsafe-no-fsync",
            f"--listen-client-urls=http://{store}",
            f"--advertise-client-urls=http://{store}",
            f"--listen-peer-urls=http://{peer}",
            f"--initial-advertise-peer-urls=http://{peer}",
            f"--initial-cluster=default=http://{peer}",
        )
        s.start(
            "kube-apiserver",
            f"--etcd-servers=http://{store}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={api.split(':')[1]}",
            f"--cert-dir={DIR}/pki",
            f"--token-auth-file={DIR}/tokens",
            f"--service-account-key-file={DIR}/accounts.key",
            f"--service-account-signing-key-file={DIR}/accounts.key",
            f"--service-account-issuer=https://{api}",
            "--service-cluster-ip-range=10.99.0.0/24",
            "--disable-admission-plugins=ServiceAccount",
        )
        must("the API server", lambda: s.ctl("get", "--raw", "/readyz", ok=False) == "ok", 90, 1)
        s.start(
            "kube-controller-manager",
            f"--kubeconfig={DIR}/kubeconfig",
            "--secure-port=0",
            "--leader-elect=false",
            "--controllers=statefulset,disruption",
        )
        s.healthy, s.least_ready = lambda pod: True, {}

    def start(s, *words):
        PROCS.append(
            subprocess.Popen(
                words,
                env=s.env,
                stdin=subprocess.DEVNULL,
                stdout=open(DIR / f"{Path(words[0]).name}.log", "w"),
                stderr=subprocess.STDOUT,
            )
        )
        return PROCS[-1]

    def ctl(s, *words, ok=True):
        return subprocess.run(
            ["kubectl", *map(str, words)], env=s.env, check=ok, capture_output=True, text=True, timeout=30
        ).stdout

    def edit(s, name, old, new):
        text = (s.files / name).read_text()
        if old not in text:
            raise RuntimeError(f"{name} has no {old}")
        (s.files / name).write_text(text.replace(old, new))

    def pods(s, app):
        return {
            pod["metadata"]["name"]: pod
            for pod in json.loads(s.ctl("get", "pods", "-l", f"app={app}", "-o", "json"))["items"]
        }

    def ids(s, app):
        return {pod["metadata"]["uid"] for pod in s.pods(app).values()}

    @staticmethod
    def ready(pod):
        return any(each["type"] == "Ready" and each["status"] == "True" for each in pod["status"].get("conditions", []))

    def run_pods(s, app, count):
        """Each pod runs at once. It is ready after 5 s, if healthy(pod)."""

        def kubelet(born={}):
            while True:
                pods = s.pods(app)
                s.least_ready[app] = min(s.least_ready.get(app, count), sum(map(s.ready, pods.values())))
                for name, pod in pods.items():
                    up = time.monotonic() - born.setdefault(pod["metadata"]["uid"], time.monotonic()) > 5 and s.healthy(
                        pod
                    )
                    if up != s.ready(pod) or pod["status"]["phase"] != "Running":
                        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(bool(up))}]}
                        s.ctl(
                            "patch",
                            "pod",
                            name,
                            "--subresource=status",
                            "--type=merge",
                            "-p",
                            json.dumps({"status": status}),
                            ok=False,
                        )
                time.sleep(0.5)

        background(kubelet)
        must("the pods", lambda: sum(map(s.ready, s.pods(app).values())) == count, 60, 1)
        time.sleep(2)
        s.least_ready[app] = count

    def roll(s, limit):
        """The exit code of roll-origins, or None if it still ran."""
        process = s.start(str(s.files / "roll-origins"))
        try:
            return process.wait(limit)
        except subprocess.TimeoutExpired:
            process.kill()
