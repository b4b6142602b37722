package destination

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// allDepths is the depth limit of a request that follows all withdrawals of its pass.
const allDepths = math.MaxInt

// lockDepthFormat starts the name of the file that holds the refused sentinels of one segment.
const lockDepthFormat = "%d-"

func formatLockDirectory(jobID string, pass *wire.Pass) string {
	return formatExpectationDirectory(jobID, pass) + "-locks"
}

func formatLockName(jobID string, pass *wire.Pass, depth int, segmentIndex uint64) string {
	return fmt.Sprintf("%s/"+lockDepthFormat+"%s", formatLockDirectory(jobID, pass), depth,
		recordfile.FormatIndex(segmentIndex))
}

// lockedDirectories holds the directories whose sentinels one pass could not remove. Nothing below
// them is deleted. A value is true if the source still has that sentinel, so nothing below it is published either.
type lockedDirectories map[string]bool

// findLock reports whether key is below one of the directories, and whether one of those admits no publication.
func (l lockedDirectories) findLock(key string) (isLocked, isReadOnly bool) {
	for key != "" && len(l) > 0 && !isReadOnly {
		key = manifest.GetParentPrefix(key)
		var isFound bool
		isReadOnly, isFound = l[key]
		isLocked = isLocked || isFound
	}
	return isLocked, isReadOnly
}

var errSentinelKept = errors.New("a directory that holds this key cannot change, because the store has refused to " +
	"remove its sentinel, or that is not an unmodified delivery from this source")

// checkPublication returns a *store.ObjectError if key is below a sentinel that the pass could not withdraw.
// It first suspends the markers of other roots that cover key.
func (d *Destination) checkPublication(ctx context.Context, pass *wire.Pass, key string) error {
	if err := d.suspendOtherMarkers(ctx, pass, key); err != nil || d.policy.MatchesSentinel == nil {
		return err
	}
	target, err := d.config.GetStore()
	if err != nil {
		return err
	}
	locked, err := d.getLockedDirectories(ctx, target, pass, allDepths)
	if _, isReadOnly := locked.findLock(key); isReadOnly {
		return &store.ObjectError{Key: key, Err: errSentinelKept}
	}
	return err
}

// listLocks lets a source fail the keys that checkPublication would reject, without paying for their transfer.
func (d *Destination) listLocks(ctx context.Context, target store.Store, pass *wire.Pass, reply *wire.DestinationReply,
) error {
	const maxPrefixBytes = 1 << 20
	locked, err := d.getLockedDirectories(ctx, target, pass, allDepths)
	prefixBytes := 0
	for prefix, isReadOnly := range locked {
		if _, isEnclosed := locked.findLock(prefix); isReadOnly && !isEnclosed && prefixBytes < maxPrefixBytes {
			reply.LockedPrefixes, prefixBytes = append(reply.LockedPrefixes, []byte(prefix)), prefixBytes+len(prefix)
		}
	}
	if len(reply.LockedPrefixes) > 0 {
		reply.ObjectErrors = map[uint32]*wire.DestinationError{
			0: outcome.EncodeError(outcome.WithClass(outcome.ObjectFailed, errSentinelKept)),
		}
	}
	return err
}

// isLocked reports whether key is below one of lockedDirectories.
func (r receiptUpdater) isLocked(key string) bool {
	isLocked, _ := r.lockedDirectories.findLock(key)
	return isLocked
}

// recordLocks stores the sentinels of a withdrawal segment that stay in place. isRefused and receipts are indexed like
// its entries. A sentinel need not have a receipt, so the locks have a file of their own.
func (r receiptUpdater) recordLocks(
	ctx context.Context, id receipt.FileID, segment manifest.Segment, receipts []receipt.Receipt, isRefused []bool,
) error {
	var kept []manifest.Entry
	for i := range segment.Entries {
		entry := &segment.Entries[i]
		hasRefusal := receipts[i].Flags&receipt.FlagDeletionRefused != 0 && !receipts[i].State.IsTombstone()
		if isRefused[i] || entry.GetMask(decision.Withdraw) == 0 && hasRefusal {
			kept = append(kept, manifest.BuildKeyEntry(entry.Key, manifest.RoleAbsent, entry.Decisions...))
		}
	}
	if len(kept) == 0 {
		return nil
	}
	name := formatLockName(id.JobID, id.Pass, segment.Depth, id.SegmentIndex)
	return r.target.WriteMetadata(ctx, name, manifest.EncodeEntries(kept))
}

