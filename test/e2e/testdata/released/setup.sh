# Sourced by the generators, after they have set $root. It starts an S3 server and a local cluster in $root.
# The archives store $root and the server's endpoint, so the tests restore both in their own namespaces.
set -euo pipefail
binary=$(realpath "$1") commit=$2 fixtures=$(realpath "$(dirname "$0")")
ip link set lo up
mount -t tmpfs tmpfs /srv
mkdir -p "$root"/{expected,s3/data}
cd "$root"
cp -r "$fixtures/../relay" profile

hopcopy() { "$binary" "$@" --state-dir "$root/state" --json; }
parse_job_id() { grep -om1 'job-[0-9a-f]*' | head -1; }
run_rclone() {
	rclone "$@" --config /dev/null --s3-env-auth --s3-provider Other \
		--s3-region source --s3-endpoint "$AWS_ENDPOINT_URL" --s3-no-check-bucket
}
pause_after() {
	timeout 60 bash -c "until $1; do sleep 0.02; done" >/dev/null
	hopcopy job pause "$job_id" >/dev/null
	hopcopy job wait "$job_id" >/dev/null || true
}
# Usage: write_archive NAME DIRECTORY...
write_archive() {
	hopcopy cluster down >/dev/null
	# A source object's version includes its modification time.
	find "${@:2}" state/coordinator-1 -type f -size +1M \
		-exec sh -c 'touch -r "$1" mtime && fallocate --dig-holes "$1" && touch -r mtime "$1"' sh {} \;
	tar --sparse --xattrs -czf "$fixtures/$1.tar.gz" --sort=name --numeric-owner --exclude .vgwlocks \
		"${@:2}" expected state/{cluster.json,coordinator-1,profile,work,invoice}
}

export AWS_ENDPOINT_URL=http://127.0.0.1:17070 AWS_REGION=source \
	AWS_EC2_METADATA_DISABLED=true AZURE_TOKEN_CREDENTIALS=EnvironmentCredential GCE_METADATA_HOST=127.0.0.1:1 \
	AWS_ACCESS_KEY_ID=testaccount AWS_SECRET_ACCESS_KEY=secret AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null
versitygw --access testaccount --secret secret --region source --port "${AWS_ENDPOINT_URL#http://}" --quiet posix s3 >/dev/null &
server_pid=$!
hopcopy cluster up --detach --profile "$root/profile" >/dev/null
trap 'kill $server_pid; hopcopy cluster down >/dev/null' EXIT
