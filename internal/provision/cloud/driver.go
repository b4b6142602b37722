// Package cloud provisions gateways on rented VMs. A Driver holds what is particular to one provider.
package cloud

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision"
)

const (
	// ClusterTag is the key of the tag whose value is the cluster ID.
	ClusterTag = "hopcopy-cluster"
	// CoordinatorPort is the first of the two ports that a Driver opens.
	CoordinatorPort = 7400
	// GatewayPort is the second.
	GatewayPort = 7401
	// UnknownQuota is the vCPU quota of a region for which the provider states none.
	UnknownQuota = 1 << 20
)

// Request describes a VM with a stock Ubuntu image, a public IPv4 address and no provider credential.
type Request struct {
	// Name is never reused. Region has no provider prefix.
	Name, Region string
	// NetworkClass is empty for the provider's default network.
	InstanceType, NetworkClass string
	BootScript                 string
	TerminationTime            time.Time
}

// VM is a provider's description of a VM. A listing sets only Name and Region.
type VM struct {
	Name, Region                        string
	Address, InstanceType, NetworkClass string
	// ConsoleID identifies the VM in Driver.ReadConsole.
	ConsoleID string
}

// Reservation is a VM that uses part of a region's quota.
type Reservation struct {
	InstanceType string
	VCPUCount    int
}

// SubtractReservations returns quota less the vCPUs of the reservations whose instance type satisfies isCounted.
func SubtractReservations(quota int, reserved []Reservation, isCounted func(instanceType string) bool) int {
	for _, reservation := range reserved {
		if isCounted(reservation.InstanceType) {
			quota -= reservation.VCPUCount
		}
	}
	return max(quota, 0)
}

// RegionError is a failure in some regions, which has not affected the provider's other regions.
type RegionError struct {
	Regions []string
	Cause   error
}

func (e *RegionError) Error() string { return e.Cause.Error() }

func (e *RegionError) Unwrap() error { return e.Cause }

// Driver manages the VMs of one cluster at one provider. Its methods are idempotent and safe for concurrent use.
type Driver interface {
	// ReadVCPUQuota returns the vCPUs that the account may have of instanceType. It is zero in a disabled region.
	// Each of reserved is subtracted from the quotas that it counts toward.
	ReadVCPUQuota(ctx context.Context, region, instanceType string, reserved ...Reservation) (int, error)
	// PrepareRegion creates the free resources that CreateVM needs in region.
	PrepareRegion(ctx context.Context, region string) error
	// CreateVM returns once the VM has an address. After an error other than a *provision.RefusalError, it may exist.
	CreateVM(ctx context.Context, request Request) (VM, error)
	// ReadConsole returns the recent console output of a result of CreateVM, which includes that of its boot script.
	// It returns ErrPrivateBootScript if the provider shows a boot script only to its VM.
	ReadConsole(ctx context.Context, vm VM) (string, error)
	// ListVMs includes halted VMs. If regions are given, it may omit the others. With a *RegionError,
	// it returns the VMs of the remaining regions.
	ListVMs(ctx context.Context, regions ...string) ([]VM, error)
	// DeleteVM returns nil once the VM is no longer billed. Its disk and its address are deleted with it.
	DeleteVM(ctx context.Context, region, name string) error
	// DeleteResources deletes what PrepareRegion has created in any region. The VMs must have been deleted.
	DeleteResources(ctx context.Context) error
	// DeletesHaltedVMs reports whether a VM that powers off is deleted.
	DeletesHaltedVMs() bool
	// ExportCredentials returns what a process on another machine needs for the provider's VMs and buckets.
	ExportCredentials(ctx context.Context) (Credentials, error)
}

// BucketCreator is implemented by a Driver that can create a work bucket.
type BucketCreator interface {
	// CreateBucket returns nil if the bucket exists.
	CreateBucket(ctx context.Context, region, name string) error
	// DeleteBucket fails unless the bucket is empty.
	DeleteBucket(ctx context.Context, region, name string) error
}

// SplitRegion splits a profile's region, such as aws:us-east-1.
func SplitRegion(name string) (provider, region string) {
	provider, region, _ = strings.Cut(name, ":")
	return provider, region
}

// RentVM creates a VM in a prepared region. It deletes the VM again unless the provider confirms the request.
func RentVM(ctx context.Context, driver Driver, request Request) (VM, error) {
	vm, err := driver.CreateVM(ctx, request)
	if err == nil &&
		(!strings.EqualFold(vm.InstanceType, request.InstanceType) || vm.NetworkClass != request.NetworkClass) {
		err = fmt.Errorf("VM %s has instance type %q and network class %q, expected %q and %q",
			request.Name, vm.InstanceType, vm.NetworkClass, request.InstanceType, request.NetworkClass)
	}
	if err != nil && !errors.Is(err, provision.ErrNoCapacity) {
		err = errors.Join(err, driver.DeleteVM(ctx, request.Region, request.Name))
	}
	return vm, err
}

// TryZones calls create for each zone, until one has capacity. A fixed order avoids fees between zones.
func TryZones[Zone any](zones []Zone, create func(Zone) error) error {
	var err error = &provision.RefusalError{Kind: provision.RefusalCapacity, Cause: errors.New("the region has no zone")}
	for _, zone := range zones {
		err = create(zone)
		if refusal, ok := errors.AsType[*provision.RefusalError](err); !ok || refusal.Kind != provision.RefusalCapacity {
			break
		}
	}
	return err
}
