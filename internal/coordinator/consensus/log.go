package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// logDirectoryPrefix starts the name of the etcd data directory of each Raft identity.
const logDirectoryPrefix = "log-"

// logPosition is the last entry of a Raft log. The zero value means that there is no log.
type logPosition struct {
	term, index uint64
}

// compareRecency orders logs as a Raft election does.
func (p logPosition) compareRecency(other logPosition) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

type storedLog struct {
	directory string
	position  logPosition
	// pairID is empty unless the log has exactly two voters.
	pairID string
}

// findLatestLog returns the most recent log in which this member is a voter, because a learner's log counts
// toward no commit. An unreadable log is treated as a lost one.
func findLatestLog(root string, logger *slog.Logger) (storedLog, error) {
	directories, err := listLogDirectories(root)
	var latest storedLog
	for _, directory := range directories {
		log, err := openLog(directory)
		if err != nil {
			logger.Warn("ignoring unreadable log", "directory", directory, "error", err)
			continue
		}
		if log.isOwnerVoter() && log.getPosition().compareRecency(latest.position) > 0 {
			latest = storedLog{
				directory: directory, position: log.getPosition(), pairID: formatPairID(log.listVoters(log.state.GetCommit())),
			}
		}
		log.file.Close()
	}
	return latest, err
}

// commitWholeLog marks every entry as committed, as a newly elected leader would. A forced restart discards
// the entries after the stored commit index, which lags behind the commits that clients were told of.
func commitWholeLog(directory string) error {
	log, err := openLog(directory)
	if err != nil {
		return err
	}
	log.state.Commit = new(log.getPosition().index)
	log.state.Term = new(max(log.state.GetTerm(), log.getPosition().term))
	return errors.Join(log.file.Save(log.state, nil), log.file.Close())
}

func removeOtherLogs(root, keptDirectory string) error {
	directories, err := listLogDirectories(root)
	for _, directory := range directories {
		if directory != keptDirectory {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}
	return err
}

func listLogDirectories(root string) ([]string, error) {
	entries, err := os.ReadDir(root)
	var directories []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), logDirectoryPrefix) {
			directories = append(directories, filepath.Join(root, entry.Name()))
		}
	}
	return directories, err
}

// writeAheadLog is the content of a stopped replica's log since its last snapshot.
type writeAheadLog struct {
	file     *wal.WAL
	ownerID  uint64
	snapshot *walpb.Snapshot
	state    *raftpb.HardState
	entries  []*raftpb.Entry
}

func openLog(directory string) (*writeAheadLog, error) {
	path := datadir.ToWALDir(directory)
	logger := zap.NewNop()
	// Repair truncates a last record that a crash left incomplete.
	if !wal.Repair(logger, path) {
		return nil, errors.New("the write-ahead log is missing or corrupt")
	}
	snapshots, err := wal.ValidSnapshotEntries(logger, path)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(errors.New("the write-ahead log has no valid snapshot record"), err)
	}
	log := &writeAheadLog{snapshot: snapshots[len(snapshots)-1]}
	if log.file, err = wal.Open(logger, path, log.snapshot); err != nil {
		return nil, fmt.Errorf("open write-ahead log: %w", err)
	}
	encodedMetadata, state, entries, err := log.file.ReadAll()
	metadata := &etcdserverpb.Metadata{}
	if err = errors.Join(err, proto.Unmarshal(encodedMetadata, metadata)); err != nil {
		log.file.Close()
		return nil, fmt.Errorf("read write-ahead log: %w", err)
	}
	log.ownerID = metadata.GetNodeID()
	log.state = cmp.Or(state, &raftpb.HardState{})
	log.entries = entries
	return log, nil
}

func (l *writeAheadLog) getPosition() logPosition {
	if len(l.entries) == 0 {
		return logPosition{term: l.snapshot.GetTerm(), index: l.snapshot.GetIndex()}
	}
	last := l.entries[len(l.entries)-1]
	return logPosition{term: last.GetTerm(), index: last.GetIndex()}
}

func (l *writeAheadLog) isOwnerVoter() bool {
	return slices.Contains(l.listVoters(l.getPosition().index), l.ownerID)
}

// listVoters returns the Raft IDs of the voters after all promotions, and after the removals up to lastRemovalIndex.
func (l *writeAheadLog) listVoters(lastRemovalIndex uint64) []uint64 {
	voterIDs := slices.Clone(l.snapshot.GetConfState().GetVoters())
	for _, entry := range l.entries {
		change := &raftpb.ConfChange{}
		if entry.GetType() != raftpb.EntryConfChange || proto.Unmarshal(entry.GetData(), change) != nil {
			continue
		}
		switch index := slices.Index(voterIDs, change.GetNodeId()); {
		case index < 0 && change.GetType() == raftpb.ConfChangeAddNode:
			voterIDs = append(voterIDs, change.GetNodeId())
		case index >= 0 && change.GetType() == raftpb.ConfChangeRemoveNode && entry.GetIndex() <= lastRemovalIndex:
			voterIDs = slices.Delete(voterIDs, index, index+1)
		}
	}
	return voterIDs
}

// hasGroupLog reports whether root holds a log other than soleDirectory, or whether other members have joined that one.
func hasGroupLog(root, soleDirectory string) bool {
	directories, _ := listLogDirectories(root)
	return slices.ContainsFunc(directories, func(directory string) bool {
		if directory != soleDirectory {
			return true
		}
		log, err := openLog(directory)
		if err != nil {
			return false // etcd creates the log or reports the error.
		}
		defer log.file.Close()
		return len(log.listVoters(log.state.GetCommit())) > 1
	})
}

// HasState reports whether a member's directory holds a log. It does not interfere with a running member.
func HasState(root string) bool {
	directories, _ := listLogDirectories(root)
	return slices.ContainsFunc(directories, func(directory string) bool { return wal.Exist(datadir.ToWALDir(directory)) })
}
