package localcloud

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/server"
	"github.com/hopcopy/hopcopy/internal/localcloud/emulator"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	abandonmentPollInterval = time.Second
	// lockDescriptor is the lock file that startNode passes to a node.
	lockDescriptor = 3
)

// RunNode runs the emulator or a coordinator until ctx ends, or until no command uses a temporary cluster.
func (c Cluster) RunNode(ctx context.Context, id string, logger *slog.Logger) error {
	// A child that inherited the lock would make this node count as running after its death.
	syscall.CloseOnExec(lockDescriptor)
	current, err := c.readSettings()
	if err != nil {
		return err
	}
	address, ok := current.Addresses[id]
	if !ok {
		return fmt.Errorf("the cluster in %s has no node %q", c.Directory, id)
	}
	network, _, err := c.loadProfile(Options{}, (*profile.Profile).OverlayStoredPrices)
	if err != nil {
		return err
	}
	authority, err := pki.ReadAuthority(c.joinPath(pki.AuthorityFile))
	if err != nil {
		return err
	}
	credentials, err := authority.IssueCredentials(pki.Identity{Role: getRole(id), Name: id})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		concurrent.PollUntil(ctx, abandonmentPollInterval, c.isAbandoned)
		cancel()
	}()
	if id == emulatorID {
		return c.runEmulator(ctx, emulator.Config{
			Profile: network, Credentials: credentials, Listener: listener, CoordinatorIDs: current.listCoordinatorIDs(),
			Logger:             logger,
			FillGatewayBuffers: current.FillGatewayBuffers,
		})
	}

	provider := emulator.NewClient(current.Addresses[emulatorID], credentials)
	defer provider.Close()
	config := coordinator.Config{
		ID: id, Authority: authority, Provisioner: emulator.NewProvisioner(provider), IsSuspended: c.isSuspended,
		Logger: logger, OwnsWorkStore: current.WorkStoreURL == "",
		Machine: machine.Config{
			Profile: network, WorkStoreURL: c.getWorkStoreURL(current),
			BufferBytes: current.GatewayBufferBytes, Supervision: current.resolveSupervision(), PassesVMs: true,
		},
	}
	for _, peerID := range current.listCoordinatorIDs() {
		config.Coordinators = append(config.Coordinators, &wire.Peer{Id: peerID, Address: current.Addresses[peerID]})
	}
	return server.Run(ctx, server.Config{
		Coordinator: config, DataDirectory: c.joinPath(id), Listener: listener, DialPeer: provider.Dial,
		Bootstrap: true, // All logs are in the state directory, so none can be on a disk that is not mounted.
	})
}

func getRole(id string) pki.Role {
	if id == emulatorID {
		return pki.RoleEmulator
	}
	return pki.RoleCoordinator
}

func (c Cluster) isStopping() bool { return c.isLockHeld(stopLock) }

// isAbandoned reports whether the commands that used a temporary cluster were killed before they could stop it.
func (c Cluster) isAbandoned() bool {
	return !c.mayLockBeHeld(sessionLock) && !c.mayLockBeHeld(startLock) && !c.isPersistent()
}

func (c Cluster) isSuspended() bool {
	return c.isStopping() || !c.mayLockBeHeld(workLock) && !c.isPersistent()
}
