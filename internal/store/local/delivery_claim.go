package local

// With store.Options.DeliversOnce, an absent key does not show that its object was never published. A batch therefore
// claims its objects before it publishes them, and gets an outcome before any of its staged files is discarded.
// A publication removes the staged name, so the names that remain determine the outcome. Below
// store.PublicationDirectory:
//
//	claims/XX/HASH.N   a link to the claimRecord of attempt N at the key that HASH identifies
//	outcomes/ID        the batchOutcome of the batch ID

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	claimFormatVersion = 1
	// claimRecordName is the claimRecord in a batch's directory.
	claimRecordName     = "claims"
	maxClaimRecordBytes = 64 * units.MiB
	// defaultOutcomeTimeout is how long a writer waits for the outcome of another batch before it revokes that.
	defaultOutcomeTimeout = 10 * time.Second
	outcomePollInterval   = 20 * time.Millisecond
)

var (
	errConsumed = errors.New("the published object was removed")
	errClaimed  = errors.New("another write has claimed the object")
)

// A deliveryState is what is known about one claim. The staged file of a settled batch has it as a suffix.
type deliveryState string

const (
	stateUnpublished deliveryState = "unpublished"
	statePublished   deliveryState = "published"
	// stateUnknown means that the staged file has had another name, as in an interrupted replacement.
	stateUnknown deliveryState = "unknown"
)

type claimRecord struct {
	FormatVersion int    `json:"format_version"`
	JobID         string `json:"job_id"`
	// Directory is the batch's, relative to the root. Its last component is the batch's ID.
	Directory string `json:"directory"`
	// Files is keyed by HASH.
	Files map[string]claimedFile `json:"files"`
}

type claimedFile struct {
	StagedName    string `json:"staged_name"`
	ChangeNanos   int64  `json:"ctime_ns"`
	SourceVersion []byte `json:"source_version"`
	Checksum      []byte `json:"checksum"`
}

type batchOutcome struct {
	FormatVersion int `json:"format_version"`
	// States is keyed by HASH.
	States map[string]deliveryState `json:"states"`
}

// A delivery is one attempt to publish an object at most once. It is nil for any other publication.
type delivery struct {
	hash          string
	attemptIndex  int
	sourceVersion store.Version
	// digest and stagedName describe the staged file. Before an upload is staged, digest is that of a published attempt.
	digest     checksum.Digest
	stagedName string
	// absenceErr is errConsumed or store.ErrUnresolved if an earlier attempt forbids the creation of the key.
	absenceErr error
	isClaimed  bool
}

func hashKey(key string) string {
	digest := checksum.HashObject([]byte(key))
	return fmt.Sprintf("%x", digest[:16])
}

func (d *delivery) locateClaim() string {
	return metadataPrefix + path.Join(store.PublicationDirectory, "claims", d.hash[:2], d.hash) +
		"." + strconv.Itoa(d.attemptIndex)
}

func (r *claimRecord) formatOutcomeName() string {
	return path.Join(store.PublicationDirectory, "outcomes", path.Base(r.Directory))
}

func trimJobScope(jobID string) string {
	trimmed, _, _ := strings.Cut(jobID, ".")
	return trimmed
}

// An outcomeCache holds the outcomes that one call has waited for, by the directory of their batch.
type outcomeCache map[string]batchOutcome

// prepareDelivery waits for the earlier attempts to publish source. digest is zero if it is not yet known.
// The error is the delivery's absenceErr if the key is absent.
func (w *Writer) prepareDelivery(
	ctx context.Context, source store.Object, digest checksum.Digest, outcomes outcomeCache,
) (*delivery, error) {
	s := w.store
	if !s.DeliversOnce || s.IsSentinel != nil && s.IsSentinel(source.Key) {
		return nil, nil
	}
	d := &delivery{hash: hashKey(source.Key), sourceVersion: source.Version.TrimOrigin(), digest: digest}
	for ; ; d.attemptIndex++ {
		var record claimRecord
		err := s.usePath("read", s.resolvePath(d.locateClaim()), record.readFile)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err == nil {
			err = w.applyEarlierClaim(ctx, d, &record, outcomes)
		}
		if err != nil {
			return nil, err
		}
	}
	if d.absenceErr == nil || !isMissing(s.readStatus(s.resolvePath(source.Key), &unix.Stat_t{})) {
		return d, nil
	}
	return d, cmp.Or(w.CheckFence(), d.absenceErr)
}

