#!/bin/sh
# Joins the cluster, runs one gateway at a time, and asks the coordinator to delete this VM.
umask 077
cd "$(mktemp -d)" || exit
cat >ca.pem <<'CERTIFICATE'
{{.CertificatePEM}}
CERTIFICATE

call_coordinator() {
  curl --silent --show-error --fail --connect-timeout 5 --max-time 240 --noproxy '*' --cacert ca.pem \
    --connect-to "{{.ServerName}}:443:$coordinator" --header "Authorization: Bearer $token" --request POST \
    --header "{{.SecretHeader}}: $secret" "https://{{.ServerName}}{{.JoinPath}}$1"
}

open_session() {
  for _ in 1 2 3 4 5 6 7 8 9 10; do
    echo "{{.IdentityPrefix}}$(printf %s "$secret" | sha256sum)"
    for coordinator in{{range .Coordinators}} '{{.}}'{{end}}; do
      call_coordinator session >session && read -r token address <session && return
    done
    sleep 3
  done
  return 1
}

start_hopcopy() { printf %s "$launch" | TMPDIR=$PWD/scratch ./hopcopy gateway --launch - "$@"; }

run_gateway() {
  { start_hopcopy --listen :{{.Port}} --advertise "$address" 2>&1 || : >failed; } | tee gateway.log >&2
  [ -e failed ] || return 0
  start_hopcopy --report-crash gateway.log
  return 1
}

run_gateways() {
  while mkdir scratch && launch=$(call_coordinator launch) && run_gateway; do
    rm -r scratch && call_coordinator next >session && [ -s session ] && read -r token address <session || return
  done
}

token={{.JoinToken}}
secret=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
[ ${#secret} = 64 ] && open_session &&
  call_coordinator binary >hopcopy.gz &&
  echo '{{.SHA256}}  hopcopy.gz' | sha256sum --check --quiet &&
  gunzip hopcopy.gz && chmod +x hopcopy && run_gateways
call_coordinator exit
{{if .PowersOff}}shutdown -P now{{end}}
