#!/bin/bash
# Runs one machine's part of a job on many machines; see README.md. Start it on all of them at once.
# Usage: machine.sh BUILD_DIRECTORY PROFILE HOST_PREFIX INDEX LOG_DIRECTORY STATE_DIRECTORY ACTION [ARGUMENT...]
#   raw                                              iperf3 on the job's traffic pattern
#   copy RUN BINARY CAP TIMEOUT_SECONDS [FLAG...]    one job; the flags are virtuals3's
# Environment:
#   EXTRA_INDEX_COUNT   machines after the last host that share the buckets' state with machine 0
#   KILLS               words MACHINE:SECONDS, where MACHINE is an index or "leader", and SECONDS follow the submit
build=$(cd "$1" && pwd) profile=$2 host=$3 index=$4 log_root=$5 state_root=$6 action=$7
shift 7
export PATH=$build:$PATH HOPCOPY_SERVER=${host}1:7400,${host}2:7400,${host}3:7400
export AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_REGION=us-east-1
export AWS_EC2_METADATA_DISABLED=true

# Machines 4 and above are the hosts of the profile's regions, in its order.
declare -A first_indexes
region=src next_index=4 relays=()
while IFS=, read -r name _ host_count _; do
  first_indexes[$name]=$next_index
  ((index >= next_index)) && region=$name position=$((index - next_index))
  ((next_index += host_count))
  [[ $name =~ ^(src|west|east)$ ]] || relays+=("$name")
done < <(tail -n +2 "$profile/regions.csv")
index_addresses=${host}0:9000
for ((i = 0; i < ${EXTRA_INDEX_COUNT:-0}; i++)); do index_addresses+=,$host$((next_index + i)):9000; done
((index >= next_index)) && region=index position=0
submit_delay_seconds=20 restart_delay_seconds=45
is_host() { ((index >= 4 && index < next_index)); }
is_relay() { [[ " ${relays[*]} " == *" $region "* ]]; }

# Each pair of regions uses the port of its relay region.
get_port() { echo $((5300 + ${first_indexes[$1]})); }
send_raw() { iperf3 -c "$host$((${first_indexes[$1]} + position))" -p "$(get_port "$2")" -P 8 -t 15 -O 5 > /dev/null; }
receive_raw() { timeout 50 iperf3 -s -1 -f m -p "$(get_port "$1")" | awk '/SUM.*receiver/ {print $6}'; }

measure_raw() {
  is_host || return 0
  mkdir -p "$log_root/raw"
  if is_relay; then
    receive_raw "$region" > /dev/null &
    sleep 8
    for destination in west east; do send_raw $destination "$region" & done
  elif [ "$region" = src ]; then
    sleep 8
    for relay in "${relays[@]}"; do send_raw "$relay" "$relay" & done
  else
    for relay in "${relays[@]}"; do receive_raw "$relay" > "$log_root/raw/$region-$relay" & done
  fi
  wait
}

# Starts this machine's pool host or coordinator, and sets hopcopy_pid. The flags are the coordinator's.
start_hopcopy() {
  if is_host; then
    HOPCOPY_TRACE_DIR=$state "$binary" gateway --credentials "$build/keys/join-$region.pem" --listen :7401 \
      --advertise "$host$index" 2>> "$state/gateway.log" &
  elif ((index >= 1 && index <= 3)); then
    "$binary" coordinator --id "$index" --credentials "$build/keys/authority.pem" --listen :7400 --profile "$profile" \
      --state-dir "$state/coordinator" --work-store "s3://work/$run" "$@" 2>> "$state/coordinator.log" &
  fi
  hopcopy_pid=$!
}

start_processes() {
  is_relay || { virtuals3 -listen :9000 -index "$index_addresses" "$@" 2> "$state/s3.log" & }
  fleet sample > "$state/$region.samples" &
  sleep 3
  start_hopcopy --bootstrap
}

is_leader() {
  ((index <= 3)) && "$binary" cluster status --json --credentials "$build/keys/client.pem" |
    tr -d ' \n' | grep -q "\"leader\":true[^}]*\"$host$index:7400\""
}

# Returns once machine 0 has reported the job's end. It applies KILLS meanwhile; a host's gateway dies with it.
wait_for_job() {
  local submit_seconds=$((SECONDS + submit_delay_seconds)) kills restart_seconds=
  read -ra kills <<< "${KILLS:-}"
  until ((SECONDS > timeout_seconds + 40)) || curl -sf -m 3 -o /dev/null "${host}0:9000/runs/ended"; do
    sleep 2
    if ((${#kills[@]} > 0)) && ((SECONDS >= submit_seconds + ${kills[0]#*:})); then
      # All coordinators ask for the leader before it dies.
      if [ "${kills[0]%:*}" = "$index" ] || { [ "${kills[0]%:*}" = leader ] && is_leader && sleep 5; }; then
        kill -KILL "$hopcopy_pid"
        date +%s.%N >> "$state/kills"
        restart_seconds=$((SECONDS + restart_delay_seconds))
      fi
      kills=("${kills[@]:1}")
    fi
    if [ -n "$restart_seconds" ] && ((SECONDS >= restart_seconds)); then
      start_hopcopy
      restart_seconds=
    fi
  done
}

run_job() {
  sleep $submit_delay_seconds
  date +%s.%N > "$state/span"
  timeout "$timeout_seconds" "$binary" cp src=s3://source/data west=s3://west/data east=s3://east/data --max-cost "$cap" --json \
    --credentials "$build/keys/client.pem" > "$state/job.json" 2> "$state/cp.log"
  echo "exit $?"
  date +%s.%N >> "$state/span"
  for bucket in west east work; do curl -s "127.0.0.1:9000/$bucket?report" > "$state/$bucket.json"; done
  curl -s -X PUT -d ended 127.0.0.1:9000/runs/ended
}

run_copy() {
  run=$1 state=$state_root/$1 binary=$2 cap=$3 timeout_seconds=$4
  shift 4
  mkdir -p "$state" "$log_root/$run"
  start_processes "$@"
  if ((index == 0)); then run_job; else wait_for_job; fi
  # The other machines still read the job's end from the index machines.
  [[ $index = 0 || $region = index ]] && sleep 10
  is_relay || curl -s '127.0.0.1:9000/?durations' > "$state/durations.json"
  jobs -p | xargs kill 2> /dev/null
  wait
  # One gateway's CPU profile per region suffices.
  ((position == 1 || index <= 3)) || rm -f "$state"/*.pprof
  rm -rf "$state/coordinator"
  tar -C "$state" -czf "$log_root/$run/machine.tgz" .
}

case $action in
  raw) measure_raw ;;
  copy) run_copy "$@" ;;
  *) echo "ACTION is \"$action\", expected raw or copy" >&2; exit 2 ;;
esac
