package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// limitRecordDirectory holds JOB_ID/SEQUENCE files. Each limit record has its own name, so that a deposed leader's
// delayed write cannot replace a newer one.
const limitRecordDirectory = identity.LimitRecordDirectory

const (
	// probeDirectory holds an empty file for each coordinator that has tested its write access.
	probeDirectory             = "probes"
	limitRecordReadConcurrency = 32
)

var limitRecordNamePattern = regexp.MustCompile(`^` + limitRecordDirectory + `/[^/]+/[0-9a-f]{16}$`)

// workStore holds the jobs' manifests and spend limit records.
type workStore struct{ store.Store }

func openWorkStore(ctx context.Context, url string) (workStore, error) {
	var admit store.AdmitFunc
	if storeurl.GetFeatures(url).BillsRequests {
		admit = admitPrepaidUsage
	}
	opened, err := backend.Open(ctx, url, store.Options{Admit: admit})
	return workStore{opened}, err
}

// ResolveWorkStoreService returns the endpoint and account that url names in this process, or "" for a directory.
// It sends no request.
func ResolveWorkStoreService(ctx context.Context, url string) (string, error) {
	binding, _, err := backend.ResolveBinding(ctx, url, nil)
	return strings.TrimSpace(strings.TrimSuffix(binding.Endpoint, "/") + " " + binding.Account), err
}

var errNotPrepaid = errors.New("the spend limit record's prepaid requests are exhausted")

// A requestAllowance holds the remaining prepaid requests. A count is negative after a refusal.
type requestAllowance struct{ writeCount, readCount atomic.Int64 }

type requestAllowanceKey struct{}

// withLimitRecordAllowance limits the bucket requests under the resulting context to those that a job prepays for one
// limit record.
func withLimitRecordAllowance(ctx context.Context) context.Context {
	allowance := &requestAllowance{}
	allowance.writeCount.Store(prepayment.LimitRecordWriteCount)
	allowance.readCount.Store(prepayment.LimitRecordReadCount)
	return context.WithValue(ctx, requestAllowanceKey{}, allowance)
}

func admitPrepaidUsage(ctx context.Context, usage store.Usage) error {
	remaining, isLimited := ctx.Value(requestAllowanceKey{}).(*requestAllowance)
	// A refused write leaves writeCount negative, which must not refuse the reads that are still prepaid.
	if isLimited && (usage.Writes > 0 && remaining.writeCount.Add(-usage.Writes) < 0 ||
		remaining.readCount.Add(-usage.Reads) < 0) {
		return errNotPrepaid
	}
	return nil
}

func formatLimitRecordName(limitRecord *wire.SpendLimitRecord) string {
	return fmt.Sprintf("%s/%s/%016x", limitRecordDirectory, limitRecord.Job.Id, limitRecord.Sequence)
}

func (w workStore) writeLimitRecord(ctx context.Context, limitRecord *wire.SpendLimitRecord) error {
	return w.WriteMetadata(ctx, formatLimitRecordName(limitRecord),
		storage.EncodeRecord(&wire.Record{Kind: &wire.Record_LimitRecord{LimitRecord: limitRecord}}))
}

func (w workStore) deleteLimitRecordsBefore(ctx context.Context, limitRecord *wire.SpendLimitRecord) error {
	newest := formatLimitRecordName(limitRecord)
	for name, err := range w.ListMetadata(ctx, path.Dir(newest)) {
		if err == nil && name < newest {
			err = w.DeleteMetadata(ctx, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listLimitRecordDirectories returns the directory of each job's limit records, without those for which isExcluded
// holds.
func (w workStore) listLimitRecordDirectories(
	ctx context.Context,
	isExcluded func(jobID string) bool,
) ([]string, error) {
	var directories []string
	err := store.VisitChildren(
		ctx,
		w.Store,
		path.Join(store.MetadataDirectory, limitRecordDirectory)+"/",
		func(key string) {
			if jobID := path.Base(key); strings.HasSuffix(key, "/") && !isExcluded(jobID) {
				directories = append(directories, path.Join(limitRecordDirectory, jobID))
			}
		},
	)
	return directories, err
}

// readLimitRecords returns the newest limit record of each job. It ignores files of other programs,
// and reads only the limit records for which lookupKnownLimitRecord returns nil.
func (w workStore) readLimitRecords(
	ctx context.Context, lookupKnownLimitRecord func(jobID string, sequence uint64) *wire.SpendLimitRecord,
) ([]*wire.SpendLimitRecord, error) {
	return w.readLimitRecordsIn(ctx, []string{limitRecordDirectory}, lookupKnownLimitRecord)
}

// readLimitRecordsIn is readLimitRecords for the limit records below directories.
func (w workStore) readLimitRecordsIn(
	ctx context.Context,
	directories []string,
	lookupKnownLimitRecord func(jobID string, sequence uint64) *wire.SpendLimitRecord,
) ([]*wire.SpendLimitRecord, error) {
	newestNames := map[string]string{}
	for _, directory := range directories {
		for name, err := range w.ListMetadata(ctx, directory) {
			if err != nil {
				return nil, err
			}
			if limitRecordNamePattern.MatchString(name) {
				newestNames[path.Dir(name)] = name
			}
		}
	}
	names := slices.Sorted(maps.Values(newestNames))
	limitRecords := make([]*wire.SpendLimitRecord, len(names))
	return limitRecords, pipeline.VisitIndexes(
		ctx,
		len(names),
		limitRecordReadConcurrency,
		func(ctx context.Context, index int) error {
			named := parseLimitRecordName(names[index])
			var err error
			limitRecords[index] = lookupKnownLimitRecord(named.Job.Id, named.Sequence)
			if limitRecords[index] == nil {
				limitRecords[index], err = w.readLimitRecord(ctx, names[index])
			}
			return err
		},
	)
}

// parseLimitRecordName returns a limit record with only a sequence and a job ID. name must match
// limitRecordNamePattern.
func parseLimitRecordName(name string) *wire.SpendLimitRecord {
	sequence, _ := strconv.ParseUint(path.Base(name), 16, 64)
	return &wire.SpendLimitRecord{Sequence: sequence, Job: &hopcopyv1.Job{Id: path.Base(path.Dir(name))}}
}

// readLimitRecord returns the result of parseLimitRecordName if the file is corrupt.
func (w workStore) readLimitRecord(ctx context.Context, name string) (*wire.SpendLimitRecord, error) {
	content, err := w.ReadMetadata(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	record, err := storage.DecodeRecord(content)
	if errors.Is(err, storage.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	if limitRecord := record.GetLimitRecord(); err == nil && limitRecord.GetJob().GetSpec().GetSource() != nil &&
		formatLimitRecordName(limitRecord) == name {
		return limitRecord, nil
	}
	return parseLimitRecordName(name), nil
}

func (w workStore) deleteLimitRecords(ctx context.Context, jobID string) error {
	return w.DeleteMetadata(ctx, path.Join(limitRecordDirectory, jobID))
}

func (w workStore) deleteManifests(ctx context.Context, jobID string) error {
	return w.DeleteMetadata(ctx, manifest.FormatJobDirectory(jobID))
}
