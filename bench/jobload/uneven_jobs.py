#!/usr/bin/env python3
"""Usage: uneven_jobs.py BINARY [JOB_COUNT=400] [SECONDS=3000]

Submits jobs of uneven size to three coordinators with 8 VMs of 0.1 Gbps per region and 45 s boots. Kills a gateway
every 30 s and the leader every 150 s.
"""

import collections
import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import STOPPED_STATES, Cluster, get_argument

job_count, duration = get_argument(2, 400), get_argument(3, 3000)
REGIONS = ["aws:us-east-1", "gcp:europe-west1", "azure:koreacentral"]
generator = random.Random(7)
sizes_mb = [500 if index % 50 == 25 else min(generator.lognormvariate(1, 1.2), 100) for index in range(job_count)]


def submit_job(index):
    query = f"?objects=20&size={int(sizes_mb[index] * 50)}kB&spread=0&seed={index}"
    destinations = [f"{region}=synthetic://{cluster.directory}/{index}-{region[:3]}{query}" for region in REGIONS[1:]]
    return cluster.run_command("cp", "--detach", f"{REGIONS[0]}=synthetic://{query}", *destinations, "--max-cost", 0.5).get("error")


def kill_node(is_match):
    own_pids = {process["pid"] for process in cluster.list_processes()}
    pids = [node["pid"] for node in cluster.run_command("cluster", "status").get("nodes", []) if is_match(node) and node.get("pid") in own_pids]
    if pids:
        with contextlib.suppress(OSError):
            os.kill(generator.choice(pids), 9)
    return bool(pids)


with Cluster() as cluster:
    cluster.write_profile(REGIONS, 8, 0.1)
    path = cluster.profile_directory + "/regions.csv"
    lines = open(path).read().splitlines()
    open(path, "w").write("\n".join([lines[0] + ",vm_boot_seconds,vm_min_billing_seconds"] + [line + ",45,60" for line in lines[1:]]) + "\n")
    cluster.start_cluster("--coordinators", 3)
    start = time.time()
    with ThreadPoolExecutor(8) as pool:
        print("submit errors", [error for error in pool.map(submit_job, range(job_count)) if error][:3], flush=True)
    kills = collections.Counter()
    next_gateway_kill, next_leader_kill, next_print = 30, 150, 0
    while True:
        elapsed = time.time() - start
        if elapsed > next_gateway_kill and kill_node(lambda node: node["role"] == "gateway"):
            kills["gateway"] += 1
            next_gateway_kill = elapsed + 30
        if elapsed > next_leader_kill and kill_node(lambda node: node.get("leader")):
            kills["leader"] += 1
            next_leader_kill += 150
            time.sleep(5)
            cluster.start_cluster()
        jobs = cluster.run_command("job", "list").get("jobs") or []
        states = dict(collections.Counter(job["state"] for job in jobs))
        if elapsed > next_print:
            next_print += 60
            print(f"{elapsed:.0f} s: {states}", flush=True)
        if elapsed > duration or jobs and all(state in STOPPED_STATES for state in states):
            break
        time.sleep(3)
    done = [job for job in jobs if job["state"] == "done"]
    seconds = sorted([job["elapsed_seconds"] for job in done] + [float("inf")] * (job_count - len(done)))
    invoice = cluster.run_command("cluster", "invoice")
    print("reasons", collections.Counter(job["reason"][:90] for job in jobs if job.get("reason")).most_common(4))
    print("events", dict(collections.Counter(event["kind"] for job in jobs for event in job.get("events") or [])))
    excess = [job["id"] for job in done if cluster.run_command("cluster", "invoice", "--job", job["id"])["total_usd"] > job["spent_usd"] + 1e-9]
    print(f"{states} after {elapsed:.0f} s, kills {dict(kills)}: {3600 * len(done) / elapsed:.0f} jobs/h, median {seconds[job_count // 2]:.0f} s; "
          f"spent ${sum(job['spent_usd'] for job in jobs):.4f}, max ${max(job['spent_usd'] for job in jobs):.3f}, invoice ${invoice['total_usd']:.4f} "
          f"for {invoice['vm_count']} VMs; invoice above spend: {excess}")
