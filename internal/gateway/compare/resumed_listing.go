package compare

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// checkResumedDirectories asks for a new pass if the checkpoint is below a missing mount or a dangling link. The listing
// has passed that directory's key, so it could not fail it. See journal/bug-327-resumed-in-missing-mount.md.
func (c *Config) checkResumedDirectories(ctx context.Context) error {
	if c.knownMounts == nil {
		return nil
	}
	lastKey := string(c.Checkpoint.GetLastKey())
	for prefix := manifest.GetParentPrefix(lastKey); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
		mount, err := c.knownMounts.findFormerMount(ctx, prefix, nil)
		if err != nil {
			return err
		}
		isMountMissing := mount.point != "" && !mount.isPresent
		if isMountMissing || c.knownMounts.followsLinks && isDanglingLink(filepath.Join(c.knownMounts.root, prefix)) {
			return outcome.WithClass(outcome.StateLost, fmt.Errorf("the listing cannot resume in source directory %q, "+
				"whose mount or link target is missing", strings.TrimSuffix(prefix, "/")))
		}
	}
	return nil
}

func isDanglingLink(path string) bool {
	_, linkErr := os.Lstat(path)
	_, targetErr := os.Stat(path)
	return linkErr == nil && targetErr != nil
}
