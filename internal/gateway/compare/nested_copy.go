package compare

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
)

// transientNames are the entries of a metadata directory that belong to a job and not to its copy. Delivering them
// would expose partial objects, and would lock the new copy for a job that never releases it.
var transientNames = []string{
	"owner.json", "staging", "tmp", "writers", "replacements", "identities", "deletions", local.ProbeRecordDirectory,
	"unrevoked", "displaced", store.PublicationDirectory, receipt.RangeDirectory, receipt.SuspensionDirectory,
}

// isTransientKey reports whether key is job state in a subdirectory of the source that is another job's source or
// destination. The matcher omits the rest of that metadata directory wherever a rule applies.
func isTransientKey(key string) bool {
	_, relativeKey, isMetadata := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	name, _, _ := strings.Cut(relativeKey, "/")
	return isMetadata && (slices.Contains(transientNames, name) || isRestoredCopy(name))
}

// reportUnfinishedCopy warns if key is the owner record of a subdirectory.
func (c *Config) reportUnfinishedCopy(key string) {
	if directory, isOwnerRecord := strings.CutSuffix(key, "/"+receipt.OwnerPath); isOwnerRecord {
		c.warnOnce(key, "%q in the source is the destination of an unfinished job, so it may be incomplete", directory)
	}
}

// refuseOwnIdentity fails the listing if key is the identity file of one of the job's destinations, unless the globs
// exclude all of that directory.
func (c *Config) refuseOwnIdentity(key string) error {
	directory, isOwn := strings.CutSuffix(key, "/"+store.MetadataDirectory+"/"+identity.FormatDestinationName(c.JobID))
	if !isOwn || !c.matcher.IsIncluded(directory+"/", true) {
		return nil
	}
	return outcome.WithClass(outcome.Fatal, fmt.Errorf("the source reaches %q, which is a destination of this job, "+
		"through a mount or a symbolic link; exclude it, or choose another destination", directory))
}
