// Package provision defines how the coordinator rents and releases gateway VMs.
package provision

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// IdleVMTimeout is how long the VM of a launch with may_pass_vm waits for the next gateway.
const IdleVMTimeout = 15 * time.Second

// vmNameSeparator follows the name of a VM in the ID of each gateway that takes it over.
const vmNameSeparator = "."

// GetVMName returns the ID of the first gateway on the VM of gatewayID.
func GetVMName(gatewayID string) string {
	name, _, _ := strings.Cut(gatewayID, vmNameSeparator)
	return name
}

// FormatNextGatewayID returns the ID of a gateway that takes over the VM of previousID. suffix must be unique.
func FormatNextGatewayID(previousID, suffix string) string {
	return GetVMName(previousID) + vmNameSeparator + suffix
}

// ErrNoCapacity means that the region has no VM to rent now. Nothing was started or billed.
var ErrNoCapacity = errors.New("no VM is available in the region")

// RefusalKind is why a provider has refused a VM.
type RefusalKind string

// The kinds of RefusalError.
const (
	RefusalQuota    RefusalKind = "the account's quota is exhausted"
	RefusalCapacity RefusalKind = "the provider has no capacity"
	// RefusalRequest covers missing permissions, disabled regions and unknown instance types.
	RefusalRequest RefusalKind = "the provider rejects the request"
)

// RefusalError is an ErrNoCapacity whose cause the provider has stated.
type RefusalError struct {
	Kind  RefusalKind
	Cause error
}

func (e *RefusalError) Error() string { return string(e.Kind) + ": " + e.Cause.Error() }

func (e *RefusalError) Unwrap() []error { return []error{ErrNoCapacity, e.Cause} }

// Provisioner starts and stops gateways. Calls are idempotent, may be concurrent, and may block until
// their context ends. The provider terminates a VM at its lease deadline without being asked.
type Provisioner interface {
	// StartGateway rents a VM until launch's lease deadline. It does not wait for the VM to boot.
	// After an error other than ErrNoCapacity, the VM may be running.
	// A launch with a previous_gateway_id takes over that gateway's VM, which the previous ID then no longer names.
	// It fails with ErrNoCapacity if that VM is gone or stopping. Only some provisioners get such launches.
	StartGateway(ctx context.Context, launch *wire.Launch) error
	// ExtendLease moves a running VM's lease deadline forward.
	ExtendLease(ctx context.Context, gatewayID string, deadline time.Time) error
	// StopGateway returns nil once the VM is no longer billed.
	StopGateway(ctx context.Context, gatewayID string) error
	// ListGateways returns a gateway ID of each VM that is booting or running.
	ListGateways(ctx context.Context) ([]string, error)
}

// CapacityReporter is implemented by a Provisioner that knows how many VMs it can supply.
type CapacityReporter interface {
	// CountVMs returns the number of VMs in each region, rented or not. A missing region has none.
	CountVMs() map[string]int
}

// GatewayAdopter is implemented by a Provisioner that needs a VM's region to stop it.
type GatewayAdopter interface {
	// AdoptGateway states the region of a VM that an earlier leader has started, and may have stopped.
	AdoptGateway(gatewayID, region string)
}
