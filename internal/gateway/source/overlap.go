package source

// Inode numbers do not show that two devices, or two machines, have one file system. The source therefore looks for
// files that the destination creates.

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An overlapChecker fails one listing if a destination overlaps its source directory. It is safe for concurrent use.
type overlapChecker struct {
	jobID, root   string
	mountPrefixes []string
	// destinations holds those that may be on the file system of the source under another device number.
	destinations []*destinationClient
	warn         func(message string)
	// samplesListedMountsOnly is set for a file list, which selects a mount only once an entry is in it.
	samplesListedMountsOnly bool

	mutex sync.Mutex
	// sampleKeys maps each sampled one of mountPrefixes to the last key that described it.
	sampleKeys map[string]string
}

// newOverlapChecker returns nil if no destination needs the check.
func (s *Source) newOverlapChecker(listing *compare.Config) *overlapChecker {
	spec := s.config.Assignment.GetSpec()
	root, isDirectory := resolveDirectory(spec.GetSource())
	if !isDirectory || spec.GetDryRun() || spec.GetSource().GetObjectKey() != "" {
		return nil
	}
	mounts := identity.ReadMountTable()
	c := &overlapChecker{
		jobID: s.config.JobID, root: root, mountPrefixes: listing.ListSelectedMounts(mounts, root),
		sampleKeys: map[string]string{}, warn: listing.Warn, samplesListedMountsOnly: listing.FileList != nil,
	}
	hasShare := slices.ContainsFunc(c.mountPrefixes,
		func(prefix string) bool { return mounts.IsOnShare(filepath.Join(root, prefix)) })
	for index, location := range spec.GetDestinations() {
		mayOverlap := s.config.Assignment.GetCheckStoreIdentity() && identity.CanDiffer(spec.GetSource(), location)
		if !mayOverlap {
			directory, isDirectory := resolveDirectory(location)
			mayOverlap = isDirectory && (hasShare || mounts.IsOnShare(directory))
		}
		if mayOverlap {
			c.destinations = append(c.destinations, s.destinations[index])
		}
	}
	if len(c.destinations) == 0 {
		return nil
	}
	return c
}

func resolveDirectory(location *hopcopyv1.Location) (directory string, isDirectory bool) {
	if directory, isDirectory = storeurl.GetDirectory(location.GetUrl()); isDirectory {
		if resolved, err := jobspec.ResolvePath(directory); err == nil { // The store reports any error.
			directory = resolved
		}
	}
	return directory, isDirectory
}

// createIdentities precedes the listing, which then finds the identity file of a destination inside the source.
func (c *overlapChecker) createIdentities(ctx context.Context) error {
	return pipeline.VisitIndexes(ctx, len(c.destinations), len(c.destinations), func(ctx context.Context, i int) error {
		_, err := c.destinations[i].sendCall(ctx, 0, &wire.DestinationRequest{
			Kind: &wire.DestinationRequest_CreateIdentity{CreateIdentity: true},
		})
		return err
	})
}

// checkEntries fails if the job would write one of entries to a subdirectory of a destination that is the source, or a
// mount inside it.
func (c *overlapChecker) checkEntries(ctx context.Context, entries []manifest.Entry) error {
	prefixes := c.listSampledPrefixes(entries)
	return pipeline.VisitIndexes(ctx, len(c.destinations), len(c.destinations), func(ctx context.Context, i int) error {
		destination := c.destinations[i]
		directories := listWrittenDirectories(entries, 1<<destination.index)
		if len(directories) == 0 || destination.emptiness.isReportedEmpty() {
			return nil
		}
		samples, err := c.listSamples(ctx, prefixes)
		if err != nil {
			return err
		}
		// A repeated listing removes the probes of an interrupted one.
		digest := checksum.HashObject(fmt.Append(nil, c.jobID, destination.index, entries[0].Key))
		return c.probeDirectories(ctx, destination, &wire.ProbeDirectoriesRequest{
			Name: fmt.Sprintf("%s%x", local.ProbeNamePrefix, digest[:8]), Directories: directories, Samples: samples,
		})
	})
}

// listWrittenDirectories returns the prefix of each entry that is sent to, or adopted at, a destination of mask, or that
// fails there. The object that a key conflicts with may be the source's own.
func listWrittenDirectories(entries []manifest.Entry, mask uint32) (directories [][]byte) {
	const actions = decision.Publishing | decision.Recording | 1<<decision.Inspect | 1<<decision.Fail
	previous := ""
	for i := range entries {
		prefix, _ := path.Split(entries[i].Key)
		if entries[i].SelectMask(actions)&mask != 0 && !strings.HasPrefix(previous, prefix) {
			directories = append(directories, []byte(prefix))
			previous = prefix
		}
	}
	return directories
}

func (c *overlapChecker) probeDirectories(
	ctx context.Context, destination *destinationClient, request *wire.ProbeDirectoriesRequest,
) error {
	call := &wire.DestinationRequest{Kind: &wire.DestinationRequest_ProbeDirectories{ProbeDirectories: request}}
	reply, err := destination.sendCall(ctx, 0, call)
	if err != nil || len(reply.GetProbedDirectories()) == 0 {
		return err
	}
	index := slices.IndexFunc(request.Samples, func(sample *wire.MountSample) bool {
		_, err := os.Lstat(filepath.Join(c.root, string(sample.MountPrefix), request.Name))
		return err == nil
	})
	request.Directories = reply.ProbedDirectories
	request.RemovesProbes = true
	if _, err = destination.sendCall(ctx, 0, call); index >= 0 {
		return outcome.WithClass(outcome.Fatal, fmt.Errorf("%q in the source is a subdirectory of destination %q, "+
			"through another mount", filepath.Join(c.root, string(request.Samples[index].MountPrefix)), destination.url))
	}
	return err
}

// listSampledPrefixes returns the mounts that the job is known to select, once it has listed entries.
func (c *overlapChecker) listSampledPrefixes(entries []manifest.Entry) (prefixes []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, prefix := range c.mountPrefixes {
		key, isSampled := c.sampleKeys[prefix]
		isInMount := func(entry manifest.Entry) bool { return strings.HasPrefix(entry.Key, prefix) }
		if isSampled || !c.samplesListedMountsOnly || slices.ContainsFunc(entries, isInMount) {
			c.sampleKeys[prefix] = key
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// listSamples describes the present version of one object of the mount at each of prefixes.
func (c *overlapChecker) listSamples(ctx context.Context, prefixes []string) (samples []*wire.MountSample, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, prefix := range prefixes {
		object, err := c.findSample(ctx, filepath.Join(c.root, prefix), c.sampleKeys[prefix])
		if err != nil {
			return nil, err
		}
		if c.sampleKeys[prefix] = object.Key; object.Key != "" {
			samples = append(samples, &wire.MountSample{
				MountPrefix: []byte(prefix), Key: []byte(object.Key), Size: int64(object.Size),
				MtimeSeconds: object.ModTime.Unix(),
			})
		}
	}
	return samples, nil
}

// findSample returns the object at key, or else the first one of root. It is zero if root has none that can be read.
func (c *overlapChecker) findSample(ctx context.Context, root, key string) (store.Object, error) {
	directory, err := local.Open(root, local.SyncHedged)
	if err != nil {
		return store.Object{}, err
	}
	directory.Warn = c.warn
	if object, err := directory.Stat(ctx, key); err == nil {
		return object, nil
	}
	for object, err := range directory.List(ctx, store.KeyRange{}) {
		if err == nil {
			return object, nil
		}
	}
	return store.Object{}, ctx.Err()
}
