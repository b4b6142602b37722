#!/usr/bin/env python3
"""Usage: finished_jobs.py BINARY [JOB_COUNT=50000]

Clones the spend limit record of one job with new IDs, request IDs, URLs and times, and compares the cluster with an empty one.
"""

import glob
import os
import re
import secrets
import time

from common import Cluster, get_argument

job_count = get_argument(2, 50000)


def encode_varint(value):
    encoded = bytearray()
    while value >= 128:
        encoded.append(value & 127 | 128)
        value >>= 7
    return bytes(encoded + bytes([value]))


def run_copy(name):
    query = "?objects=20&size=100kB&spread=0&seed=777777"
    destinations = [f"{region}=synthetic://{cluster.directory}/{name}-{region[:3]}{query}"
                    for region in ("gcp:europe-west1", "azure:koreacentral")]
    return cluster.run_command("cp", f"aws:us-east-1=synthetic://{query}", *destinations, "--max-cost", 1)


def measure_cluster(name):
    for _ in range(3):
        cluster.run_command("cluster", "down")
        start = time.time()
        cluster.start_cluster()
        cluster.run_command("job", "status", job["id"])
        restart = time.time() - start
        time.sleep(2)
        rss = cluster.sum_usage("coordinator", "rss_mib")
        page = min(cluster.measure_command("--json", "job", "list", "--limit", 20)[0] for _ in range(3))
        print(f"{name}: restart {restart:.2f} s, {rss} MiB, page {page:.3f} s", flush=True)


with Cluster() as cluster:
    cluster.start_cluster()
    job = run_copy("run777777")
    measure_cluster("1 job")
    cluster.run_command("cluster", "down")
    path = sorted(glob.glob(f"{cluster.state_directory}/**/.hopcopy/marks/{job['id']}/*", recursive=True))[-1]
    mark, root = open(path, "rb").read(), os.path.dirname(os.path.dirname(path))
    seconds = next(second for second in range(int(time.time()), 0, -1) if encode_varint(second) in mark)
    request_id = re.search(rb"[A-Z2-7]{26}", mark).group()
    for index in range(job_count):
        clone_id = "job-" + secrets.token_hex(6)
        os.mkdir(f"{root}/{clone_id}")
        open(f"{root}/{clone_id}/{os.path.basename(path)}", "wb").write(mark.replace(job["id"].encode(), clone_id.encode()).replace(b"777777", b"%06d" % index)
            .replace(request_id, secrets.token_hex(13).encode()).replace(encode_varint(seconds), encode_varint(seconds - 10 - index * 15)))
    start = time.time()
    cluster.start_cluster()
    print(f"rebuilt in {time.time() - start:.1f} s, {cluster.sum_usage('coordinator', 'rss_mib')} MiB", flush=True)
    time.sleep(25)
    print(f"25 s later: {cluster.sum_usage('coordinator', 'rss_mib')} MiB", flush=True)
    measure_cluster(f"{job_count} jobs")
    for arguments in (["job", "status", clone_id], ["job", "list", "--search", clone_id], ["job", "list", "--state", "paused"], ["cluster", "spend"], ["job", "list"]):
        print(arguments, cluster.measure_command(*arguments), flush=True)
    print(cluster.run_command("cluster", "spend")["total_usd"], job["spent_usd"] * (job_count + 1), run_copy("run000005")["elapsed_seconds"], job["elapsed_seconds"])
