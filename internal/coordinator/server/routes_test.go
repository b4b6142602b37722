package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const servicePrefix = "POST /hopcopy.v1."

type testServer struct {
	t         *testing.T
	address   string
	authority *pki.Authority
	token     string

	stopServer func()
}

// A caller presents a certificate with role, a bearer token, or neither.
type caller struct {
	role  pki.Role
	token string
}

var operator = caller{role: pki.RoleClient}

func createWorkStore(t *testing.T) (url string) {
	url = t.TempDir()
	_, err := workstore.Initialize(t.Context(), url, false)
	require.NoError(t, err)
	return url
}

func startServer(t *testing.T) *testServer {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return startServerWithEmptyState(t, authority, createWorkStore(t))
}

func startServerWithEmptyState(t *testing.T, authority *pki.Authority, workStoreURL string) *testServer {
	return startGroup(t, authority, workStoreURL, 1)[0]
}

// startGroup returns once each of its coordinators is ready.
func startGroup(t *testing.T, authority *pki.Authority, workStoreURL string, size int) (servers []*testServer) {
	token, err := authority.DeriveReadToken(nil)
	require.NoError(t, err)
	var listeners []net.Listener
	var peers []*wire.Peer
	for index := range size {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		peers = append(peers, &wire.Peer{Id: fmt.Sprint("coordinator-", index+1), Address: listener.Addr().String()})
	}
	logger := slog.New(slog.DiscardHandler)
	for index, peer := range peers {
		config := Config{
			Coordinator: coordinator.Config{
				ID: peer.Id, Coordinators: peers, Authority: authority,
				Provisioner: pool.New(profile.Builtin(), logger), Logger: logger,
				Machine: machine.Config{Profile: profile.Builtin(), WorkStoreURL: workStoreURL},
			},
			DataDirectory: t.TempDir(), Bootstrap: true, Listener: listeners[index],
			DialPeer: func(ctx context.Context, _, address string) (net.Conn, error) {
				return (&net.Dialer{}).DialContext(ctx, "tcp", address)
			},
			Routes: []Route{{Path: "/for-hosts", Handler: http.NotFoundHandler(), Role: pki.RoleHost}},
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- Run(ctx, config) }()
		s := &testServer{t: t, address: peer.Address, authority: authority, token: token}
		s.stopServer = sync.OnceFunc(func() {
			cancel()
			require.NoError(t, <-result)
		})
		t.Cleanup(s.stopServer)
		servers = append(servers, s)
	}
	for _, s := range servers {
		require.Eventually(t, func() bool {
			statusCode, _ := s.sendRequest(caller{}, "GET /readyz", "", "")
			return statusCode == http.StatusOK
		}, time.Minute, 10*time.Millisecond)
	}
	return servers
}

func (s *testServer) sendRequest(sender caller, route, contentType, body string) (statusCode int, content string) {
	credentials, err := s.authority.IssueCredentials(pki.Identity{Role: sender.role})
	require.NoError(s.t, err)
	transport := credentials.NewTransport(pki.HasRole(pki.RoleCoordinator))
	defer transport.CloseIdleConnections()
	if config := transport.TLSClientConfig; sender.role == roleAnonymous {
		transport.TLSClientConfig = &tls.Config{RootCAs: config.RootCAs, ServerName: config.ServerName}
	}
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.address+path, strings.NewReader(body))
	require.NoError(s.t, err)
	request.Header.Set("Content-Type", contentType)
	if sender.token != "" {
		request.Header.Set("Authorization", "Bearer "+sender.token)
	}
	response, err := transport.RoundTrip(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(responseBody)
}

func (s *testServer) isAdmitted(sender caller, route string) bool {
	// Without a content type, a procedure rejects an admitted request before it has any effect.
	statusCode, _ := s.sendRequest(sender, route, "", "")
	return statusCode != http.StatusUnauthorized && statusCode != http.StatusForbidden
}

func TestEachRouteAdmitsExactlyItsCallers(t *testing.T) {
	s := startServer(t)
	peer := caller{role: pki.RoleCoordinator}
	gateway := caller{role: pki.RoleGateway}
	host := caller{role: pki.RoleHost}
	readers := []caller{operator, peer, {token: s.token}}
	everyone := append([]caller{{}, {token: "wrong"}, gateway, host}, readers...)
	expectedCallers := map[string][]caller{
		"GET /healthz": everyone, "GET /readyz": everyone, "GET /page/" + s.token + "/": everyone,
		"GET /": readers, "GET /metrics": readers, "GET /unknown": readers, "GET /page/wrong/": {operator, peer},
		"GET /consensus/members": {peer}, "GET /for-hosts": {host},
	}
	for service, callers := range map[string][]caller{
		"JobService": {operator}, "TokenService": {operator}, "ControlService": {gateway}, "MonitorService": readers,
	} {
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("hopcopy.v1." + service))
		require.NoError(t, err)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			expectedCallers[servicePrefix+service+"/"+string(methods.Get(index).Name())] = callers
		}
	}
	for _, method := range []string{"GetJob", "ListJobs", "GetCluster"} {
		expectedCallers[servicePrefix+"JobService/"+method] = readers
	}
	for route, expected := range expectedCallers {
		for _, sender := range everyone {
			assert.Equal(t, slices.Contains(expected, sender), s.isAdmitted(sender, route), "%s by %+v", route, sender)
		}
	}
}

