package destination

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxTimePrecisionSeconds is the coarsest precision in which a mount reports modification times.
const maxTimePrecisionSeconds = 2

// openDirectory returns nil unless the destination is a directory. The result pays for no request.
func (d *Destination) openDirectory() (*local.Store, error) {
	root, isDirectory := storeurl.GetDirectory(d.config.getLocation().GetUrl())
	if !isDirectory {
		return nil, nil
	}
	return local.Open(root, local.SyncFiles)
}

// probeDirectories returns the prefixes at which it has created a probe.
func (d *Destination) probeDirectories(ctx context.Context, request *wire.ProbeDirectoriesRequest,
) (probed [][]byte, _ error) {
	directory, err := d.openDirectory()
	if directory == nil {
		return nil, err
	}
	if request.GetRemovesProbes() {
		for _, prefix := range request.GetDirectories() {
			err = errors.Join(err, directory.RemoveProbe(string(prefix)+request.GetName()))
		}
		return nil, err
	}
	for _, prefix := range listPrefixes(request.GetDirectories()) {
		isPresent := func(sample *wire.MountSample) bool { return hasSample(ctx, directory, prefix, sample) }
		if slices.ContainsFunc(request.GetSamples(), isPresent) {
			if err := directory.CreateProbe(prefix + request.GetName()); err != nil {
				return nil, err
			}
			probed = append(probed, []byte(prefix))
		}
	}
	return probed, ctx.Err()
}

// removeRecordedProbes requires the claim, so that it removes no probe that another job is using.
func (d *Destination) removeRecordedProbes(ctx context.Context) {
	directory, err := d.openDirectory()
	if directory != nil {
		err = directory.RemoveRecordedProbes(ctx)
	}
	if err != nil {
		d.config.Logger.Warn("the removal of probes is left to a later job", "error", d.annotateError(err))
	}
}

// listPrefixes returns directories and their ancestors below the root, without duplicates.
func listPrefixes(directories [][]byte) (prefixes []string) {
	seen := map[string]bool{"": true}
	for _, directory := range directories {
		for prefix := string(directory); !seen[prefix]; prefix, _ = path.Split(prefix[:len(prefix)-1]) {
			seen[prefix] = true
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// hasSample reports whether the subdirectory at prefix may be the mount of sample. At the mount's own prefix, that is
// harmless: each object would be its own copy.
func hasSample(ctx context.Context, directory store.Store, prefix string, sample *wire.MountSample) bool {
	if prefix == string(sample.GetMountPrefix()) {
		return false
	}
	object, err := directory.Stat(ctx, prefix+string(sample.GetKey()))
	difference := object.ModTime.Unix() - sample.GetMtimeSeconds()
	return err == nil && int64(object.Size) == sample.GetSize() && max(difference, -difference) <= maxTimePrecisionSeconds
}

// removeIdentity removes what a job that was never admitted has created. target is nil if it could not be opened.
func (d *Destination) removeIdentity(ctx context.Context, target store.Store) error {
	name := identity.FormatDestinationName(d.config.JobID)
	directory, err := d.openDirectory()
	if directory != nil {
		return directory.UndoMetadata(name)
	}
	if target != nil && (d.config.Assignment.GetCheckStoreIdentity() ||
		len(identity.ListPossibleAliases(d.config.Assignment.GetSpec(), d.config.getLocation())) > 0) {
		return target.DeleteMetadata(ctx, name)
	}
	return err
}
