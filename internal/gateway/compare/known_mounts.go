package compare

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const mountReportConcurrency = 16

const missingMountFailure = "the directory is empty, and was a mount point in an earlier listing; " +
	"mount it again, remove it or exclude it"

// knownMounts is the set of mounts that a source directory has used, as the listings of all jobs have recorded them in
// the work store. A nil value is the empty set. It is safe for concurrent use.
type knownMounts struct {
	*mountTracer
	work      store.Metadata
	directory string
	// isMounted has the paths that were mount points when this listing started.
	isMounted map[string]bool
	// reportName is Config.RecordMount. reportedNames has a key for each of its calls.
	reportName    func(ctx context.Context, name string) error
	reportedNames sync.Map
	// quotedNames has a key for each write that addRecordWrites has counted.
	quotedNames sync.Map

	mutex concurrent.IOMutex
	// names holds the recorded results of formatName. It is nil until the work store has been read.
	names MountRecords
}

// recordMounts adds the selected mount points below the source to the work store. It returns nil for a bucket.
func (c *Config) recordMounts(ctx context.Context) (*knownMounts, error) {
	tracer := newMountTracer(c.spec)
	if tracer == nil {
		return nil, nil
	}
	known := &knownMounts{
		mountTracer: tracer,
		work:        c.Work,
		directory:   FormatMountDirectory(receipt.ComputeSourceID(c.spec.GetSource())),
		isMounted:   map[string]bool{},
		reportName:  c.RecordMount,
	}
	for _, mount := range c.mounts {
		known.isMounted[mount.Mountpoint] = true
	}
	var names []string
	for _, prefix := range c.ListSelectedMounts(c.mounts, tracer.root)[1:] {
		names = append(names, tracer.formatName(filepath.Join(tracer.root, prefix)))
	}
	return known, known.addNames(ctx, names)
}

// addKeys records the mounts that hold keys, which include those of the root, of links and of automounts.
func (k *knownMounts) addKeys(ctx context.Context, keys []string) error {
	if k == nil {
		return nil
	}
	names := k.listNames(keys)
	err := pipeline.VisitIndexes(ctx, len(names), mountReportConcurrency, func(ctx context.Context, i int) error {
		if _, isReported := k.reportedNames.LoadOrStore(names[i], nil); isReported || k.reportName == nil {
			return nil
		}
		return k.reportName(ctx, names[i])
	})
	if err != nil {
		return err
	}
	return k.addNames(ctx, names)
}

// addRecordWrites adds, to the demands of a segment, the writes of the mount records that no other segment has.
func (k *knownMounts) addRecordWrites(demands []*wire.Demand, entries []manifest.Entry) {
	if k == nil || len(demands) == 0 {
		return
	}
	keys := make([]string, len(entries))
	for i := range entries {
		keys[i] = entries[i].Key
	}
	for _, name := range append(k.listNames(keys), jobRecordPrefix) {
		if _, isQuoted := k.quotedNames.LoadOrStore(name, nil); !isQuoted {
			for _, demand := range demands {
				demand.WriteRequests++
			}
		}
	}
}

func (k *knownMounts) addNames(ctx context.Context, names []string) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, name := range names {
		if err := k.loadNames(ctx); err != nil {
			return err
		} else if k.names[name] {
			continue
		}
		if err := k.work.WriteMetadata(ctx, k.directory+"/"+name, nil); err != nil {
			return fmt.Errorf("record a mount of the source in the work store: %w", err)
		}
		k.names[name] = true
	}
	return nil
}

// loadNames requires mutex.
func (k *knownMounts) loadNames(ctx context.Context) (err error) {
	if k.names == nil {
		k.names, err = listMountRecords(ctx, k.work, k.directory)
	}
	return err
}

func (k *knownMounts) containsName(ctx context.Context, name string) (bool, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	err := k.loadNames(ctx)
	return k.names[name], err
}

// failMissingMount fails listed if it is an empty directory that was a mount point and is none now.
// A failed directory protects the copies below it from deletion.
func (k *knownMounts) failMissingMount(ctx context.Context, listed *listedObject) error {
	if k == nil || listed.Kind != store.KindDirectory || listed.failure != "" {
		return nil
	}
	directory := k.resolvePrefix(listed.Key)
	if k.isMounted[directory] {
		return nil
	}
	isRecorded, err := k.containsName(ctx, k.formatName(directory))
	// The listing triggers automounts, but it may also have read the directory that a later mount hides.
	if isRecorded && !local.IsEmptyMount(directory) {
		*listed = listedObject{Object: store.Object{Key: listed.Key}, failure: missingMountFailure}
	}
	return err
}

// A formerMount is the innermost recorded mount point at or above the directory at prefix.
type formerMount struct {
	prefix string
	// point is empty if there is none, or if another mount below it holds the directory.
	point     string
	isPresent bool
}

// findFormerMount also counts destinationNames, which the destinations have recorded.
func (k *knownMounts) findFormerMount(ctx context.Context, prefix string, destinationNames []string,
) (*formerMount, error) {
	for point := k.resolvePrefix(prefix); point != filepath.Dir(point); point = filepath.Dir(point) {
		name := k.formatName(point)
		isRecorded, err := k.containsName(ctx, name)
		if err != nil {
			return nil, err
		}
		if isRecorded || slices.Contains(destinationNames, name) {
			return &formerMount{prefix: prefix, point: point, isPresent: local.IsMountPoint(point)}, nil
		} else if k.isMounted[point] && local.IsMountPoint(point) {
			break
		}
	}
	return &formerMount{prefix: prefix}, nil
}

// classifyMount returns decision.SourceAbsent unless key is below a recorded mount that the listing has not seen.
func (m *absentMerger) classifyMount(ctx context.Context, key string) (_ decision.Source, err error) {
	if m.knownMounts == nil {
		return decision.SourceAbsent, nil
	}
	prefix := getDirectory(key)
	if m.lastMount == nil || m.lastMount.prefix != prefix {
		var destinationNames []string
		for i := range m.matched.receiptedKeys {
			destinationNames = append(destinationNames, m.matched.receiptedKeys[i].mountNames...)
		}
		if m.lastMount, err = m.knownMounts.findFormerMount(ctx, prefix, destinationNames); err != nil {
			return decision.SourceUnknown, err
		}
	}
	mount := m.lastMount
	if mount.point == "" || mount.isPresent && m.knownMounts.isMounted[mount.point] {
		return decision.SourceAbsent, nil
	}
	if mount.isPresent { // It was mounted during the listing, which may have read the directory that it hides.
		if _, err := m.Source.Stat(ctx, key); errors.Is(err, store.ErrNotFound) {
			return decision.SourceAbsent, nil
		}
	}
	m.warnOnce(mount.point, "--delete keeps %q and the other copies from %q, which was a mount point and was none during "+
		"the listing; mount it again or, if it is gone for good, remove %s/%s/%s from the work store and the destinations",
		key, mount.point, store.MetadataDirectory, m.knownMounts.directory, m.knownMounts.formatName(mount.point))
	return decision.SourceUnmounted, nil
}
