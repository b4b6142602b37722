#!/usr/bin/env python3
"""Right behaviour: a job that copies one byte without a fault finishes under the cap that a refusal has named.

Trigger: the destination has 400 unchanged subdirectories that earlier jobs had as their destinations.
CONTROL=1 delivers them with the job for the root. Requires versitygw on PATH. Exit codes: 0 right, 1 fault, 2 setup error.
"""
import atexit
import base64
import contextlib
import datetime
import email.utils
import hashlib
import hmac
import http.client
import http.server
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import types
import urllib.parse
import xml.etree.ElementTree as ElementTree

IS_CONTROL = os.environ.get("CONTROL") == "1"
HOPCOPY = os.environ.get("HOPCOPY", "hopcopy")
ACCOUNT_NAME = "testaccount"
SECRET_KEY = "dGVzdC1zZWNyZXQ="
MIB = 1 << 20
WORK_DIRECTORY = pathlib.Path(tempfile.mkdtemp()).resolve()
CONFIG_PATH = WORK_DIRECTORY / ".config/hopcopy/hopcopy.conf"
# Child processes inherit only these variables, so they use static credentials and loopback endpoints.
ENVIRONMENT = {
    "PATH": os.environ["PATH"], "HOME": str(WORK_DIRECTORY), "TMPDIR": str(WORK_DIRECTORY), "GOMAXPROCS": "4",
    "AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "d1", "GCE_METADATA_HOST": "127.0.0.1:1",
    "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",
    "AWS_ACCESS_KEY_ID": ACCOUNT_NAME, "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
}
atexit.register(shutil.rmtree, WORK_DIRECTORY, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def exit_on_exception(*exception_info):
    traceback.print_exception(*exception_info)
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_exception


def exit_with_result(has_passed, reason):
    print("PASS:" if has_passed else "FAIL:", reason, flush=True)
    sys.exit(0 if has_passed else 1)


def require_setup(condition, reason):
    if not condition:
        print("setup failed:", reason, file=sys.stderr)
        sys.exit(2)


def wait_until(condition, timeout=60):
    """Poll condition, and return whether it became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def is_own_process(pid):
    """Return whether pid has inherited ENVIRONMENT, so that no signal reaches a process that has reused the ID."""
    try:
        return f"HOME={WORK_DIRECTORY}".encode() in pathlib.Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
    except OSError:
        return False


def allocate_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def start_server(command, port, environment=None):
    require_setup(shutil.which(command[0]), f"{command[0]} is not on PATH")
    process = subprocess.Popen(command, env={**ENVIRONMENT, **(environment or {})}, cwd=WORK_DIRECTORY,
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(lambda: (process.kill(), process.wait()))
    require_setup(wait_until(lambda: is_listening(port), 90), f"{command[0]} did not listen on port {port}")
    return process


def send_request(port, method, path, headers=None, body=b""):
    """Return the status, the headers with lower-case names, and the body of a loopback HTTP request."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    try:
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # A server may answer before it has read the body.
            connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        response_headers = {}
        for name, value in response.getheaders():
            name = name.lower()
            response_headers[name] = f"{response_headers[name]},{value}" if name in response_headers else value
        return response.status, response_headers, response.read()
    finally:
        connection.close()


def parse_xml(body):
    root = ElementTree.fromstring(body)
    for element in root.iter():
        element.tag = element.tag.rpartition("}")[2]
    return root


def write_files(directory, content_by_key):
    for key, content in content_by_key.items():
        path = directory / key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return directory


def append_config(name, **fields):
    """Add the remote name to the default configuration file."""
    CONFIG_PATH.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
    with open(CONFIG_PATH, "a") as config:
        config.write(f"[{name}]\n" + "".join(f"{key} = {value}\n" for key, value in fields.items()))
    CONFIG_PATH.chmod(0o600)


class Bucket:
    """The bucket "data" of a server. Its methods bypass any fault proxy."""

    def read_object(self, key):
        status, _, body = self.send("GET", key)
        return body if status == 200 else None

    def read_objects(self, prefix):
        keys = [key for key in self.list_keys(prefix) if not key.startswith(prefix + ".hopcopy/")]
        return {key[len(prefix):]: self.read_object(key) for key in keys}

    def delete_object(self, key):
        return self.send("DELETE", key)

    def read_headers(self, key):
        return self.send("GET", key)[1]


class S3Bucket(Bucket):
    scheme, metadata_prefix = "s3", "x-amz-meta-"

    def __init__(self, server_name="minio", region="d1"):
        self.region = region
        self.port = allocate_port()
        self.data_directory = WORK_DIRECTORY / f"{server_name}-{self.port}"
        self.data_directory.mkdir()
        address = f"127.0.0.1:{self.port}"
        if server_name == "minio":
            start_server(["minio", "server", "--quiet", "--address", address, str(self.data_directory)], self.port, {
                "MINIO_ROOT_USER": ACCOUNT_NAME, "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"})
        else:
            (self.data_directory / "data").mkdir()
            start_server(["versitygw", "--access", ACCOUNT_NAME, "--secret", SECRET_KEY, "--port", address, "--quiet",
                          "--region", region, "posix", str(self.data_directory)], self.port)
        require_setup(wait_until(lambda: self.send("HEAD", "")[0] == 200 or self.send("PUT", "")[0] == 200), "the bucket was not created")

    def export_endpoint(self, port=None):
        ENVIRONMENT["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port or self.port}"

    def add_remote(self, name, port=None, **fields):
        append_config(name, **{"type": "s3", "endpoint": f"http://127.0.0.1:{port or self.port}",
                               "access_key_id": ACCOUNT_NAME, "secret_access_key": SECRET_KEY, **fields})

    def send(self, method, key, query=None, headers=None, body=b""):
        """Send a Signature Version 4 request."""
        timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        headers = {name: value if isinstance(value, bytes) else value.encode() for name, value in {
            "host": f"127.0.0.1:{self.port}", "x-amz-date": timestamp,
            "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), **(headers or {})}.items()}
        path = urllib.parse.quote("/data" + (f"/{key}" if key else ""))
        query_text = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        names = sorted(headers)
        canonical = b"\n".join([method.encode(), path.encode(), query_text.encode(),
                                *(name.encode() + b":" + b" ".join(headers[name].split()) for name in names), b"",
                                ";".join(names).encode(), headers["x-amz-content-sha256"]])
        scope = f"{timestamp[:8]}/{self.region}/s3/aws4_request"
        signature = b"AWS4" + SECRET_KEY.encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical).hexdigest()}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={ACCOUNT_NAME}/{scope}, "
                                    f"SignedHeaders={';'.join(names)}, Signature={signature.hex()}")
        return send_request(self.port, method, path + ("?" + query_text if query_text else ""), headers, body)

    def put_object(self, key, content, headers=None, metadata=None):
        headers = {**(headers or {}), **{self.metadata_prefix + name: value for name, value in (metadata or {}).items()}}
        status, _, body = self.send("PUT", key, headers=headers, body=content)
        require_setup(status == 200, f"PUT of key {key!r} returned status {status}: {body[:300]}")

    def list_keys(self, prefix=""):
        keys, query = [], {"list-type": "2", "prefix": prefix}
        while True:
            root = parse_xml(self.send("GET", "", query)[2])
            keys += [element.text for element in root.findall("Contents/Key")]
            if root.findtext("IsTruncated") != "true":
                return keys
            query["continuation-token"] = root.findtext("NextContinuationToken")

    def list_uploads(self):
        return [element.text for element in parse_xml(self.send("GET", "", {"uploads": ""})[2]).findall("Upload/Key")]

    def enable_versioning(self):
        body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        require_setup(self.send("PUT", "", {"versioning": ""}, body=body)[0] == 200, "versioning was not enabled")


class FaultProxy:
    """An HTTP proxy. handle_request(request) returns (status, headers, body), or None to close the connection."""

    def __init__(self, upstream_port):
        self.upstream_port = upstream_port
        self.handle_request = self.forward_request
        self.history = []
        self.claimed_names = set()
        self.lock = threading.Lock()
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def read_body(self):
                if self.headers.get("transfer-encoding") != "chunked":
                    content_length = int(self.headers.get("content-length", 0))
                    body = self.rfile.read(content_length)
                    if len(body) != content_length:
                        raise ConnectionError(f"request body has {len(body)} bytes, expected {content_length}")
                    return body
                chunks = []
                while chunk_size := int(self.rfile.readline(), 16):
                    chunks.append(self.rfile.read(chunk_size))
                    self.rfile.readline()
                self.rfile.readline()
                return b"".join(chunks)

            def do_GET(self):
                headers = {name.lower(): value for name, value in self.headers.items() if name.lower() != "transfer-encoding"}
                request = types.SimpleNamespace(method=self.command, path=self.path, headers=headers, body=self.read_body())
                response = proxy.handle_request(request)
                proxy.history.append((time.time(), self.command, self.path, response and response[0]))
                if response is None:
                    self.close_connection = True
                    return
                status, headers, body = response
                if self.command != "HEAD":
                    self.close_connection = int(headers.setdefault("content-length", len(body))) != len(body)
                self.send_response_only(status)
                for name in headers.keys() - {"transfer-encoding", "connection"}:
                    self.send_header(name, headers[name])
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

            do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_):
                if not isinstance(sys.exc_info()[1], (OSError, ValueError)):
                    traceback.print_exc()

        server = Server(("127.0.0.1", 0), Handler)
        self.port = server.server_address[1]
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def forward_request(self, request):
        return send_request(self.upstream_port, request.method, request.path, request.headers, request.body)

    def claim_once(self, name):
        """Return True for the first call with name."""
        with self.lock:
            is_first = name not in self.claimed_names
            self.claimed_names.add(name)
            return is_first


