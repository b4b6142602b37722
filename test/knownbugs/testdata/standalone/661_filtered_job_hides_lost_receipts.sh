#!/bin/bash
# Expected (D14): verify fails a damaged copy whose receipts are lost, until a job has compared its key.
# Trigger: a job for the whole root that excludes the key. CONTROL=1 uses --directory for the same selection.
# Shared code of the shell scripts: the temporary directory, exit codes and hopcopy commands. Requires jq on PATH.
set -u
umask 022
CONTROL=${CONTROL:-0}
EXIT_CODE=2
WATCH_PID=
SERVER_PID=

fail_setup() { echo "SETUP: $1"; exit 2; }
report_fault() { echo "FAIL: $1"; EXIT_CODE=1; exit; }
report_success() { echo "PASS: $1"; EXIT_CODE=0; exit; }
is_control() { [ "$CONTROL" = 1 ]; }
require_programs() { for program; do command -v "$program" >/dev/null || fail_setup "$program is not on PATH"; done; }

require_programs "${HOPCOPY:-hopcopy}" jq
HOPCOPY=$(realpath "$(command -v "${HOPCOPY:-hopcopy}")")
WORK_DIRECTORY=$(mktemp -d) && cd "$WORK_DIRECTORY" || fail_setup "mktemp -d failed"
unset "${!HOPCOPY_@}" "${!AWS_@}" "${!XDG_@}"
export HOPCOPY HOME=$WORK_DIRECTORY AWS_EC2_METADATA_DISABLED=true GCE_METADATA_HOST=127.0.0.1:1 AZURE_TOKEN_CREDENTIALS=EnvironmentCredential

run_hopcopy() { timeout -k 5 100 "$HOPCOPY" "$@" --state-dir "$WORK_DIRECTORY/state" </dev/null; }
run_json() { run_hopcopy "$@" --json 2>"$WORK_DIRECTORY/stderr.log"; }

# An exit that no report function requested, such as for an unset variable, is a setup error.
remove_resources() {
  stop_watch
  [ ! -d "$WORK_DIRECTORY/state" ] || run_json cluster down >/dev/null
  stop_bucket_server
  rm -rf "$WORK_DIRECTORY"
  exit $EXIT_CODE
}
trap remove_resources EXIT

# poll_condition SECONDS CONDITION returns 1 if the shell command CONDITION stays false for SECONDS.
poll_condition() {
  local deadline=$((SECONDS + $1))
  until eval "$2"; do
    [ $SECONDS -lt $deadline ] || return 1
    sleep 0.1
  done
}
wait_until() { poll_condition 90 "$1" || fail_setup "timeout=90 s expired for condition '$1'"; }

# start_cluster [SCALE] starts a cluster with a monthly budget of $50 and four VMs in each of the regions src, d1, d2
# and d3. A link carries 5 Gbps times SCALE.
start_cluster() {
  mkdir profile
  echo region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour >profile/regions.csv
  echo src,dst,gbps_per_vm,usd_per_gb,rtt_ms >profile/links.csv
  for sender in src d1 d2 d3; do
    echo "$sender,p,${MAX_VM_COUNT:-4},10,16,1.536" >>profile/regions.csv
    for receiver in src d1 d2 d3; do [ $sender = $receiver ] || echo "$sender,$receiver,5,0.09,10" >>profile/links.csv; done
  done
  run_json cluster up --detach --profile profile --scale "${1:-0.1}" --monthly-budget 50 >cluster.json ||
    fail_setup "cluster up failed: $(jq -c .error cluster.json)"
}

# run_copy ARGUMENT... runs cp with a cap of $1.00, stores its output in job.json, and returns its exit code.
run_copy() { run_json cp "$@" --max-cost 1 >job.json; }
describe_job() { jq -c '{state, reason, error} | with_entries(select(.value // "" != ""))' job.json; }
require_copy() { run_copy "$@" || fail_setup "cp $* exited with $?, expected 0: $(describe_job)"; }

# start_watch ARGUMENT... runs cp --watch 1s in the background, with its output in watch.log.
start_watch() {
  "$HOPCOPY" cp "$@" --watch 1s --max-cost 1 --state-dir "$WORK_DIRECTORY/state" </dev/null >watch.log 2>&1 &
  WATCH_PID=$!
}
stop_watch() { [ -z "$WATCH_PID" ] || { kill "$WATCH_PID"; wait "$WATCH_PID"; } 2>/dev/null; WATCH_PID=; }

# write_delivery_file [NAME DESTINATION RULES]... writes delivery.toml. RULES is the content of a TOML array.
write_delivery_file() {
  printf 'source = "src=runs"\npublish_last = ["CopyComplete.txt"]\n%s\n' "${DELIVERY_OPTIONS:-}" >delivery.toml
  while [ $# -gt 0 ]; do
    printf '[partners.%s]\ndestination = "%s"\nfilter = [%s]\n' "$1" "$2" "$3" >>delivery.toml
    shift 3
  done
}

# write_file PATH TEXT creates the parent directories too.
write_file() { mkdir -p "$(dirname "$1")"; echo "$2" >"$1"; }
# write_random_file PATH BYTE_COUNT creates the parent directories too.
write_random_file() { mkdir -p "$(dirname "$1")"; head -c "$2" /dev/urandom >"$1"; }
# create_run DIRECTORY SAMPLE... creates DIRECTORY/SAMPLE/reads.bam and then DIRECTORY/CopyComplete.txt.
create_run() {
  for sample in "${@:2}"; do write_random_file "$1/$sample/reads.bam" "${SAMPLE_BYTES:-20000}"; done
  write_file "$1/CopyComplete.txt" "$1"
}
list_keys() { find "$1" -name .hopcopy -prune -o -type f -printf '%P\n' 2>/dev/null | sort | xargs; }

# start_bucket_server REGION serves the directory server/seoul as the location seoul:seoul, and sets SERVER_PID.
start_bucket_server() {
  require_programs versitygw python3
  local port
  port=$(python3 -c 'import socket; s = socket.create_server(("127.0.0.1", 0)); print(s.getsockname()[1])')
  mkdir -p .config/hopcopy server/seoul
  printf '[seoul]\ntype = s3\nendpoint = http://127.0.0.1:%s\nregion = %s\naccess_key_id = account\nsecret_access_key = secret-key\n' \
    "$port" "$1" >.config/hopcopy/hopcopy.conf
  chmod 600 .config/hopcopy/hopcopy.conf
  versitygw --access account --secret secret-key --port "127.0.0.1:$port" --region "$1" --quiet --keep-alive posix server >/dev/null 2>&1 &
  SERVER_PID=$!
  wait_until "(exec 3<>/dev/tcp/127.0.0.1/$port) 2>/dev/null"
}
stop_bucket_server() { [ -z "$SERVER_PID" ] || { kill -KILL "$SERVER_PID"; wait "$SERVER_PID"; } 2>/dev/null; SERVER_PID=; }
start_cluster
write_file s/run1/x x; write_file s/run2/z z
require_copy src=s d1=d
rm -r d/.hopcopy/receipts/*; echo damage >d/run2/z
run_hopcopy verify d >/dev/null 2>&1 && fail_setup "verify exited with 0 before the second job"
flags="--exclude z"; ! is_control || flags="--directory run1"
require_copy src=s d1=d $flags
run_hopcopy verify d >/dev/null 2>&1; exit_code=$?
[ $exit_code != 0 ] || report_fault "verify exited with 0, and run2/z holds '$(cat d/run2/z)'"
report_success "verify exited with $exit_code"
