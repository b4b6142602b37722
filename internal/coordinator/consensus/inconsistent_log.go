package consensus

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// inconsistentDirectoryPrefix starts the name of a data directory that etcd cannot start from.
const inconsistentDirectoryPrefix = "inconsistent-"

// renameInconsistentLogs makes each log count as lost whose database is damaged, ahead of it or behind its snapshot,
// and keeps its files. A file-level backup of a running member produces such a log.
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
		appliedIndex, damage := inspectDatabase(directory)
		if errors.Is(damage, errDatabaseInaccessible) {
			continue // etcd reports the error.
		}
		if damage == nil {
			damage = checkSnapshotCoverage(directory, appliedIndex, log.snapshot.GetIndex())
		}
		if damage == nil && len(m.config.Peers) == 0 && log.state.GetCommit() == 0 {
			damage = errors.New("the first start ended before the log had a member")
		}
		if damage == nil && appliedIndex <= log.getPosition().index {
			continue
		}
		renamed := filepath.Join(m.config.Directory, inconsistentDirectoryPrefix+rand.Text())
		m.config.Logger.Warn("ignoring a log whose database is damaged or of another time", "directory", renamed,
			"log_index", log.getPosition().index, "applied_index", appliedIndex, "damage", damage)
		if err := os.Rename(directory, renamed); err != nil {
			return err
		}
	}
	return nil
}

// checkSnapshotCoverage fails if neither the database nor one that a leader has sent has the entries up to
// snapshotIndex, which etcd does not replay.
func checkSnapshotCoverage(directory string, appliedIndex, snapshotIndex uint64) error {
	if appliedIndex >= snapshotIndex {
		return nil
	}
	_, err := snap.New(zap.NewNop(), datadir.ToSnapDir(directory)).DBFilePath(snapshotIndex)
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return fmt.Errorf("the database ends before the snapshot at index %d", snapshotIndex)
	}
	return nil
}

var errDatabaseInaccessible = errors.New("the database is locked, or the system refuses to read it")

// inspectDatabase returns the index of the last entry that the database reflects, which is zero for a missing or empty
// file, and errDatabaseInaccessible or the damage on which etcd would panic.
func inspectDatabase(directory string) (index uint64, damage error) {
	path := datadir.ToBackendFileName(directory)
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return 0, nil
	}
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || errors.Is(err, bbolterrors.ErrTimeout) {
		return 0, errDatabaseInaccessible
	} else if err != nil {
		return 0, err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			damage = fmt.Errorf("%v", cause)
		}
		if damage == nil { // After an error, a goroutine of Check may still read the mapping.
			database.Close()
		}
	}()
	damage = database.View(func(transaction *bbolt.Tx) error {
		// Check panics on an invalid page in another goroutine, so every page is first read in this one.
		if err := transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(_, _ []byte) error { return nil })
		}); err != nil {
			return err
		}
		if bucket := transaction.Bucket(schema.Meta.Name()); bucket != nil {
			_, _ = binary.Decode(bucket.Get(schema.MetaConsistentIndexKeyName), binary.BigEndian, &index)
		}
		var findings []error
		for finding := range transaction.Check() {
			findings = append(findings, finding)
		}
		return errors.Join(findings...)
	})
	return index, damage
}

// mayBootstrap reports whether an empty group may be created if no member has a log. An inconsistent log shows that the
// state is lost, and not merely on a disk that is yet to be mounted.
func (m *Member) mayBootstrap() bool {
	entries, _ := os.ReadDir(m.config.Directory)
	return m.config.Bootstrap || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), inconsistentDirectoryPrefix)
	})
}
