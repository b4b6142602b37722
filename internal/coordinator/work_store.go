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

// markDirectory holds JOB_ID/SEQUENCE files. Each mark has its own name, so that a deposed leader's
// delayed write cannot replace a newer mark.
const markDirectory = identity.MarkDirectory

const (
	// probeDirectory holds an empty file for each coordinator that has tested its write access.
	probeDirectory      = "probes"
	markReadConcurrency = 32
)

var markNamePattern = regexp.MustCompile(`^` + markDirectory + `/[^/]+/[0-9a-f]{16}$`)

// workStore holds the jobs' manifests and spend marks.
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

var errNotPrepaid = errors.New("the spend mark's prepaid requests are exhausted")

// A requestAllowance holds the remaining prepaid requests. A count is negative after a refusal.
type requestAllowance struct{ writeCount, readCount atomic.Int64 }

type requestAllowanceKey struct{}

// withMarkAllowance limits the bucket requests under the resulting context to those that a job prepays for one mark.
func withMarkAllowance(ctx context.Context) context.Context {
	allowance := &requestAllowance{}
	allowance.writeCount.Store(prepayment.MarkWriteCount)
	allowance.readCount.Store(prepayment.MarkReadCount)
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

func formatMarkName(mark *wire.Mark) string {
	return fmt.Sprintf("%s/%s/%016x", markDirectory, mark.Job.Id, mark.Sequence)
}

func (w workStore) writeMark(ctx context.Context, mark *wire.Mark) error {
	return w.WriteMetadata(ctx, formatMarkName(mark),
		storage.EncodeRecord(&wire.Record{Kind: &wire.Record_Mark{Mark: mark}}))
}

func (w workStore) deleteMarksBefore(ctx context.Context, mark *wire.Mark) error {
	newest := formatMarkName(mark)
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

// listMarkDirectories returns the directory of each job's marks, without those for which isExcluded holds.
func (w workStore) listMarkDirectories(ctx context.Context, isExcluded func(jobID string) bool) ([]string, error) {
	var directories []string
	err := store.VisitChildren(ctx, w.Store, path.Join(store.MetadataDirectory, markDirectory)+"/", func(key string) {
		if jobID := path.Base(key); strings.HasSuffix(key, "/") && !isExcluded(jobID) {
			directories = append(directories, path.Join(markDirectory, jobID))
		}
	})
	return directories, err
}

// readMarks returns the newest mark of each job. It ignores files of other programs,
// and reads only the marks for which lookupKnownMark returns nil.
func (w workStore) readMarks(
	ctx context.Context, lookupKnownMark func(jobID string, sequence uint64) *wire.Mark,
) ([]*wire.Mark, error) {
	return w.readMarksIn(ctx, []string{markDirectory}, lookupKnownMark)
}

// readMarksIn is readMarks for the marks below directories.
func (w workStore) readMarksIn(
	ctx context.Context, directories []string, lookupKnownMark func(jobID string, sequence uint64) *wire.Mark,
) ([]*wire.Mark, error) {
	newestNames := map[string]string{}
	for _, directory := range directories {
		for name, err := range w.ListMetadata(ctx, directory) {
			if err != nil {
				return nil, err
			}
			if markNamePattern.MatchString(name) {
				newestNames[path.Dir(name)] = name
			}
		}
	}
	names := slices.Sorted(maps.Values(newestNames))
	marks := make([]*wire.Mark, len(names))
	return marks, pipeline.VisitIndexes(ctx, len(names), markReadConcurrency, func(ctx context.Context, index int) error {
		named := parseMarkName(names[index])
		var err error
		marks[index] = lookupKnownMark(named.Job.Id, named.Sequence)
		if marks[index] == nil {
			marks[index], err = w.readMark(ctx, names[index])
		}
		return err
	})
}

// parseMarkName returns a mark with only a sequence and a job ID. name must match markNamePattern.
func parseMarkName(name string) *wire.Mark {
	sequence, _ := strconv.ParseUint(path.Base(name), 16, 64)
	return &wire.Mark{Sequence: sequence, Job: &hopcopyv1.Job{Id: path.Base(path.Dir(name))}}
}

// readMark returns the result of parseMarkName if the file is corrupt.
func (w workStore) readMark(ctx context.Context, name string) (*wire.Mark, error) {
	content, err := w.ReadMetadata(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	record, err := storage.DecodeRecord(content)
	if errors.Is(err, storage.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("%q: %w", name, err)
	}
	if mark := record.GetMark(); err == nil && mark.GetJob().GetSpec().GetSource() != nil && formatMarkName(mark) == name {
		return mark, nil
	}
	return parseMarkName(name), nil
}

func (w workStore) deleteMarks(ctx context.Context, jobID string) error {
	return w.DeleteMetadata(ctx, path.Join(markDirectory, jobID))
}

func (w workStore) deleteManifests(ctx context.Context, jobID string) error {
	return w.DeleteMetadata(ctx, manifest.FormatJobDirectory(jobID))
}
