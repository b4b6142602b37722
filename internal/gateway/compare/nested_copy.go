package compare

import (
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// isTransientKey reports whether key is in the metadata directory of a subdirectory of the source, and is not a lasting
// record of that copy. Such a file may be a partial object, a whole object under another name, or a lock of another job.
func isTransientKey(key string) bool {
	_, relativeKey, isMetadata := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	return isMetadata && relativeKey != "" && !receipt.IsLastingRecord(relativeKey)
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
