package rentedcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster/mirror"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A rental is a command's coordinator with all its standbys and successors. It has the name of that first VM, which
// is a prefix of the names of the others.
const (
	coordinatorPrefix = "coordinator-"
	rentalIDLength    = 12
	standbyIDLength   = 6
	// successionDirectory holds the mirror.Decision about a standby under its name. A file with the name of a rental
	// means that the user has stopped it.
	successionDirectory = store.SavedStatePrefix + "successions"
)

func generateRentalName() string {
	return coordinatorPrefix + strings.ToLower(rand.Text()[:rentalIDLength])
}

func generateStandbyName(rentalName string) string {
	return rentalName + strings.ToLower(rand.Text()[:standbyIDLength])
}

// parseRentalName returns the name of the rental that has the VM with vmName.
func parseRentalName(vmName string) string {
	return vmName[:min(len(vmName), len(coordinatorPrefix)+rentalIDLength)]
}

// newWitness returns the witness of the standby with standbyName. It waits out an outage of the work store.
func newWitness(workStoreURL, standbyName string, logger *slog.Logger) mirror.Witness {
	return func(ctx context.Context, proposal mirror.Decision) (decision mirror.Decision, _ error) {
		err := cloud.PollUntil(ctx, func() (bool, error) {
			var err error
			if decision, err = proposeDecision(ctx, workStoreURL, standbyName, proposal); err != nil {
				logger.Warn("recording a succession failed", "standby", standbyName, "error", err)
			}
			return err == nil, nil
		})
		return decision, err
	}
}

// proposeDecision returns the first proposal about the standby with standbyName. A stopped rental promotes none.
func proposeDecision(
	ctx context.Context, workStoreURL, standbyName string, proposal mirror.Decision,
) (decision mirror.Decision, _ error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if isStopped, err := isRentalStopped(ctx, workStoreURL, parseRentalName(standbyName)); err != nil {
		return "", err
	} else if isStopped {
		proposal = mirror.Dismissed
	}
	name := path.Join(successionDirectory, standbyName)
	err := useStore(ctx, workStoreURL, func(work store.Store) error {
		content := []byte(proposal)
		err := work.CreateMetadata(ctx, name, content)
		if errors.Is(err, store.ErrExists) {
			content, err = work.ReadMetadata(ctx, name)
		}
		if err == nil {
			decision = mirror.Decision(content)
		}
		return err
	})
	return decision, err
}

func isRentalStopped(ctx context.Context, workStoreURL, rentalName string) (bool, error) {
	content, err := readWorkFile(ctx, workStoreURL, path.Join(successionDirectory, rentalName))
	return content != nil, err
}

// recordRentalStops keeps the standbys and the attached commands of all work stores from replacing the coordinator
// that this command is about to delete.
func (c *Cluster) recordRentalStops(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var writes errgroup.Group
	for _, work := range c.listWorkStores() {
		writes.Go(func() error {
			ownerErr := coordinator.CheckWorkStoreOwner(ctx, work.URL, c.authority.DeriveClusterID())
			liveness, err := c.readLiveness(ctx, work.Region)
			if err := cmp.Or(ownerErr, err); err != nil || liveness.Name == "" {
				return err
			}
			return writeWorkFile(ctx, work.URL, path.Join(successionDirectory, liveness.Name), []byte("stopped"))
		})
	}
	if err := writes.Wait(); err != nil {
		fmt.Fprintf(c.Log, "Warning: a cp that is attached may rent another coordinator; interrupt it: %q\n", err)
	}
}

// deleteRentalVMs deletes the VMs of a rental in region, except the one with keptName. It deletes those of knownNames
// even if they are not listed yet, and lists again after each deletion, because a coordinator replaces its standby.
func deleteRentalVMs(
	ctx context.Context, driver cloud.Driver, region, rentalName, keptName string, knownNames ...string,
) error {
	isDeleted := map[string]bool{keptName: true}
	for {
		vms, listErr := driver.ListVMs(ctx, region)
		names := map[string]bool{}
		for _, vm := range vms {
			if parseRentalName(vm.Name) == rentalName {
				knownNames = append(knownNames, vm.Name)
			}
		}
		for _, name := range knownNames {
			if !isDeleted[name] {
				names[name] = true
			}
		}
		var deletions errgroup.Group
		for name := range names {
			deletions.Go(func() error { return driver.DeleteVM(ctx, region, name) })
		}
		if err := errors.Join(listErr, deletions.Wait()); err != nil || len(names) == 0 {
			return err
		}
		maps.Copy(isDeleted, names)
	}
}