func (w *Writer) applyEarlierClaim(ctx context.Context, d *delivery, record *claimRecord, outcomes outcomeCache,
) (err error) {
	claimed := record.Files[d.hash].Checksum
	if len(claimed) != len(d.digest) {
		return nil
	}
	isSameContent := d.digest == checksum.Digest(claimed) ||
		d.digest == (checksum.Digest{}) && store.Version(record.Files[d.hash].SourceVersion) == d.sourceVersion
	if !isSameContent {
		d.absenceErr = nil // The consumer may have taken this content after that of d.
		return nil
	}
	outcome, isCached := outcomes[record.Directory]
	if !isCached {
		if outcome, err = w.store.awaitOutcome(ctx, record); err != nil {
			return err
		}
		outcomes[record.Directory] = outcome
	}
	switch state := outcome.States[d.hash]; {
	case state == statePublished:
		d.absenceErr, d.digest = errConsumed, checksum.Digest(claimed)
	case state != stateUnpublished && d.absenceErr == nil && record.JobID == trimJobScope(w.jobID):
		d.absenceErr = fmt.Errorf("%w; the next job sends it again", store.ErrUnresolved)
	}
	return nil
}

// removeClaims precedes the deletion of key, whose absence would otherwise mean that a consumer has taken it.
func (w *Writer) removeClaims(key string) error {
	return w.store.removeKeyClaims(key, w.removePath)
}

// RemoveClaims implements store.ClaimRemover.
func (s *Store) RemoveClaims(ctx context.Context, keys []string) error {
	remove := func(claimPath string) error {
		return s.DeleteMetadata(ctx, strings.TrimPrefix(claimPath, metadataPrefix))
	}
	for _, key := range keys {
		if err := s.removeKeyClaims(key, remove); err != nil {
			return err
		}
	}
	return nil
}

// removeKeyClaims calls remove for the path of each claim of key, the newest first.
func (s *Store) removeKeyClaims(key string, remove func(claimPath string) error) error {
	d := delivery{hash: hashKey(key)}
	for s.readStatus(s.resolvePath(d.locateClaim()), &unix.Stat_t{}) == nil {
		d.attemptIndex++
	}
	for d.attemptIndex > 0 {
		d.attemptIndex--
		if err := ignoreMissing(remove(d.locateClaim())); err != nil {
			return err
		}
	}
	return nil
}

// readFile leaves r without files if path holds no record of this format.
func (r *claimRecord) readFile(path confinedPath) error {
	fd, err := path.openDescriptor(unix.O_RDONLY, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), path.name)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxClaimRecordBytes)))
	if json.Unmarshal(content, r) != nil || r.FormatVersion != claimFormatVersion || validatePath(r.Directory) != nil {
		*r = claimRecord{}
	}
	return err
}

// awaitOutcome revokes a batch that stays open. The result has no states if the batch's directory is lost.
func (s *Store) awaitOutcome(ctx context.Context, record *claimRecord) (outcome batchOutcome, _ error) {
	content, err := s.ReadMetadata(ctx, record.formatOutcomeName())
	for deadline := time.Now().Add(s.outcomeTimeout); errors.Is(err, store.ErrNotFound); {
		isDue := !time.Now().Before(deadline)
		if isDue {
			err = s.usePath("revoke", s.resolvePath(record.Directory+"/"+claimRecordName), s.settleBatch)
		} else {
			err = concurrent.Sleep(ctx, outcomePollInterval)
		}
		if ignoreMissing(err) != nil {
			return outcome, err
		}
		if content, err = s.ReadMetadata(ctx, record.formatOutcomeName()); isDue && errors.Is(err, store.ErrNotFound) {
			return outcome, nil
		}
	}
	if json.Unmarshal(content, &outcome) != nil || outcome.FormatVersion != claimFormatVersion {
		outcome = batchOutcome{}
	}
	return outcome, err
}