class Cluster:
    """A local cluster with the regions src, d1 and d2."""

    def __init__(self, name="state", scale="0.1", max_vms=1, vm_usd_per_hour=1.536, flags=()):
        require_setup(shutil.which(HOPCOPY), "no executable is named by $HOPCOPY, or by hopcopy on PATH")
        self.state_directory = WORK_DIRECTORY / name
        regions = ("src", "d1", "d2")
        profile = write_files(WORK_DIRECTORY / f"{name}-profile", {
            "regions.csv": ("region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour,vm_boot_seconds,"
                            "vm_min_billing_seconds\n" +
                            "".join(f"{r},p,{max_vms},10,16,{vm_usd_per_hour},0,0\n" for r in regions)).encode(),
            "links.csv": ("src,dst,gbps_per_vm,usd_per_gb,rtt_ms\n" +
                          "".join(f"{a},{b},5,0.09,10\n" for a in regions for b in regions if a != b)).encode()})
        atexit.register(self.run_command, "cluster", "down")
        exit_code, result = self.run_command("cluster", "up", "--detach", "--profile", profile, "--scale", scale, *flags)
        require_setup(exit_code == 0, f"cluster up exited with {exit_code}: {result}")

    def run_raw(self, *arguments, timeout=150):
        return subprocess.run([HOPCOPY, *map(str, arguments), "--state-dir", self.state_directory], env=ENVIRONMENT,
                              cwd=WORK_DIRECTORY, capture_output=True, text=True, errors="replace", timeout=timeout)

    def run_command(self, *arguments, timeout=150):
        """Return the exit code and the JSON document of one command."""
        result = self.run_raw(*arguments, "--json", timeout=timeout)
        if result.returncode < 0:
            raise RuntimeError(f"hopcopy {arguments[0]} was ended by signal {-result.returncode}")
        return result.returncode, json.loads(result.stdout or "{}")

    def run_copy(self, *arguments, timeout=150):
        exit_code, job = self.run_command("cp", *arguments, "--max-cost", "5", timeout=timeout)
        print("cp", *(str(argument).replace(f"{WORK_DIRECTORY}/", "") for argument in arguments), "->", f"exit_code={exit_code}",
              f"state={job.get('state')}", job.get("reason") or job.get("error") or "", flush=True)
        return exit_code, job

    def get_job(self, job_id):
        return self.run_command("job", "status", job_id)[1]

    def list_gateway_pids(self, region):
        nodes = self.run_command("cluster", "status")[1].get("nodes", [])
        return [node["pid"] for node in nodes
                if node.get("role") == "gateway" and node.get("region") == region and is_own_process(node.get("pid"))]

    def get_statuses(self, job_id):
        """Return the report's status by key, for a job with one destination."""
        lines = self.run_raw("job", "report", job_id, "--format", "jsonl").stdout.splitlines()
        return {row["key"]: row["status"] for row in map(json.loads, lines)}


