package compare

import (
	"context"
	"fmt"
	"path"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The mount directory of a source has an empty file for each mount that it has used. The absence of such a file proves
// nothing, unless the directory also has the record of the receipt's job or a confirmation.
const (
	mountRecordPrefix  = "v1-"
	jobRecordPrefix    = "job-v1-"
	confirmationPrefix = "confirmed-v1"
)

// FormatMountDirectory returns the metadata directory that has the mount records of a source.
func FormatMountDirectory(sourceID receipt.SourceID) string {
	return identity.MountDirectory + "/" + string(sourceID)
}

// FormatJobRecordName names the record which states that the mounts of all receipts of jobID are recorded.
func FormatJobRecordName(jobID string) string { return jobRecordPrefix + jobID }

// FormatConfirmationName names the record which states the same for all keys that spec selects at a destination.
func FormatConfirmationName(spec *hopcopyv1.JobSpec, destinationIndex int) string {
	id := selection.ComputeID(spec.GetSelection(), spec.GetDestinations()[destinationIndex])
	return strings.TrimSuffix(confirmationPrefix+"-"+id, "-")
}

// MountRecords is the set of file names in a mount directory.
type MountRecords map[string]bool

func listMountRecords(ctx context.Context, metadata store.Metadata, directory string) (MountRecords, error) {
	records := MountRecords{}
	for name, err := range metadata.ListMetadata(ctx, directory) {
		if err != nil {
			return nil, fmt.Errorf("list the metadata directory %s: %w", directory, err)
		}
		records[path.Base(name)] = true
	}
	return records, nil
}

// ListMountRecords returns the destination's records of the job's source. The caller must not modify them.
func (r *InventoryServer) ListMountRecords(ctx context.Context) (_ MountRecords, err error) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.mountRecords == nil {
		r.mountRecords, err = listMountRecords(ctx, r.destination, FormatMountDirectory(r.policy.SourceID))
	}
	return r.mountRecords, err
}

func (m MountRecords) listMountNames() (names []string) {
	for name := range m {
		if strings.HasPrefix(name, mountRecordPrefix) {
			names = append(names, name)
		}
	}
	return names
}

// isMountKnown reports whether records would name the mount of the source object of stored, if it had one.
func (p *Policy) isMountKnown(records MountRecords, stored *receipt.Receipt) bool {
	return p.confirmsMounts || records[confirmationPrefix] || records[p.confirmationName] ||
		records[FormatJobRecordName(stored.JobID)]
}
