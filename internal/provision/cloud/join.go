package cloud

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"text/template"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// JoinPath is where a coordinator serves booting VMs, which have a token instead of a certificate.
const JoinPath = "/join/"

// The steps of a boot script. The first takes the join token, and returns the token for the others.
const (
	stepSession = "session"
	stepBinary  = "binary"
	stepLaunch  = "launch"
	stepExit    = "exit"
)

var (
	//go:embed boot.sh
	bootScriptText string
	bootScript     = template.Must(template.New("boot").Parse(bootScriptText))
)

// A pendingJoin is the launch that waits for one VM.
type pendingJoin struct {
	launch *wire.Launch
	// created is closed when the start has ended. address is set by then if the provider has confirmed the VM.
	created chan struct{}
	address string
}

// permit is the digest of a token and the step that it allows once.
type permit [sha256.Size]byte

func derivePermit(token, step string) permit { return sha256.Sum256([]byte(step + " " + token)) }

// joinService exchanges join tokens for launches. It keeps both in memory only, so a restart invalidates all tokens.
type joinService struct {
	binary         *Binary
	certificatePEM []byte
	stopGateway    func(ctx context.Context, gatewayID string) error
	// checksPeerAddress is Config.ChecksPeerAddress.
	checksPeerAddress bool

	mutex   sync.Mutex
	permits map[permit]*pendingJoin
}

// registerJoin returns a boot script with a new join token for launch.
func (s *joinService) registerJoin(launch *wire.Launch, powersOff bool) (*pendingJoin, string, error) {
	pending := &pendingJoin{launch: launch, created: make(chan struct{})}
	var coordinators []string
	for _, peer := range launch.GetCoordinators() {
		coordinators = append(coordinators, strings.ReplaceAll(peer.GetAddress(), "'", `'\''`))
	}
	var script strings.Builder
	err := bootScript.Execute(&script, map[string]any{
		"CertificatePEM": string(s.certificatePEM), "ServerName": pki.ServerName, "JoinPath": JoinPath,
		"Coordinators": coordinators, "JoinToken": s.issueToken(pending, stepSession), "SHA256": s.binary.SHA256,
		"Port": GatewayPort, "PowersOff": powersOff,
	})
	return pending, script.String(), err
}

func (s *joinService) issueToken(pending *pendingJoin, steps ...string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	token := rand.Text()
	for _, step := range steps {
		s.permits[derivePermit(token, step)] = pending
	}
	return token
}

// consumeToken returns nil unless token allows step, for a VM that the provider has confirmed.
// A request from another peerAddress than the required one leaves the token valid.
func (s *joinService) consumeToken(token, step, peerAddress string) *pendingJoin {
	key := derivePermit(token, step)
	s.mutex.Lock()
	pending := s.permits[key]
	s.mutex.Unlock()
	if pending == nil {
		return nil
	}
	<-pending.created
	peerHost, _, _ := net.SplitHostPort(peerAddress) // An empty host matches no VM.
	if pending.address == "" || s.checksPeerAddress && peerHost != pending.address {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.permits, key)
	return s.permits[key]
}

// revokeTokens invalidates the tokens of one gateway, and those whose leases have ended.
func (s *joinService) revokeTokens(gatewayID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.permits, func(_ permit, pending *pendingJoin) bool {
		return pending.launch.GetGatewayId() == gatewayID ||
			pending.launch.GetLeaseDeadlineUnixNanos() < time.Now().UnixNano()
	})
}

// ServeHTTP ignores write errors, after which the boot script reports its exit.
func (s *joinService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	step := strings.TrimPrefix(request.URL.Path, JoinPath)
	token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	pending := s.consumeToken(token, step, request.RemoteAddr)
	if pending == nil {
		writer.Header().Set("Connection", "close")
		http.Error(writer, "the token is unknown, was already used, or is for another address", http.StatusUnauthorized)
		return
	}
	switch step {
	case stepSession:
		fmt.Fprintln(writer, s.issueToken(pending, stepBinary, stepLaunch, stepExit), pending.address)
	case stepBinary:
		_, _ = writer.Write(s.binary.Compressed)
	case stepLaunch:
		fmt.Fprint(writer, protojson.Format(pending.launch))
	case stepExit:
		if err := s.stopGateway(context.WithoutCancel(request.Context()), pending.launch.GetGatewayId()); err != nil {
			http.Error(writer, "the VM was not deleted", http.StatusBadGateway)
		}
	}
}