from concurrent.futures import ThreadPoolExecutor

ROOT_COUNT = 400
bucket = S3Bucket("versitygw")
bucket.export_endpoint()
profile = write_files(WORK_DIRECTORY / "profile", {
    "regions.csv": b"region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour,usd_per_1000_reads,usd_per_1000_writes\n"
                   b"src,p,8,1,1,0.18,0.0004,0.005\nd1,q,8,1,1,0.18,0.0004,0.005\n",
    "links.csv": b"src,dst,gbps_per_vm,usd_per_gb,rtt_ms\nsrc,d1,1,0.09,10\nd1,src,1,0.09,10\n"})
cluster = Cluster.__new__(Cluster)
cluster.state_directory = WORK_DIRECTORY / "state"
atexit.register(cluster.run_command, "cluster", "down")
require_setup(cluster.run_command("cluster", "up", "--detach", "--profile", profile)[0] == 0, "cluster up failed")
source = write_files(WORK_DIRECTORY / "source", {f"run{index}/f": b"x" for index in range(ROOT_COUNT)})


def run_copy(suffix, max_cost):
    return cluster.run_command("cp", f"src=source{suffix}", f"d1=s3://data/copy{suffix}", "--max-cost", f"{max_cost:.6f}")[1]


if not IS_CONTROL:
    jobs = ThreadPoolExecutor(8).map(lambda index: run_copy(f"/run{index}", 1), range(ROOT_COUNT))
    require_setup(all(job.get("state") == "done" for job in jobs), "a nested job failed")
require_setup(run_copy("", 1).get("state") == "done", "the first job for the root failed")
write_files(source, {"new": b"x"})
max_cost = run_copy("", 0.0002)["required_cost_usd"] + 1e-6
job = run_copy("", max_cost)
first_result = f"max_cost={max_cost:.6f} state={job['state']} spent_usd={job['spent_usd']} {job['reason']}"
is_done = job["state"] == "done"
for _ in range(5):
    if job["state"] == "paused":
        job = run_copy("", job["required_cost_usd"] + 1e-6)
        first_result += f" | resumed with {job['max_cost_usd']}: {job['state']}"
exit_with_result(is_done, first_result)