func TestRotationInvalidatesTheReadToken(t *testing.T) {
	s := startServer(t)
	_, content := s.sendRequest(operator, servicePrefix+"TokenService/RotateReadToken", "application/json", "{}")
	rotated := &wire.ReadToken{}
	require.NoError(t, protojson.Unmarshal([]byte(content), rotated))
	require.False(t, s.isAdmitted(caller{token: s.token}, "GET /metrics"))
	require.True(t, s.isAdmitted(caller{token: rotated.Token}, "GET /metrics"))
}

func TestRotationSurvivesALossOfState(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	workStoreURL := createWorkStore(t)
	rotated := &wire.ReadToken{}
	t.Run("before the loss", func(t *testing.T) {
		s := startServerWithEmptyState(t, authority, workStoreURL)
		_, content := s.sendRequest(operator, servicePrefix+"TokenService/RotateReadToken", "application/json", "{}")
		require.NoError(t, protojson.Unmarshal([]byte(content), rotated))
	})
	s := startServerWithEmptyState(t, authority, workStoreURL)
	require.False(t, s.isAdmitted(caller{token: s.token}, "GET /metrics"))
	require.True(t, s.isAdmitted(caller{token: rotated.Token}, "GET /metrics"))
}

func TestCoordinatorWithoutALeaderRejectsARevokedToken(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	workStoreURL := createWorkStore(t)
	saved := &savedSalt{workStoreURL: workStoreURL}
	// rotateToken is a rotation by a leader that the coordinator cannot reach.
	rotateToken := func(salt tokenSalt) caller {
		require.NoError(t, saved.writeSalt(t.Context(), salt, store.Store.WriteMetadata))
		token, err := authority.DeriveReadToken([]byte(salt))
		require.NoError(t, err)
		return caller{token: token}
	}
	revoked := rotateToken("1.first")
	servers := startGroup(t, authority, workStoreURL, 3)
	s := servers[0]
	isServed := func(sender caller) bool {
		statusCode, _ := s.sendRequest(sender, "GET /metrics", "", "")
		return statusCode == http.StatusOK
	}
	require.Eventually(t, func() bool { return isServed(revoked) }, time.Minute, 10*time.Millisecond)
	servers[1].stopServer()
	servers[2].stopServer()
	current := rotateToken("2.second")
	require.Eventually(t, func() bool { return isServed(current) }, time.Minute, 10*time.Millisecond)
	require.False(t, isServed(revoked))

	require.NoError(t, os.Remove(filepath.Join(workStoreURL, store.MetadataDirectory, tokenSaltKey)))
	require.False(t, isServed(caller{token: s.token}), "a lost file must not undo the rotations")
}

func TestUnknownRequestFieldsAreRejectedByName(t *testing.T) {
	s := startServer(t)
	for _, test := range []struct{ contentType, body, expectedName string }{
		{"application/json", `{"spec": {}, "dryRun": true}`, `\"dryRun\"`},
		{"application/json", `{"spec": {"exclude": ["private/*"]}}`, `\"exclude\"`},
		{"application/json; charset=utf-8", `{"spec": {"max_cost_usd": 1}}`, `\"max_cost_usd\"`},
		{"application/proto", "\x0a\x03\xf8\x7f\x01", "2047 in hopcopy.v1.JobSpec"},
	} {
		statusCode, content := s.sendRequest(operator, servicePrefix+"JobService/SubmitJob", test.contentType, test.body)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, content, "unknown field "+test.expectedName)
	}
}

func TestUnknownEnumValueIsRejectedByName(t *testing.T) {
	statusCode, content := startServer(t).sendRequest(operator, servicePrefix+"JobService/SubmitJob",
		"application/json", `{"spec": {"selection": {"existing": 9}}}`)
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, content, "unknown value 9 of hopcopy.v1.Selection.existing")
}

func TestDelegatedCredentialMayHaveTheLargestCABundle(t *testing.T) {
	body := fmt.Sprintf(`{"credential": {"encoded": %q}}`, strings.Repeat("AAAA", bucket.MaxCABundleBytes/2))
	statusCode, content := startServer(t).sendRequest(operator, servicePrefix+"CredentialService/DelegateCredential",
		"application/json", body)
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, content, "expected a location of a job")
}
