package rentedcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster/mirror"
)

const (
	// mirrorPort leaves cloud.CoordinatorPort closed, so a gateway that looks for a leader pays for no handshake.
	mirrorPort = cloud.GatewayPort
	// attachTimeout is how long a standby and its coordinator wait for their connection after the launch.
	attachTimeout = time.Minute
)

var errNotPromoted = errors.New("the standby was released or dismissed")

// A predecessor is the coordinator that has rented a standby.
type predecessor struct {
	Name            string
	TerminationTime time.Time
	Credit          rentalCredit
}

// sharedMemory is what a successor needs besides the records and its launchConfig.
type sharedMemory struct {
	Credentials credentialSet
	// Delegations is a result of coordinator.DelegationTable.Export.
	Delegations []byte
	// IsStopping means that the coordinator may write its final state and delete gateways, without a commit.
	IsStopping bool
}

func (h *host) exportMemory() []byte {
	encoded, _ := json.Marshal(sharedMemory{ // No field can fail to encode.
		Credentials: h.credentials.getCredentials(), Delegations: h.delegations.Export(), IsStopping: h.isStopping.Load(),
	})
	return encoded
}

func (h *host) issueCredentials(role pki.Role) (*pki.Credentials, error) {
	return h.authority.IssueCredentials(pki.Identity{Role: role, Name: h.content.Name})
}

func isCoordinatorNamed(name string) func(pki.Identity) bool {
	return func(identity pki.Identity) bool { return identity.Role == pki.RoleCoordinator && identity.Name == name }
}

// dialStandby connects to the VM with name at ipAddress, which has received its launchConfig.
func (h *host) dialStandby(ctx context.Context, name, ipAddress string) (conn net.Conn, _ error) {
	credentials, err := h.issueCredentials(pki.RoleCoordinator)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{Timeout: exchangeTimeout}, Config: credentials.ClientConfig(isCoordinatorNamed(name)),
	}
	err = cloud.RetryWhile(ctx, func(err error) bool { return err != nil }, func() (err error) {
		conn, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, fmt.Sprint(mirrorPort)))
		return err
	})
	return conn, err
}

// acceptPredecessor returns the first connection that has the predecessor's certificate.
func (h *host) acceptPredecessor(ctx context.Context) (net.Conn, error) {
	credentials, err := h.issueCredentials(pki.RoleCoordinator)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", fmt.Sprint(":", mirrorPort))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		conn := tls.Server(socket, credentials.ServerConfig(isCoordinatorNamed(h.content.Predecessor.Name)))
		handshakeCtx, cancelHandshake := context.WithTimeout(ctx, exchangeTimeout)
		err = conn.HandshakeContext(handshakeCtx)
		cancelHandshake()
		if err == nil {
			return conn, nil
		}
		socket.Close()
	}
}

// waitForPromotion follows the predecessor, and returns its records once this VM is to lead.
func (h *host) waitForPromotion(ctx context.Context) (records map[string][]byte, _ error) {
	conn, err := h.acceptPredecessor(ctx)
	if err != nil {
		return nil, err
	}
	var memory sharedMemory
	witness := newWitness(h.content.WorkStore.URL, h.content.Name, h.logger)
	inheritance := mirror.Follow(ctx, conn, witness, func(encoded []byte) {
		memory = sharedMemory{}
		decodeErr := json.Unmarshal(encoded, &memory)
		if err := errors.Join(decodeErr, h.credentials.installCredentials(memory.Credentials)); err != nil {
			h.logger.Error("applying the coordinator's credentials failed", "error", err)
		}
	})
	if inheritance == nil {
		return nil, errNotPromoted
	}
	cause := "was lost"
	if inheritance.IsPlanned {
		cause = "is near the end of its prepaid time"
	}
	h.takeover = funding.Takeover{
		Time: time.Now(), IsPlanned: inheritance.IsPlanned, HasExactState: true,
		Message: fmt.Sprintf("%s %s; its standby %s has taken over", h.content.Predecessor.Name, cause, h.content.Name),
	}
	h.logger.Info(h.takeover.Message)
	if memory.IsStopping {
		if err := h.deleteOtherVMs(ctx, h.content.Predecessor.Name); err != nil {
			return nil, err
		}
	}
	return inheritance.Records, h.delegations.Import(memory.Delegations)
}
