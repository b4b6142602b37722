#!/bin/sh
# Receives the binary from the user's machine, and runs a coordinator.
umask 077
cd "$(mktemp -d)" || exit
cat >receive.sh <<'SCRIPT'
until
  perl -MIO::Socket::INET -e '
    $peer = IO::Socket::INET->new(LocalPort => {{.Port}}, Listen => 1, ReuseAddr => 1)->accept;
    for ($size = {{.Size}}; $size > 0; $size -= length $block) {
      alarm 10;
      sysread($peer, $block, 1 << 20) or exit 1;
      print $block;
    }' >hopcopy.gz && echo '{{.SHA256}}  hopcopy.gz' | sha256sum --check --quiet
do sleep 0.1; done
SCRIPT
timeout {{.TimeoutSeconds}} sh receive.sh && gunzip --keep hopcopy.gz && chmod +x hopcopy && ./hopcopy {{.Command}} <<'INVITATION'
{{.JoinToken}}
{{.CertificatePEM}}
INVITATION
{{if .PowersOff}}shutdown -P now{{end}}
