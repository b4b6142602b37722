package rentedcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"

	"github.com/hopcopy/hopcopy/internal/store"
)

// cleanupMarkerDirectory has an empty file for each cleanup that may be deleting the work bucket.
//
// A cleanup writes its marker before it lists the coordinators, and a rental lists the markers after it has created its
// coordinator. So at least one of them sees the other. A marker does not expire, because its cleanup may be suspended.
const cleanupMarkerDirectory = "cleanups"

// writeCleanupMarkers keeps other machines from starting a coordinator until deleteCleanupMarkers.
// Unless isForced, it fails if another machine's cleanup has a marker, because the first to end deletes both.
func (c *Cluster) writeCleanupMarkers(ctx context.Context, record *rentalRecord, isForced bool) error {
	if err := c.deleteCleanupMarkers(ctx, record); err != nil {
		return err
	}
	record.CleanupID = rand.Text()
	if err := record.saveFile(); err != nil {
		return err
	}
	// An interrupt does not cancel a write, which could then take effect after the marker's deletion.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), responseTimeout)
	defer cancel()
	for _, url := range c.listOwnBucketURLs() {
		if err := writeWorkFile(ctx, url, path.Join(cleanupMarkerDirectory, record.CleanupID), []byte{}); err != nil {
			return fmt.Errorf("write to %s ('hopcopy init' recreates a deleted work bucket): %w", url, err)
		}
		if !isForced {
			if err := checkNoOtherCleanup(ctx, record, url); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteCleanupMarkers deletes the markers of this machine's last cleanup. The caller holds the lock of record.
func (c *Cluster) deleteCleanupMarkers(ctx context.Context, record *rentalRecord) (err error) {
	if record.CleanupID == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), responseTimeout)
	defer cancel()
	name := path.Join(cleanupMarkerDirectory, record.CleanupID)
	for _, url := range c.listOwnBucketURLs() {
		deleteErr := useStore(ctx, url, func(work store.Store) error { return work.DeleteMetadata(ctx, name) })
		if deleteErr != nil {
			err = errors.Join(err, fmt.Errorf("delete %s/%s/%s: %w", url, store.MetadataDirectory, name, deleteErr))
		}
	}
	if err != nil {
		return err
	}
	record.CleanupID = ""
	return record.saveFile()
}

// releaseCleanupMarkers is deleteCleanupMarkers for a command that continues after a failure.
func (c *Cluster) releaseCleanupMarkers(ctx context.Context, record *rentalRecord) {
	if err := c.deleteCleanupMarkers(ctx, record); err != nil {
		fmt.Fprintf(c.Log, "Warning: a cleanup marker may block the jobs of other machines: %q\n", err)
	}
}

// checkNoOtherCleanup fails if the work store at url has a marker other than that of record.
func checkNoOtherCleanup(ctx context.Context, record *rentalRecord, url string) error {
	return useStore(ctx, url, func(work store.Store) error {
		for name, err := range work.ListMetadata(ctx, cleanupMarkerDirectory) {
			if err != nil {
				return fmt.Errorf("list the cleanup markers in %s: %w", url, err)
			}
			if path.Base(name) != record.CleanupID {
				return fmt.Errorf("another machine's cleanup is deleting %s; if that command was killed, repeat it there, "+
					"or delete %s/%s in that bucket", url, store.MetadataDirectory, name)
			}
		}
		return nil
	})
}
