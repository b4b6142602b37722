// Package deployment assembles the processes of a cluster on separate machines.
package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/server"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/mixed"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const maxLease = 24 * time.Hour

// CoordinatorConfig configures one coordinator.
type CoordinatorConfig struct {
	// Addresses lists all coordinators, in the same order on each of them.
	Addresses []string
	// Number is this coordinator's position in Addresses, from 1.
	Number int
	// ListenAddress defaults to this coordinator's element of Addresses.
	ListenAddress string
	DataDirectory string
	Bootstrap     bool
	WorkStoreURL  string
	Authority     *pki.Authority
	// Host, Remotes and SharesCredentials are as in coordinator.Config.
	Host              coordinator.Host
	Remotes           remote.File
	SharesCredentials bool
	machine.Supervision
	// UnrestrictedProfile may be nil. It is Profile before the restrictions of regions and network classes.
	UnrestrictedProfile *profile.Profile
	// Profile is not scaled yet.
	Profile     *profile.Profile
	Scale       float64
	Provisioner provision.Provisioner
	// PacketOverhead is zero to use the profile's.
	PacketOverhead float64
	// Lease is zero to derive it from each job's slack.
	Lease  time.Duration
	Rental funding.Rental
	// passesVMs is set if Provisioner can start a gateway on the VM of another.
	passesVMs bool
	// Routes are served in addition to the usual ones.
	Routes []server.Route
	// ElectionTimeout is zero to derive it from the round trips between the coordinators.
	ElectionTimeout time.Duration
	Logger          *slog.Logger
}

// ValidateAddresses checks a list of coordinator addresses.
func ValidateAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("the list of coordinator addresses is empty")
	}
	for index, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || host == "" || number == 0 {
			return fmt.Errorf("coordinator address is %q, expected HOST:PORT", address)
		}
		if net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("coordinator address is %q, expected one that other machines can connect to", address)
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("coordinator address %q is repeated", address)
		}
	}
	return nil
}

// Validate checks the addresses and the numeric settings.
func (c *CoordinatorConfig) Validate() error {
	switch count := len(c.Addresses); {
	case count != 1 && count != 3:
		return fmt.Errorf("found %d coordinator addresses, expected 1 or 3", count)
	case c.Number < 1 || c.Number > count:
		return fmt.Errorf("the coordinator ID is %d, expected its position among the addresses, 1 to %d", c.Number, count)
	case !(c.PacketOverhead >= 0 && c.PacketOverhead <= 1):
		return fmt.Errorf("the packet overhead is %v, expected a fraction from 0 to 1", c.PacketOverhead)
	case c.Rental.ShutdownTime < 0 || c.Rental.ShutdownTime > maxLease:
		return fmt.Errorf("the shutdown time is %v, expected 0s to %v", c.Rental.ShutdownTime, maxLease)
	case c.Lease != 0 && (c.Lease < quote.DefaultLease || c.Lease > maxLease):
		return fmt.Errorf("the lease is %v, expected %v to %v", c.Lease, quote.DefaultLease, maxLease)
	}
	return cmp.Or(consensus.ValidateElectionTimeout(c.ElectionTimeout), ValidateAddresses(c.Addresses),
		coordinator.ValidateWebhookURL(c.WebhookURL))
}

// RunCoordinator serves until ctx ends. config must have passed Validate.
func RunCoordinator(ctx context.Context, config CoordinatorConfig) error {
	description, err := newDescriptionService(config)
	if err != nil {
		return err
	}
	path, handler := wireconnect.NewDeploymentServiceHandler(description)
	routes := []server.Route{{Path: path, Handler: handler, Role: pki.RoleClient, RequiresLeadership: true}}
	routes = append(routes, config.Routes...)
	hosts, _ := config.Provisioner.(*pool.Pool)
	if both, isMixed := config.Provisioner.(*mixed.Provisioner); isMixed {
		hosts = both.Pool
	}
	if hosts != nil {
		description.pool = hosts
		path, handler := wireconnect.NewPoolServiceHandler(hosts, pool.HandlerOptions)
		routes = append(routes, server.Route{Path: path, Handler: handler, Role: pki.RoleHost})
	}
	var peers []*wire.Peer
	for index, address := range config.Addresses {
		peers = append(peers, &wire.Peer{
			Id: pki.FormatCoordinatorID(index + 1), Region: profile.ControlRegion, Address: address,
		})
	}
	self := peers[config.Number-1]
	if config.ListenAddress == "" {
		config.ListenAddress = self.Address
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	logger := config.Logger.With("node", self.Id)
	logger.Info("listening", "address", listener.Addr().String())
	return server.Run(ctx, server.Config{
		Coordinator: coordinator.Config{
			ID: self.Id, Coordinators: peers, Authority: config.Authority, Provisioner: config.Provisioner, Logger: logger,
			Remotes: config.Remotes, SharesCredentials: config.SharesCredentials, Host: config.Host,
			Machine: machine.Config{
				Profile: config.Profile.Scale(config.Scale), WorkStoreURL: config.WorkStoreURL, LeaseDuration: config.Lease,
				PacketOverhead: config.PacketOverhead, ChecksStoreIdentity: true, Rental: config.Rental,
				UsesHostPool: description.pool != nil, PassesVMs: config.passesVMs, Supervision: config.Supervision,
			},
		},
		DataDirectory: config.DataDirectory, Bootstrap: config.Bootstrap, Listener: listener, Routes: routes,
		DialPeer: transport.DialTCP, ElectionTimeout: config.ElectionTimeout,
	})
}
