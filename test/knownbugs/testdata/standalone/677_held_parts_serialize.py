#!/usr/bin/env python3
"""With default buffers, five Azure destinations in one region limit a job with streamed parts to one part at a time.

Right behaviour, as in 6294ea30: the transfer of the next part overlaps the upload of the previous one, and the job reaches its plan.
Trigger: 5 Azure destinations in one region, and a Put Block of 128 MiB that takes 6 s. CONTROL=1 has one Azure destination.
Needs virtuals3 and azurite-blob on PATH.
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
import re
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
HOPCOPY = shutil.which(os.environ.get("HOPCOPY") or "hopcopy")
HOPCOPY = HOPCOPY and os.path.abspath(HOPCOPY)
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 420))
START_TIME = time.monotonic()
STOPPED_STATES = ("paused", "done", "failed", "refused", "canceled")
ACCOUNT_NAME = "testaccount"
SECRET_KEY = "dGVzdC1zZWNyZXQ="
MIB = 1 << 20
WORK_DIRECTORY = pathlib.Path(tempfile.mkdtemp()).resolve()
STATE_DIRECTORY = WORK_DIRECTORY / "state"
CONFIG_PATH = WORK_DIRECTORY / ".config/hopcopy/hopcopy.conf"
# Child processes inherit only these variables, so they use static credentials and loopback endpoints.
ENVIRONMENT = {
    "PATH": os.environ["PATH"], "HOME": str(WORK_DIRECTORY), "TMPDIR": str(WORK_DIRECTORY), "GOMAXPROCS": "4",
    "AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1", "AZURE_STORAGE_REGION": "koreacentral", "GCE_METADATA_HOST": "127.0.0.1:1",
    "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",
    "AWS_ACCESS_KEY_ID": ACCOUNT_NAME, "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
}


def exit_with_result(has_passed, expected, actual):
    print("PASS:" if has_passed else "FAIL:", f"expected {expected}; got {actual}", flush=True)
    sys.exit(0 if has_passed else 1)


def fail_setup(reason):
    remove_resources()
    print("SETUP:", " ".join(str(reason).split()), flush=True)
    os._exit(2)


def require_setup(condition, reason):
    if not condition:
        fail_setup(reason)


def exit_on_exception(exception_type, exception, exception_traceback):
    traceback.print_exception(exception_type, exception, exception_traceback)
    fail_setup(f"{exception_type.__name__}: {exception}")


def is_own_process(pid):
    """Return whether pid has inherited ENVIRONMENT, so that no signal reaches a process that the script did not start."""
    try:
        return f"HOME={WORK_DIRECTORY}".encode() in pathlib.Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
    except OSError:
        return False


def kill_process(pid):
    if is_own_process(pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)


def remove_resources():
    while pids := [name for name in os.listdir("/proc") if name.isdigit() and is_own_process(name)]:
        for pid in pids:
            kill_process(pid)
        time.sleep(0.1)
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


atexit.register(remove_resources)
sys.excepthook = exit_on_exception
signal.signal(signal.SIGTERM, lambda *_: fail_setup("the script received SIGTERM"))
signal.signal(signal.SIGALRM, lambda *_: fail_setup(f"the script exceeded TIMEOUT_SECONDS={TIMEOUT_SECONDS}"))
signal.alarm(TIMEOUT_SECONDS)
require_setup(HOPCOPY, "no executable is named by $HOPCOPY, or by hopcopy on PATH")


def get_remaining_seconds():
    """Return how long a script may still wait, leaving 10 s of TIMEOUT_SECONDS for its result."""
    return max(0, START_TIME + TIMEOUT_SECONDS - 10 - time.monotonic())


def wait_until(condition, timeout=60, interval=0.05):
    """Poll condition, and return whether it became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def allocate_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def start_server(command, port, environment=None):
    require_setup(shutil.which(command[0]), f"{command[0]} is not on PATH")
    process = subprocess.Popen(list(map(str, command)), env={**ENVIRONMENT, **(environment or {})}, cwd=WORK_DIRECTORY,
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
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


class S3Bucket(Bucket):
    scheme, metadata_prefix = "s3", "x-amz-meta-"

    def __init__(self, server_name="minio", region="us-east-1"):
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


class AzureBucket(Bucket):
    scheme, metadata_prefix = "az", "x-ms-meta-"

    def __init__(self):
        self.port = allocate_port()
        start_server(["azurite-blob", "--blobHost", "127.0.0.1", "--blobPort", str(self.port), "--inMemoryPersistence",
                      "--disableTelemetry", "--skipApiVersionCheck", "--silent"], self.port,
                     {"AZURITE_ACCOUNTS": f"{ACCOUNT_NAME}:{SECRET_KEY}"})
        require_setup(self.send("PUT", "", {"restype": "container"})[0] == 201, "the container was not created")

    def export_endpoint(self, port=None):
        ENVIRONMENT["AZURE_STORAGE_CONNECTION_STRING"] = (
            f"DefaultEndpointsProtocol=http;AccountName={ACCOUNT_NAME};AccountKey={SECRET_KEY};"
            f"BlobEndpoint=http://127.0.0.1:{port or self.port}/{ACCOUNT_NAME}")

    def send(self, method, key, query=None, headers=None, body=b""):
        """Send a Shared Key request. All names in headers must start with x-ms-."""
        query = query or {}
        headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2021-08-06", **(headers or {})}
        path = urllib.parse.quote(f"/{ACCOUNT_NAME}/data" + (f"/{key}" if key else ""))
        lines = [method, "", "", str(len(body) or ""), *[""] * 8, *(f"{name}:{headers[name]}" for name in sorted(headers)),
                 f"/{ACCOUNT_NAME}{path}", *(f"{name}:{query[name]}" for name in sorted(query))]
        signature = hmac.digest(base64.b64decode(SECRET_KEY), "\n".join(lines).encode(), "sha256")
        headers["authorization"] = f"SharedKey {ACCOUNT_NAME}:{base64.b64encode(signature).decode()}"
        query_text = urllib.parse.urlencode(query, quote_via=urllib.parse.quote)
        return send_request(self.port, method, f"{path}?{query_text}", headers, body)

    def put_object(self, key, content, headers=None, metadata=None):
        headers = {"x-ms-blob-type": "BlockBlob", **{"x-ms-blob-" + name: value for name, value in (headers or {}).items()},
                   **{self.metadata_prefix + name: value for name, value in (metadata or {}).items()}}
        status, _, body = self.send("PUT", key, headers=headers, body=content)
        require_setup(status == 201, f"PUT of key {key!r} returned status {status}: {body[:300]}")


class GCSBucket(Bucket):
    scheme, metadata_prefix = "gs", "x-goog-meta-"

    def __init__(self, region="europe-west1"):
        self.port = allocate_port()
        start_server(["fake-gcs-server", "-scheme", "http", "-host", "127.0.0.1", "-port", str(self.port), "-public-host",
                      "127.0.0.1", "-location", region, "-log-level", "error", "-backend", "memory"], self.port)
        send_request(self.port, "POST", "/storage/v1/b", {"content-type": "application/json"}, b'{"name":"data"}')

    def export_endpoint(self, port=None):
        ENVIRONMENT["STORAGE_EMULATOR_HOST"] = f"127.0.0.1:{port or self.port}"

    def send(self, method, key):
        name = urllib.parse.quote(key, safe="")
        return send_request(self.port, method, f"/data/{name}" if method == "GET" else f"/storage/v1/b/data/o/{name}",
                            {"accept-encoding": "gzip"})

    def put_object(self, key, content, headers=None, metadata=None):
        properties = {"name": key, "metadata": metadata or {}, "contentType": "application/octet-stream"}
        for name, value in (headers or {}).items():
            first, second = name.split("-")
            properties[first + second.title()] = value
        boundary = os.urandom(16).hex().encode()
        body = b"".join([b"--", boundary, b"\r\nContent-Type: application/json\r\n\r\n", json.dumps(properties).encode(),
                         b"\r\n--", boundary, b"\r\nContent-Type: ", properties["contentType"].encode(), b"\r\n\r\n", content,
                         b"\r\n--", boundary, b"--\r\n"])
        status, _, _ = send_request(self.port, "POST", "/upload/storage/v1/b/data/o?uploadType=multipart",
                                    {"content-type": "multipart/related; boundary=" + boundary.decode()}, body)
        require_setup(status == 200, f"the upload of key {key!r} returned status {status}")


class FaultProxy:
    """An HTTP proxy. handle_request(request) returns (status, headers, body), or None to close the connection."""

    def __init__(self, upstream_port):
        self.upstream_port = upstream_port
        self.handle_request = self.forward_request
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


def build_command(arguments, state_directory=STATE_DIRECTORY):
    return [HOPCOPY, *map(str, arguments), "--state-dir", state_directory]


def run_hopcopy(*arguments, timeout=200):
    """Return the exit code and the combined stdout and stderr of one hopcopy command."""
    result = subprocess.run(build_command(arguments), env=ENVIRONMENT, stdin=subprocess.DEVNULL,
                            cwd=WORK_DIRECTORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", timeout=timeout)
    output = re.sub(r"(?m)^job-\w+ .*\n", "", result.stdout)  # Removes the progress lines.
    print("$ hopcopy", *arguments, f"\n{output[-1800:].rstrip()}\nexit code {result.returncode}", flush=True)
    return result.returncode, output


def run_copy(*arguments):
    return run_hopcopy("cp", *arguments, "--max-cost", "5")


def run_json(*arguments, timeout=120, state_directory=STATE_DIRECTORY):
    """Return the JSON document of one hopcopy command. If it prints none and fails, the result has the key "error"."""
    try:
        result = subprocess.run(build_command([*arguments, "--json"], state_directory), env=ENVIRONMENT, cwd=WORK_DIRECTORY,
                                stdin=subprocess.DEVNULL, capture_output=True, errors="replace", timeout=timeout)
    except subprocess.TimeoutExpired:
        return {"error": f"no answer within timeout={timeout:.0f} s"}
    try:
        return json.loads(result.stdout)
    except ValueError:
        return {"error": result.stderr[-500:]} if result.returncode else {}


def require_json(*arguments, **options):
    document = run_json(*arguments, **options)
    require_setup("error" not in document, f"hopcopy {' '.join(map(str, arguments))} failed: {document.get('error')}")
    return document


def write_profile(regions, vm_gbps, max_vms=1, gbps_by_link=None):
    """Write a full mesh without boot times or store limits, and return its directory. A link defaults to vm_gbps."""
    region_rows = [f"{region},{region.split(':')[0]},{max_vms},{vm_gbps},{vm_gbps},{0.18 * vm_gbps:.6f}" for region in regions]
    link_rows = [f"{source},{destination},{(gbps_by_link or {}).get((source, destination), vm_gbps)},0.09,40"
                 for source in regions for destination in regions if source != destination]
    return write_files(WORK_DIRECTORY / "profile", {
        "regions.csv": "\n".join(["region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour", *region_rows, ""]).encode(),
        "links.csv": "\n".join(["src,dst,gbps_per_vm,usd_per_gb,rtt_ms", *link_rows, ""]).encode()})


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and ".hopcopy" not in path.parts)
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def format_s3_error(status, code, message="injected by the test proxy"):
    body = f"<Error><Code>{code}</Code><Message>{message}</Message><RequestId>1</RequestId></Error>".encode()
    return status, {"content-type": "application/xml"}, body


def replace_body(response, body):
    status, headers, _ = response
    return status, {**headers, "content-length": len(body)}, body


def start_cluster(regions, *flags, vm_gbps=5, max_vms=1, state_directory=STATE_DIRECTORY):
    """Start a detached local cluster on a full mesh of regions, and return the output of `cluster up`."""
    return require_json("cluster", "up", "--detach", "--profile", write_profile(regions, vm_gbps, max_vms), *flags,
                        state_directory=state_directory)


def get_job(job_id):
    return require_json("job", "status", job_id)


def describe_job(job):
    return f"state={job.get('state')} reason={(job.get('reason') or job.get('error') or '')[:300]!r}"


def list_node_pids(role, region=None):
    nodes = require_json("cluster", "status").get("nodes", [])
    return [node["pid"] for node in nodes
            if node.get("role") == role and region in (None, node.get("region")) and is_own_process(node.get("pid"))]


def start_virtual_s3(*flags):
    """Start the project's bench/virtuals3, and return its port."""
    port = allocate_port()
    start_server(["virtuals3", "-listen", f"127.0.0.1:{port}", "-index", f"127.0.0.1:{port}", *flags], port)
    return port


def get_bucket_report(port, bucket_name):
    return json.loads(send_request(port, "GET", f"/{bucket_name}?report")[2])


def print_events(job_id):
    for event in get_job(job_id).get("events", []):
        print("  event", " ".join(str(value) for value in event.values())[:260])


def start_sink_proxy(upstream_port, is_part, answer_part):
    """Forward all requests except parts, whose bodies are discarded. answer_part() returns the response to a part."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            remaining = int(self.headers.get("content-length", 0))
            if self.command == "PUT" and is_part(self.path, remaining):
                while remaining and (block := self.rfile.read(min(remaining, MIB))):
                    remaining -= len(block)
                status, headers, body = answer_part()
            else:
                status, headers, body = send_request(upstream_port, self.command, self.path, dict(self.headers), self.rfile.read(remaining))
            headers.setdefault("content-length", len(body))
            self.send_response_only(status)
            for name in headers.keys() - {"transfer-encoding", "connection"}:
                self.send_header(name, headers[name])
            self.end_headers()
            self.wfile.write(body)

        do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


SOURCE_REGION, S3_REGION, AZURE_REGION = "aws:us-east-1", "aws:eu-west-1", "azure:koreacentral"
AZURE_DESTINATION_COUNT = 1 if IS_CONTROL else 5
PUT_BLOCK_SECONDS = 6


def answer_block():
    time.sleep(PUT_BLOCK_SECONDS)
    return 201, {}, b""


port = start_virtual_s3("-runs", 1, "-small", 0, "-large", 1, "-large-size", 3 * 10**12, "-latency", "5ms", "-list-latency", "5ms")
ENVIRONMENT["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
azure = AzureBucket()
azure.export_endpoint(start_sink_proxy(azure.port, lambda path, size: "comp=block&" in path + "&" and size > MIB, answer_block))
start_cluster([SOURCE_REGION, S3_REGION, AZURE_REGION], vm_gbps=0.6)
job = run_json("cp", f"{SOURCE_REGION}=s3://source/data", f"{S3_REGION}=s3://first/data",
               *(f"{AZURE_REGION}=az://data/partner{index}" for index in range(AZURE_DESTINATION_COUNT)),
               "--compress", "off", "--strategy", "direct", "--max-cost", 50000, "--detach")
require_setup("id" in job, describe_job(job))
time.sleep(15)
first = get_job(job["id"])
time.sleep(50)
last = get_job(job["id"])
delivered_bytes = last["destinations"][0]["bytes_delivered"] - first["destinations"][0]["bytes_delivered"]
rate_gbps = delivered_bytes * 8e-9 / (last["elapsed_seconds"] - first["elapsed_seconds"])
print_events(job["id"])
planned_gbps = 0.6 / (1 + AZURE_DESTINATION_COUNT)
exit_with_result(rate_gbps >= 0.75 * planned_gbps, f"at least 75% of the planned {planned_gbps:.2f} Gbps at the S3 destination", f"rate_gbps={rate_gbps:.3f} {describe_job(last)}")