var errSentinelOverDeferredObject = errors.New(
	"the store has refused to remove this sentinel, so it stays visible although its directory has a deferred object")

// findRefusedWithdrawals returns an error, by entry index, for each sentinel of the finished request that the store
// has refused to remove from over a deferred object.
// It reads the stored locks, because another attempt may have finished request.
func (d *Destination) findRefusedWithdrawals(ctx context.Context, target store.Metadata, pass *wire.Pass,
	request *wire.RetireReceiptsRequest,
) (map[uint32]*wire.DestinationError, error) {
	objectErrors := map[uint32]*wire.DestinationError{}
	if d.policy.MatchesSentinel == nil {
		return objectErrors, nil
	}
	segment, err := manifest.DecodeSegment(request.GetSegment())
	entryIndexes := map[string]uint32{}
	for i := range segment.Entries {
		if segment.Entries[i].HasReason(decision.DeferredDirectory) {
			entryIndexes[segment.Entries[i].Key] = uint32(i)
		}
	}
	if len(entryIndexes) == 0 {
		return objectErrors, err
	}
	locks, err := readSegmentFile(ctx, target,
		formatLockName(d.config.JobID, pass, segment.Depth, request.GetSegmentIndex()))
	if errors.Is(err, store.ErrNotFound) {
		return objectErrors, nil
	}
	for i := range locks.Entries {
		if key := locks.Entries[i].Key; locks.Entries[i].HasReason(decision.DeferredDirectory) {
			objectErrors[entryIndexes[key]] = outcome.EncodeError(
				&store.ObjectError{Key: key, Err: errSentinelOverDeferredObject},
			)
		}
	}
	return objectErrors, err
}

// A lockedDirectoryCache holds the last result of getLockedDirectories.
type lockedDirectoryCache struct {
	mutex concurrent.IOMutex
	// pass and depthLimit are those of prefixes, or zero before the first read.
	pass       uint32
	depthLimit int
	prefixes   lockedDirectories
}

// getLockedDirectories returns the locks of the sentinels with fewer than depthLimit directories above them. It must
// follow their withdrawals in pass.
func (d *Destination) getLockedDirectories(ctx context.Context, target store.Store, pass *wire.Pass, depthLimit int,
) (lockedDirectories, error) {
	if d.policy.MatchesSentinel == nil || depthLimit == 0 {
		return lockedDirectories{}, nil
	}
	c := &d.lockedDirectories
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pass != pass.GetNumber() || c.depthLimit != depthLimit {
		prefixes, err := readLocks(ctx, target, formatLockDirectory(d.config.JobID, pass), depthLimit)
		if err != nil {
			return nil, err
		}
		c.pass, c.depthLimit, c.prefixes = pass.GetNumber(), depthLimit, prefixes
	}
	return c.prefixes, nil
}

func readLocks(ctx context.Context, target store.Metadata, directory string, depthLimit int,
) (lockedDirectories, error) {
	prefixes := lockedDirectories{}
	for name, err := range target.ListMetadata(ctx, directory) {
		if err != nil {
			return nil, err
		}
		var depth int
		if _, err := fmt.Sscanf(path.Base(name), lockDepthFormat, &depth); err != nil || depth >= depthLimit {
			continue
		}
		segment, err := readSegmentFile(ctx, target, name)
		if err != nil {
			return nil, err
		}
		for i := range segment.Entries {
			prefix := strings.Clone(manifest.GetParentPrefix(segment.Entries[i].Key))
			prefixes[prefix] = prefixes[prefix] || segment.Entries[i].GetMask(decision.Withdraw) != 0
		}
	}
	return prefixes, nil
}
