#!/usr/bin/env python3
"""On a deployed cluster whose work store is a bucket, "verify --max-cost" fails for each copy outside that bucket's region.

CONTROL=1 uses a directory as the work store.
"""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

CURRENT = os.environ.get("HOPCOPY", "hopcopy")
PREVIOUS = os.environ.get("HOPCOPY_PREVIOUS", "")
IS_CONTROL = os.environ.get("CONTROL") == "1"
ACCOUNT, SECRET = "testaccount", "dGVzdC1zZWNyZXQ="


class SetupError(Exception):
    """A step that precedes the trigger has failed."""


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(description, condition, timeout_seconds=60):
    deadline = time.time() + timeout_seconds
    while not (result := condition()):
        if time.time() > deadline:
            raise SetupError(f"timeout_seconds={timeout_seconds} expired while waiting until {description}")
        time.sleep(0.1)
    return result


def is_port_open(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def create_files(directory, file_count, file_bytes, prefix="f"):
    os.makedirs(directory, exist_ok=True)
    for index in range(file_count):
        with open(f"{directory}/{prefix}{index:04}", "wb") as file:
            file.write(os.urandom(file_bytes))


def write_file(path, content):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as file:
        file.write(content if isinstance(content, bytes) else content.encode())


def list_keys(root):
    keys = []
    for directory, subdirectories, names in os.walk(root):
        subdirectories[:] = [name for name in subdirectories if name != ".hopcopy"]
        keys += [os.path.relpath(f"{directory}/{name}", root) for name in names]
    return sorted(keys)


class Deployment:
    """A temporary directory, and the processes that run in it."""

    def __init__(self, regions=(), coordinator_count=1, gbps=1, max_vms=4):
        self.root = os.path.realpath(tempfile.mkdtemp())
        os.chdir(self.root)
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("HOPCOPY")}
        self.environment.update(HOME=self.root, XDG_CONFIG_HOME="", GOMAXPROCS="2", AWS_EC2_METADATA_DISABLED="true")
        self.processes = {}
        self.regions = regions
        self.server = ",".join(f"127.0.0.1:{find_free_port()}" for _ in range(coordinator_count))
        self.coordinator_ids = range(1, coordinator_count + 1)
        self.work_store = f"{self.root}/work"
        self.binary = CURRENT
        os.makedirs("profile")
        os.makedirs("work")
        with open("profile/regions.csv", "w") as region_file, open("profile/links.csv", "w") as link_file:
            print("region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour,vm_boot_seconds,"
                  "vm_min_billing_seconds", file=region_file)
            print("src,dst,gbps_per_vm,usd_per_gb,rtt_ms", file=link_file)
            for sender in regions:
                print(f"{sender},{sender.split(':')[0]},{max_vms},{gbps},{gbps},1.5,0,0", file=region_file)
                for receiver in regions:
                    if sender != receiver:
                        print(f"{sender},{receiver},{gbps},0.1,10", file=link_file)

    def start_process(self, name, *arguments):
        with open(f"{self.root}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment, start_new_session=True)
        return self.processes[name]

    def stop_processes(self, prefix, signal_number=signal.SIGTERM):
        stopped = [self.processes.pop(name) for name in list(self.processes) if name.startswith(prefix)]
        for process in stopped:
            if process.poll() is None:
                if signal_number == signal.SIGKILL:
                    os.killpg(process.pid, signal_number)
                else:
                    process.send_signal(signal_number)
        for process in stopped:
            process.wait()

    def run_command(self, *arguments, binary=None, timeout_seconds=120):
        return subprocess.run([binary or self.binary, *arguments], stdin=subprocess.DEVNULL, capture_output=True,
                              text=True, env=self.environment, timeout=timeout_seconds)

    def run_client(self, *arguments, **options):
        """Returns the command's JSON document, with its exit code as exit_code."""
        result = self.run_command(
            *arguments, "--server", self.server, "--credentials", "keys/client.pem", "--json", **options)
        return {**json.loads(result.stdout or "{}"), "exit_code": result.returncode, "stderr": result.stderr}

    def create_credentials(self):
        flags = [flag for region in self.regions for flag in ("--region", region)]
        result = self.run_command("cluster", "credentials", "keys", "--profile", "profile", *flags)
        if result.returncode != 0:
            raise SetupError(result.stderr)

    def start_coordinator(self, coordinator_id, *flags):
        self.start_process(
            f"coordinator{coordinator_id}", self.binary, "coordinator", "--server", self.server, "--id",
            str(coordinator_id), "--credentials", "keys/authority.pem", "--profile", "profile", "--work-store",
            self.work_store, "--state-dir", f"{self.root}/state{coordinator_id}", *flags)

    def start_coordinators(self, *flags):
        for coordinator_id in self.coordinator_ids:
            self.start_coordinator(coordinator_id, *flags)

    def wait_for_leader(self):
        wait_until("the cluster has a leader", lambda: self.run_client("job", "list")["exit_code"] == 0)

    def start_host(self, region, suffix=""):
        self.start_process(
            f"host-{region}{suffix}", self.binary, "gateway", "--server", self.server, "--credentials",
            f"keys/join-{region}.pem", "--advertise", "127.0.0.1", "--listen", f"127.0.0.1:{find_free_port()}")

    def start_hosts(self):
        for region in self.regions:
            self.start_host(region)

    def start_s3_server(self, region="us-east-1"):
        port = find_free_port()
        os.makedirs("s3/bucket", exist_ok=True)
        self.s3_arguments = ("versitygw", "--access", ACCOUNT, "--secret", SECRET, "--region", region, "--port",
                             f"127.0.0.1:{port}", "--quiet", "--keep-alive", "posix", f"{self.root}/s3")
        self.start_process("store-s3", *self.s3_arguments)
        endpoint = f"http://127.0.0.1:{port}"
        self.environment.update(
            AWS_ENDPOINT_URL=endpoint, AWS_REGION=region, AWS_ACCESS_KEY_ID=ACCOUNT, AWS_SECRET_ACCESS_KEY=SECRET,
            RCLONE_CONFIG_S3_TYPE="s3", RCLONE_CONFIG_S3_PROVIDER="Other", RCLONE_CONFIG_S3_ENDPOINT=endpoint,
            RCLONE_CONFIG_S3_ACCESS_KEY_ID=ACCOUNT, RCLONE_CONFIG_S3_SECRET_ACCESS_KEY=SECRET,
            RCLONE_CONFIG_S3_REGION=region)
        self.environment.pop("AWS_CA_BUNDLE", None)
        wait_until("the S3 server listens", lambda: is_port_open(port))

    def start_cluster(self, *flags, host_count=1):
        self.create_credentials()
        self.run_command("work-store", "init", self.work_store)
        self.start_coordinators("--bootstrap", *flags)
        self.wait_for_leader()
        for index in range(host_count):
            for region in self.regions:
                self.start_host(region, str(index))

    def list_client_flags(self):
        return ["--server", self.server, "--credentials", f"{self.root}/keys/client.pem"]

    def run_text_client(self, *arguments, **options):
        return self.run_command(*arguments, *self.list_client_flags(), **options)

    def read_log(self, name):
        with open(f"{self.root}/{name}.log") as log:
            return log.read()

    def close(self):
        self.stop_processes("", signal.SIGKILL)
        if os.environ.get("KEEP") == "1":
            print("kept", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_reproduction(deployment, reproduce):
    """Exits with 1 if reproduce returns (True, finding), with 0 for (False, finding), and with 2 for an exception."""
    try:
        has_fault, finding = reproduce(deployment)
        exit_code = int(has_fault)
    except Exception as error:
        finding, exit_code = f"setup failed: {error!r}", 2
    finally:
        deployment.close()
    print(finding)
    sys.exit(exit_code)


def back_up_cluster(deployment, directory):
    """Copies the work store and the state of coordinator 1, with member/snap before member/wal."""
    os.makedirs(directory)
    for log in __import__("glob").glob("state1/*/log-*"):
        os.makedirs(f"{directory}/{log}/member")
        for name in ("snap", "wal"):
            subprocess.check_call(["cp", "-a", f"{log}/member/{name}", f"{directory}/{log}/member/"])
    subprocess.call(["cp", "-a", "work", directory], stderr=subprocess.DEVNULL)


def restore_cluster(deployment, directory, *flags):
    """Follows docs/deployment.md, "Backup and restore", after the loss of all machines and of the work store."""
    deployment.stop_processes("host", signal.SIGKILL)
    deployment.stop_processes("coordinator", signal.SIGKILL)
    for name in ("state1", "work"):
        shutil.rmtree(name)
        subprocess.check_call(["cp", "-a", f"{directory}/{name}", "."])
    result = deployment.run_command("work-store", "init", deployment.work_store, "--lost")
    if result.returncode != 0:
        raise SetupError(result.stderr)
    deployment.start_coordinators(*flags)
    deployment.wait_for_leader()
    deployment.start_hosts()


SOURCE, DESTINATION = "aws:us-east-1", "gcp:b"


def reproduce(deployment):
    deployment.start_s3_server()
    if not IS_CONTROL:
        deployment.work_store = "s3://bucket/work"
    deployment.start_cluster()
    os.makedirs("out")
    create_files("s3/bucket/runs", 10, 1000)
    copy = f"{DESTINATION}={deployment.root}/out/p"
    if deployment.run_client("cp", f"{SOURCE}=s3://bucket/runs", copy, "--max-cost", "1")["exit_code"]:
        raise SetupError("the copy is not done")
    result = deployment.run_text_client("verify", copy, "--max-cost", "1")
    return result.returncode != 0, f"verify exits with {result.returncode}: {result.stdout}"


run_reproduction(Deployment([SOURCE, DESTINATION]), reproduce)
