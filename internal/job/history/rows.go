package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A Row is one change of one key at one destination.
type Row struct {
	Key  string
	Kind store.Kind
	Size units.Bytes
	// Checksum is zero if no selected file proves it. A deletion has the checksum, kind and size of the preceding delivery.
	Checksum      checksum.Digest
	SourceVersion store.Version
	Outcome
	Job  *Job
	Time time.Time
}

// GetDestination returns the destination of the change.
func (r *Row) GetDestination() *Destination { return &r.Job.Destinations[r.DestinationIndex] }

// repeatsChange reports whether two rows of one key describe the same change, as those of a repeated task do.
func (r *Row) repeatsChange(other *Row) bool {
	return r.Job.ID == other.Job.ID && r.DestinationIndex == other.DestinationIndex &&
		r.Change.IsDeletion() == other.Change.IsDeletion() &&
		(r.Change.IsDeletion() || r.SourceVersion == other.SourceVersion)
}

// resolveRows turns the stored rows of one key, in time order, into the reported ones.
func resolveRows(stored []Row) []Row {
	rows := make([]Row, 0, len(stored))
	for _, row := range stored {
		isConfirmedElsewhere := !row.Change.IsConfirmed() && slices.ContainsFunc(stored,
			func(other Row) bool { return other.Change.IsConfirmed() && row.repeatsChange(&other) })
		previous := findLastRow(
			rows,
			func(other *Row) bool { return row.GetDestination().IsSameStore(*other.GetDestination()) },
		)
		if isConfirmedElsewhere || previous != nil && row.repeatsChange(previous) {
			continue
		}
		var proof *Row
		if row.Change.IsDeletion() {
			proof = previous
		} else if row.Checksum == (checksum.Digest{}) {
			proof = findLastRow(stored, func(other *Row) bool {
				return other.Checksum != (checksum.Digest{}) && other.SourceVersion == row.SourceVersion &&
					other.Job.SourceID == row.Job.SourceID
			})
		}
		if proof != nil {
			row.Kind, row.Size, row.Checksum = proof.Kind, proof.Size, proof.Checksum
		}
		if row.Change == UnconfirmedCopy || row.Change.IsDeletion() && proof == nil {
			row.Checksum = checksum.Digest{}
		}
		rows = append(rows, row)
	}
	return rows
}

func findLastRow(rows []Row, isMatch func(*Row) bool) *Row {
	for i := len(rows) - 1; i >= 0; i-- {
		if isMatch(&rows[i]) {
			return &rows[i]
		}
	}
	return nil
}

// A jobTable numbers the distinct headers of files. It is safe for concurrent use.
type jobTable struct {
	mutex   sync.Mutex
	jobs    []*Job
	indexes map[string]int
}

// internJob keeps no reference to the file of job.
func (t *jobTable) internJob(job *Job) int {
	identity := fmt.Sprintf("%q", *job)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, exists := t.indexes[identity]; exists {
		return index
	} else if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	clone := &Job{
		ID: strings.Clone(job.ID), Source: strings.Clone(job.Source),
		SourceID: receipt.SourceID(strings.Clone(string(job.SourceID))),
	}
	for _, d := range job.Destinations {
		clone.Destinations = append(clone.Destinations,
			Destination{strings.Clone(d.Partner), strings.Clone(d.Region), strings.Clone(d.URL), strings.Clone(d.Service)})
	}
	t.indexes[identity], t.jobs = len(t.jobs), append(t.jobs, clone)
	return len(t.jobs) - 1
}

func (t *jobTable) getJob(index uint64) *Job {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.jobs[index]
}

// In a sort record, escapedNull replaces each zero byte of the key, so that keyTerminator precedes all continuations.
const (
	escapedNull   = "\x00\x01"
	keyTerminator = "\x00\x00"
)

// appendSortRecord encodes entry so that byte order is that of keys, and then of header: a time and a job's number.
func appendSortRecord(record, header []byte, entry *Entry, reportedMask uint32) []byte {
	record = append(append(record, strings.ReplaceAll(entry.Key, "\x00", escapedNull)...), keyTerminator...)
	record = append(append(append(record, header...), byte(entry.Kind)), entry.Checksum[:]...)
	record = varfield.AppendString(binary.AppendUvarint(record, uint64(entry.Size)), string(entry.Version))
	for _, outcome := range entry.Outcomes {
		if reportedMask&(1<<outcome.DestinationIndex) != 0 {
			record = append(record, byte(outcome.DestinationIndex), byte(outcome.Change))
			record = varfield.AppendString(record, string(outcome.Version))
		}
	}
	return record
}

// A rowSorter orders the matches of files whose lower bounds ascend.
type rowSorter struct {
	jobs    *jobTable
	emit    func([]Row) error
	records *extsort.Sorter
	// openFiles holds the files in records whose keys may follow the latest lower bound.
	openFiles []*fileName
}

func (s *rowSorter) addFile(matches fileMatches) error {
	if len(matches.records) == 0 {
		return nil
	}
	for len(s.openFiles) > 0 && s.openFiles[0].endsBefore(matches.lowerBound) {
		s.openFiles = s.openFiles[1:]
	}
	if len(s.openFiles) == 0 {
		if err := s.flushRows(); err != nil {
			return err
		}
	}
	s.openFiles = append(s.openFiles, matches.fileName)
	for _, record := range matches.records {
		if err := s.records.AddValue(record); err != nil {
			return err
		}
	}
	return nil
}

// flushRows emits the rows of all records. No later file may have one of their keys.
func (s *rowSorter) flushRows() error {
	records := s.records
	defer records.Close()
	s.records = extsort.New(extsort.DefaultRunBytes)
	if err := records.FinishInput(); err != nil {
		return err
	}
	var stored []Row
	emitKey := func() error {
		rows := resolveRows(stored)
		if stored = stored[:0]; len(rows) == 0 {
			return nil
		}
		return s.emit(rows)
	}
	err := records.VisitValues(func(record string) error {
		escapedKey, fields, _ := strings.Cut(record, keyTerminator)
		key := strings.ReplaceAll(escapedKey, escapedNull, "\x00")
		if len(stored) > 0 && stored[0].Key != key {
			if err := emitKey(); err != nil {
				return err
			}
		}
		stored = s.appendRows(stored, key, fields)
		return nil
	})
	if err != nil {
		return err
	}
	return emitKey()
}

// appendRows decodes the fields that follow the key in a sort record.
func (s *rowSorter) appendRows(rows []Row, key, fields string) []Row {
	decoder := varfield.NewDecoder([]byte(fields))
	readText := func() store.Version { return store.Version(decoder.ReadBytes(decoder.ReadInteger(math.MaxInt32))) }
	row := Row{Key: key, Time: time.Unix(0, int64(binary.BigEndian.Uint64(decoder.ReadBytes(8)))).UTC()}
	row.Job = s.jobs.getJob(decoder.ReadInteger(math.MaxInt32))
	row.Kind = store.Kind(decoder.ReadBytes(1)[0])
	row.Checksum = checksum.Digest(decoder.ReadBytes(uint64(len(row.Checksum))))
	row.Size, row.SourceVersion = units.Bytes(decoder.ReadInteger(math.MaxInt64)), readText()
	for decoder.CountUnreadBytes() > 0 {
		position := decoder.ReadBytes(2)
		row.Outcome = Outcome{int(position[0]), Change(position[1]), readText()}
		rows = append(rows, row)
	}
	return rows
}
