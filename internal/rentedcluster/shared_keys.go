package rentedcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/config"
)

// checkSoleConfiguration fails if another file in the configuration file's directory has a Section.
// Both files would use the keys in c.directory, and so name the same VMs and work buckets.
func (c *Cluster) checkSoleConfiguration() error {
	if _, err := os.Stat(c.directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	directory := filepath.Dir(c.configPath)
	entries, listErr := os.ReadDir(directory)
	ownInfo, statErr := os.Stat(c.configPath)
	if err := errors.Join(listErr, statErr); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || os.SameFile(info, ownInfo) ||
			isBackupName(entry.Name(), filepath.Base(c.configPath)) {
			continue
		}
		if other, err := config.Load(path); err == nil && other.HasSection(Section) {
			return fmt.Errorf("%s has a [%s] too, and the files of one directory share the cluster in %s; "+
				"keep each configuration file in its own directory", path, Section, c.directory)
		}
	}
	return nil
}

// isBackupName reports whether name is that of a backup or an editor's copy of the file originalName.
func isBackupName(name, originalName string) bool {
	prefix, suffix, isFound := strings.Cut(name, originalName)
	return isFound && strings.Trim(prefix, ".#") == "" && strings.IndexAny(suffix, ".~#") == 0
}