// claimDeliveries durably claims the synced files in directory, except those that another writer has just claimed.
func (w *Writer) claimDeliveries(ctx context.Context, directory string, deliveries []*delivery) error {
	if len(deliveries) == 0 {
		return nil
	}
	s := w.store
	recordPath := directory + "/" + claimRecordName
	if err := w.writeClaimRecord(directory, deliveries); err != nil {
		return err
	}
	if err := w.syncer.syncPaths(ctx, recordPath, directory, w.directory); err != nil {
		return err
	}
	claimPaths := make([]string, len(deliveries))
	for i, d := range deliveries {
		claimPaths[i] = d.locateClaim()
		// The link resolves recordPath again, so it fails if a fence has started before the record existed.
		err := s.linkPath(recordPath, s.resolvePath(claimPaths[i]))
		if errors.Is(err, fs.ErrNotExist) {
			err = cmp.Or(s.createDirectory(path.Dir(claimPaths[i])), s.linkPath(recordPath, s.resolvePath(claimPaths[i])))
		}
		if d.isClaimed = err == nil; ignoreExisting(err) != nil {
			return err
		}
	}
	return w.syncer.syncPaths(ctx, s.listAncestors(claimPaths...)...)
}

func (w *Writer) writeClaimRecord(directory string, deliveries []*delivery) error {
	relativeDirectory, _ := cutDirectory(directory, w.store.root)
	record := claimRecord{claimFormatVersion, trimJobScope(w.jobID), relativeDirectory, map[string]claimedFile{}}
	return w.store.usePath("write", directory+"/"+claimRecordName, func(recordPath confinedPath) error {
		for _, d := range deliveries {
			changeTime, _, err := confinedPath{recordPath.parentFD, d.stagedName}.refreshStatus()
			if err != nil {
				return err
			}
			waitForTimestampTick(&unix.Stat_t{Ctim: changeTime}) // Each later link then changes the ctime.
			if _, isDuplicate := record.Files[d.hash]; !isDuplicate {
				record.Files[d.hash] = claimedFile{d.stagedName, changeTime.Nano(), []byte(d.sourceVersion), d.digest[:]}
			}
		}
		encoded, err := json.Marshal(record)
		if err != nil {
			return err
		}
		return recordPath.writeFile(encoded, stagingMode)
	})
}

// settleBatch renames the staged files of the claimRecord at recordPath, so that none can be published any more, and
// records the outcome. The first outcome holds, because a later caller may miss files that were discarded since.
func (s *Store) settleBatch(recordPath confinedPath) error {
	var record claimRecord
	if err := record.readFile(recordPath); err != nil || len(record.Files) == 0 {
		return err // A record is linked to a claim only once it is complete.
	}
	outcome := batchOutcome{claimFormatVersion, map[string]deliveryState{}}
	for hash, file := range record.Files {
		state, err := file.revokeStagedName(recordPath.parentFD)
		if err != nil {
			return err
		}
		outcome.States[hash] = state
	}
	encoded, err := json.Marshal(outcome)
	if err == nil {
		err = s.CreateMetadata(context.Background(), record.formatOutcomeName(), encoded)
	}
	if errors.Is(err, store.ErrExists) {
		return nil
	}
	return err
}

func (f claimedFile) revokeStagedName(directoryFD int) (deliveryState, error) {
	staged := confinedPath{directoryFD, path.Base(f.StagedName)}
	locateRevoked := func(state deliveryState) confinedPath {
		return confinedPath{directoryFD, staged.name + "." + string(state)}
	}
	changeTime, _, err := staged.refreshStatus()
	if err == nil && changeTime.Nano() == f.ChangeNanos {
		err = staged.renameTo(locateRevoked(stateUnpublished))
	} else if err == nil {
		err = staged.renameTo(locateRevoked(stateUnknown))
	}
	if ignoreMissing(err) != nil {
		return "", err
	}
	for _, state := range []deliveryState{stateUnpublished, stateUnknown} {
		if err := locateRevoked(state).readStatus(&unix.Stat_t{}); !errors.Is(err, fs.ErrNotExist) {
			return state, err
		}
	}
	return statePublished, nil
}

// settleDirectory is settleBatch for a file or directory that may have no claimRecord.
func (s *Store) settleDirectory(directory confinedPath) error {
	fd, err := directory.openDescriptor(directoryFlags, 0)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(fd)
	recordPath := confinedPath{fd, claimRecordName}
	var status unix.Stat_t
	// store.PublicationDirectory, which DeleteMetadata moves to a staging directory, has a subdirectory of that name.
	if err := recordPath.readStatus(&status); err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return ignoreMissing(err)
	}
	return s.settleBatch(recordPath)
}
