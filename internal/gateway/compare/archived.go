package compare

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// describeArchivedObject uses the provider's checksum of an object that recognizeArchivedCopy does not accept.
func (i *inspection) describeArchivedObject(ctx context.Context) error {
	reporter, hasChecksums := i.destination.(store.ContentChecksumReporter)
	if err := i.recognizeArchivedCopy(ctx); err != nil || i.result.IsArchivedCopy || !hasChecksums {
		return err
	}
	found, err := reporter.ReadContentChecksum(ctx, i.object)
	if err != nil || len(found.Sum) == 0 {
		return err
	}
	if err := i.hashAttributes(ctx); err != nil {
		return err
	}
	i.result.ArchivedChecksum = &wire.ContentChecksum{
		Algorithm: found.Algorithm, PartSize: int64(found.PartSize), Sum: found.Sum,
	}
	return nil
}

// hasChecksum reads the source object, and reports whether it has the checksum of an archived copy. It pins the BLAKE3
// checksum of that read.
func (c *comparison) hasChecksum(ctx context.Context, encoded *wire.ContentChecksum) (bool, error) {
	expected := store.ContentChecksum{
		Algorithm: encoded.Algorithm,
		PartSize:  units.Bytes(encoded.PartSize),
		Sum:       encoded.Sum,
	}
	state, err := expected.NewHash()
	if err != nil {
		return false, err
	}
	digest, err := c.hasher.hashObject(ctx, c.entry.Object, state)
	if err != nil {
		return false, err
	}
	c.readDigest = digest
	pinned, err := c.getChecksum()
	if err == nil && pinned != digest {
		err = store.ErrChanged
	}
	return err == nil && expected.Matches(state), err
}

// A tieredEntry is one whose listing does not show whether it is archived, with its decisions in case it is.
type tieredEntry struct {
	*manifest.Entry
	archivedDecisions []decision.Decision
}

// needsTier is false if the read of an archived object would have the same result, because each tier costs a request.
// One precedes each restore, because a listing may not show a restored copy.
func (c *Config) needsTier(entry *manifest.Entry) bool {
	return c.ArchiveInspector != nil &&
		(entry.Archive == store.ArchiveUnknown && (c.options.SkipsArchived || c.IsDryRun) ||
			c.Restores != nil && entry.Class == store.ClassOffline && !entry.IsRestoring)
}

// resolveTiers inspects the objects that the job may read, and gives the archived ones their decisions.
func (c *Config) resolveTiers(ctx context.Context, tiered []tieredEntry) error {
	tiered = slices.DeleteFunc(tiered, func(entry tieredEntry) bool {
		return entry.SelectMask(decision.Working) == 0 && len(entry.ListedDigests) == 0 && !c.isSentinel(entry.Key)
	})
	return pipeline.VisitIndexes(ctx, len(tiered), objectConcurrency, func(ctx context.Context, i int) error {
		entry := tiered[i]
		err := c.ArchiveInspector.InspectArchive(ctx, &entry.Object)
		if entry.Class == store.ClassOffline {
			copy(entry.Decisions, entry.archivedDecisions)
		}
		return ignoreObjectFailure(err)
	})
}
