package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// inconsistentDirectoryPrefix starts the name of a data directory that etcd cannot start from.
const inconsistentDirectoryPrefix = "inconsistent-"

// renameInconsistentLogs makes each log whose database is ahead of it count as lost, and keeps its files.
// A file-level backup of a running member produces such a log.
func (m *Member) renameInconsistentLogs() error {
	directories, err := listLogDirectories(m.config.Directory)
	if err != nil {
		return err
	}
	for _, directory := range directories {
		log, err := openLog(directory)
		if err != nil {
			continue
		}
		log.file.Close()
		appliedIndex := readAppliedIndex(directory)
		if appliedIndex <= log.getPosition().index {
			continue
		}
		renamed := filepath.Join(m.config.Directory, inconsistentDirectoryPrefix+rand.Text())
		m.config.Logger.Warn("ignoring a log that is older than its database", "directory", renamed,
			"log_index", log.getPosition().index, "applied_index", appliedIndex)
		if err := os.Rename(directory, renamed); err != nil {
			return err
		}
	}
	return nil
}

// readAppliedIndex returns the index of the last entry that the database reflects, or zero if it is unreadable.
func readAppliedIndex(directory string) (index uint64) {
	database, err := bbolt.Open(
		datadir.ToBackendFileName(directory),
		0,
		&bbolt.Options{ReadOnly: true, Timeout: time.Second},
	)
	if err != nil {
		return 0
	}
	defer database.Close()
	_ = database.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
			_, _ = binary.Decode(bucket.Get(schema.MetaConsistentIndexKeyName), binary.BigEndian, &index)
		}
		return nil
	})
	return index
}

// mayBootstrap reports whether an empty group may be created if no member has a log. An inconsistent log shows that the
// state is lost, and not merely on a disk that is yet to be mounted.
func (m *Member) mayBootstrap() bool {
	entries, _ := os.ReadDir(m.config.Directory)
	return m.config.Bootstrap || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), inconsistentDirectoryPrefix)
	})
}
