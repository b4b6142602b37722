package cloud

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"text/template"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// JoinPath is where a coordinator serves booting VMs, which have a token instead of a certificate.
const JoinPath = "/join/"

// The steps of a boot script. The first takes the join token, and returns the token for the others.
// stepNext follows an orderly exit, and returns the token of the next gateway.
const (
	stepSession = "session"
	stepBinary  = "binary"
	stepLaunch  = "launch"
	stepNext    = "next"
	stepExit    = "exit"
)

const (
	// secretHeader carries the secret that a VM has generated.
	secretHeader = "Hopcopy-Secret"
	// identityTimeout bounds one attempt of a boot script, which prints its identity again before the next.
	identityTimeout = 15 * time.Second
)

var (
	//go:embed boot.sh
	bootScriptText string
	bootScript     = template.Must(template.New("boot").Parse(bootScriptText))
)

// A pendingJoin is the launch that waits for one VM.
type pendingJoin struct {
	launch *wire.Launch
	driver Driver
	// created is closed when the start has ended. vm is set by then if the provider has confirmed it.
	created chan struct{}
	vm      VM
	// identity is nil until it has been read.
	identity atomic.Pointer[Identity]
}

func (p *pendingJoin) hasExpired() bool {
	return p.launch.GetLeaseDeadlineUnixNanos() < time.Now().UnixNano()
}

// checkSecret fails unless the VM of p has generated secret.
func (p *pendingJoin) checkSecret(ctx context.Context, secret string) error {
	if p.identity.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, identityTimeout)
		defer cancel()
		identity, err := WaitForIdentity(ctx, p.driver, p.vm)
		if err != nil {
			return err
		}
		p.identity.Store(&identity)
	}
	if !p.identity.Load().Accepts([]byte(secret)) {
		return fmt.Errorf("the secret is not that of VM %s", p.vm.Name)
	}
	return nil
}

// permit is the digest of a token and the step that it allows once.
type permit [sha256.Size]byte

func derivePermit(token, step string) permit { return sha256.Sum256([]byte(step + " " + token)) }

// joinService exchanges join tokens for launches. It keeps both in memory only, so a restart invalidates all tokens.
type joinService struct {
	binary         *Binary
	certificatePEM []byte
	stopGateway    func(ctx context.Context, gatewayID string) error
	logger         *slog.Logger
	// checksPeerAddress is Config.ChecksPeerAddress.
	checksPeerAddress bool

	mutex   sync.Mutex
	permits map[permit]*pendingJoin
	// tenancies is keyed by VM name, and keeps each entry until the VM must have terminated.
	tenancies map[string]*tenancy
}

// registerJoin returns a boot script with a new join token for launch.
func (s *joinService) registerJoin(launch *wire.Launch, driver Driver) (*pendingJoin, string, error) {
	pending := &pendingJoin{launch: launch, driver: driver, created: make(chan struct{})}
	s.mutex.Lock()
	s.tenancies[launch.GetGatewayId()] = &tenancy{
		current:   pending,
		formerIDs: map[string]bool{},
		changed:   make(chan struct{}),
	}
	s.mutex.Unlock()
	var coordinators []string
	for _, peer := range launch.GetCoordinators() {
		coordinators = append(coordinators, strings.ReplaceAll(peer.GetAddress(), "'", `'\''`))
	}
	var script strings.Builder
	err := bootScript.Execute(&script, map[string]any{
		"CertificatePEM": string(s.certificatePEM), "ServerName": pki.ServerName, "JoinPath": JoinPath,
		"Coordinators": coordinators, "JoinToken": s.issueToken(pending, stepSession), "SHA256": s.binary.SHA256,
		"Port": GatewayPort, "PowersOff": driver.DeletesHaltedVMs(),
		"IdentityPrefix": identityPrefix, "SecretHeader": secretHeader,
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
// A request from another address than the required one, or without the VM's secret, leaves the token valid.
func (s *joinService) consumeToken(token, step string, request *http.Request) *pendingJoin {
	key := derivePermit(token, step)
	s.mutex.Lock()
	pending := s.permits[key]
	s.mutex.Unlock()
	if pending == nil {
		return nil
	}
	<-pending.created
	peerHost, _, _ := net.SplitHostPort(request.RemoteAddr) // An empty host matches no VM.
	if pending.vm.Address == "" || s.checksPeerAddress && peerHost != pending.vm.Address {
		return nil
	}
	if err := pending.checkSecret(request.Context(), request.Header.Get(secretHeader)); err != nil {
		s.logger.Warn("a join was rejected", "peer", peerHost, "error", err)
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.permits, key)
	return s.permits[key]
}

// revokeTokens invalidates the tokens of one gateway's VM, and those whose leases have ended.
func (s *joinService) revokeTokens(gatewayID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.permits, func(_ permit, pending *pendingJoin) bool {
		return provision.GetVMName(pending.launch.GetGatewayId()) == provision.GetVMName(gatewayID) || pending.hasExpired()
	})
	maps.DeleteFunc(s.tenancies, func(_ string, t *tenancy) bool { return t.current.hasExpired() })
}

// ServeHTTP ignores write errors, after which the boot script reports its exit.
func (s *joinService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	step := strings.TrimPrefix(request.URL.Path, JoinPath)
	token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	pending := s.consumeToken(token, step, request)
	if pending == nil {
		writer.Header().Set("Connection", "close")
		http.Error(writer, "the token is unknown, was already used, or is for another VM", http.StatusUnauthorized)
		return
	}
	switch step {
	case stepSession:
		fmt.Fprintln(writer, s.issueToken(pending, stepBinary, stepLaunch, stepNext, stepExit), pending.vm.Address)
	case stepNext:
		if next := s.waitForNextJoin(request.Context(), pending); next != nil {
			fmt.Fprintln(writer, s.issueToken(next, stepLaunch, stepNext, stepExit), next.vm.Address)
		}
	case stepBinary:
		_, _ = writer.Write(s.binary.Compressed)
	case stepLaunch:
		fmt.Fprint(writer, protojson.Format(pending.launch))
	case stepExit:
		gatewayID := s.getCurrentGatewayID(pending.launch.GetGatewayId())
		if err := s.stopGateway(context.WithoutCancel(request.Context()), gatewayID); err != nil {
			http.Error(writer, "the VM was not deleted", http.StatusBadGateway)
		}
	}
}
