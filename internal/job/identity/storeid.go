// Package identity identifies the store behind a location, so that gateways on separate machines can check
// that they share it. See journal/host-pool.md.
package identity

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	destinationDirectory = "identities"
	// ClaimDirectory is the metadata directory in which a leader claims the work store, before it starts any gateway.
	ClaimDirectory = "claims"
)

// ComputeKey returns the short form of a location for control messages.
func ComputeKey(region, url string) uint64 { return xxhash.Sum64String(region + "=" + url) }

// IdentifySource writes nothing. It returns the inode number of a directory, which object versions already
// require to be the same on all machines, and a hash of the endpoint and account of a bucket for which the job names
// none. It returns zero for a missing directory or another kind of store.
func IdentifySource(source *hopcopyv1.Location, opened store.Store) (uint64, error) {
	if sourceBucket, isBucket := opened.(*bucket.Store); isBucket && source.GetEndpoint() == "" {
		binding := sourceBucket.GetBinding()
		return xxhash.Sum64String(binding.Endpoint + " " + binding.Account), nil
	}
	path, isDirectory := storeurl.GetDirectory(source.GetUrl())
	if !isDirectory {
		return 0, nil
	}
	inode, err := local.ReadRootInode(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil // The listing fails with the cause.
	}
	return inode, err
}

// CheckWorkStoreClaim returns store.ErrOutage if url is a directory that no coordinator has claimed.
func CheckWorkStoreClaim(url, address string) error {
	path, isDirectory := storeurl.GetDirectory(url)
	if !isDirectory {
		return nil
	}
	if _, err := os.Stat(filepath.Join(path, store.MetadataDirectory, ClaimDirectory)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %q is not shared: the gateway at %s does not find the coordinators' files there; "+
			"mount the same work store on every coordinator and source host", store.ErrOutage, url, address)
	}
	return nil
}

// IdentifyWorkStore returns the job's random identity of the work store, and creates it if there is none.
func IdentifyWorkStore(ctx context.Context, work store.Metadata, jobID string) (uint64, error) {
	return ensureIdentity(ctx, work, manifest.FormatJobDirectory(jobID)+"/identity")
}

// IdentifyDestination is IdentifyWorkStore for a destination. Each job has its own identity, so two disks
// that were cloned from one image still differ. It outlives an admitted job, for CheckRootHistory.
func IdentifyDestination(ctx context.Context, destination store.Metadata, jobID string) (uint64, error) {
	return ensureIdentity(ctx, destination, FormatDestinationName(jobID))
}

// FormatDestinationName returns the name of the metadata file that IdentifyDestination creates.
func FormatDestinationName(jobID string) string { return destinationDirectory + "/" + jobID }

func ensureIdentity(ctx context.Context, target store.Metadata, name string) (uint64, error) {
	content, err := target.ReadMetadata(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		content = []byte("hopcopy store identity 1 " + rand.Text() + "\n")
		if err = target.CreateMetadata(ctx, name, content); errors.Is(err, store.ErrExists) {
			content, err = target.ReadMetadata(ctx, name)
		}
	}
	return xxhash.Sum64(content), err
}

// DescribeMismatch tells the user that the gateway at address has another store at url, and what to do.
func DescribeMismatch(url, address string) string {
	return fmt.Sprintf(
		"%q is not shared: the gateway at %s finds another store there than earlier gateways of the job did; "+
			"mount the same store on every host of the region, then resume the job; "+
			"if the store was replaced on purpose, only resume the job", url, address)
}

// LimitRecordDirectory holds, in a work store, a directory of spend limit records for each job that may spend.
const LimitRecordDirectory = "marks"

// MountDirectory holds, in a work store or a destination, a directory for each source directory that has used a mount.
const MountDirectory = "mounts"
