package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkResumedDirectories asks for a new pass if the checkpoint is below a bare mount point or a dangling link. The
// listing has passed that key, so it could not fail it.
func (c *Config) checkResumedDirectories(ctx context.Context) error {
	if c.knownMounts == nil {
		return nil
	}
	lastKey := string(c.Checkpoint.GetLastKey())
	for prefix := manifest.GetParentPrefix(lastKey); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
		listed := listedObject{Object: store.Object{Key: prefix, Kind: store.KindDirectory}}
		if err := c.knownMounts.failMissingMount(ctx, &listed); err != nil {
			return err
		}
		isMountMissing := listed.failure != "" && isEmptyDirectory(filepath.Join(c.knownMounts.root, prefix))
		if isMountMissing || c.knownMounts.followsLinks && isDanglingLink(filepath.Join(c.knownMounts.root, prefix)) {
			return outcome.WithClass(outcome.StateLost, fmt.Errorf("the listing cannot resume in source directory %q, "+
				"whose mount or link target is missing", strings.TrimSuffix(prefix, "/")))
		}
	}
	return split.AddFailedPrefixes(ctx, c.Source, c.Checkpoint)
}

func isDanglingLink(path string) bool {
	_, linkErr := os.Lstat(path)
	_, targetErr := os.Stat(path)
	return linkErr == nil && targetErr != nil
}

func isEmptyDirectory(path string) bool {
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}
