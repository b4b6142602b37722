// Package server assembles a coordinator process: replicated state, job control and one authenticated HTTPS port.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// Config configures a coordinator process.
type Config struct {
	Coordinator coordinator.Config
	// DataDirectory is the absolute path of the replicated state.
	DataDirectory string
	// Bootstrap permits the creation of empty state when no coordinator has any.
	Bootstrap bool
	// ElectionTimeout is as in consensus.Config.
	ElectionTimeout time.Duration
	Listener        net.Listener
	// DialPeer connects to another coordinator.
	DialPeer transport.DialFunc
	// Routes are served in addition to those of every coordinator.
	Routes []Route
}

// Route is a handler for callers whose certificate has Role.
type Route struct {
	Path               string
	Handler            http.Handler
	Role               pki.Role
	RequiresLeadership bool
	// ChecksOwnToken admits every caller instead, to a Handler that authenticates them.
	ChecksOwnToken bool
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	credentials, err := issueCredentials(config.Coordinator)
	if err != nil {
		return err
	}
	var member *consensus.Member
	config.Coordinator.ReadLocalValue = func(ctx context.Context, key string) ([]byte, error) {
		return member.ReadLocalValue(ctx, key)
	}
	service := coordinator.New(config.Coordinator)
	peers := buildPeers(config, credentials)
	member = consensus.NewMember(consensus.Config{
		ID:              config.Coordinator.ID,
		Directory:       config.DataDirectory,
		Peers:           peers,
		Bootstrap:       config.Bootstrap,
		ElectionTimeout: config.ElectionTimeout,
		ReportIdle:      system.SetIdleMode,
		Health:          service,
		Logger:          config.Coordinator.Logger,
	})
	tokens := tokenService{
		authority: config.Coordinator.Authority, member: member,
		saved: &savedSalt{workStoreURL: config.Coordinator.Machine.WorkStoreURL},
	}
	// Browsers, scrapers and health checks have no certificate.
	tlsConfig := credentials.ServerConfig(pki.HasRole(pki.RoleClient, pki.RoleGateway, pki.RoleHost, pki.RoleCoordinator,
		roleAnonymous))
	tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven
	httpServer := &http.Server{
		Handler:           buildHandler(monitor{service: service, member: member, peers: peers}, tokens, config.Routes),
		TLSConfig:         tlsConfig,
		HTTP2:             &http.HTTP2Config{WriteByteTimeout: consensus.WriteTimeout},
		IdleTimeout:       5 * time.Minute,
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(config.Coordinator.Logger.Handler(), slog.LevelDebug),
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { httpServer.Close() })
	group.Go(func() error { return member.Run(ctx, service.Lead) })
	group.Go(func() error { tokens.saveReleasedSalt(ctx); return nil })
	group.Go(func() error { return httpServer.ServeTLS(config.Listener, "", "") })
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func issueCredentials(config coordinator.Config) (*pki.Credentials, error) {
	for _, peer := range config.Coordinators {
		if peer.GetId() == config.ID {
			host, _, err := net.SplitHostPort(peer.GetAddress())
			if err != nil {
				return nil, err
			}
			return config.Authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator, Name: config.ID}, host, "localhost")
		}
	}
	return nil, fmt.Errorf("coordinator %q is not in the list of coordinators", config.ID)
}

func buildPeers(config Config, credentials *pki.Credentials) map[string]consensus.Peer {
	peers := map[string]consensus.Peer{}
	for _, peer := range config.Coordinator.Coordinators {
		if peer.GetId() == config.Coordinator.ID {
			continue
		}
		expected := pki.Identity{Role: pki.RoleCoordinator, Name: peer.GetId()}
		peerTransport := credentials.NewTransport(func(identity pki.Identity) bool { return identity == expected })
		peerTransport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, peerTransport.TLSHandshakeTimeout)
			defer cancel()
			return config.DialPeer(ctx, peer.GetId(), address)
		}
		peers[peer.GetId()] = consensus.Peer{Address: peer.GetAddress(), Transport: peerTransport}
	}
	return peers
}
