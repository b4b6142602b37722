// Package migration reads the formats of earlier releases into today's types.
package migration

import (
	"errors"
	"io/fs"
	"math"
	"math/bits"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The segment versions of the releases c4617ce, 36b45491 and b480bf6a.
const (
	firstSegmentVersion  = 4
	secondSegmentVersion = 6
	thirdSegmentVersion  = 9
)

var releasedSegmentFormat = recordfile.Format{
	Magic: "HCSG", Version: thirdSegmentVersion, OlderVersions: []byte{firstSegmentVersion, secondSegmentVersion},
}

// vanishedPrefix starts the failure of a key that left the source, in each release.
const vanishedPrefix = "the object disappeared from the source after it was listed"

// OpenManifest returns a reader of the passes of a job with destinationCount destinations, whichever release listed them.
// It serves reports and later listings. No task executes a segment of an earlier release.
func OpenManifest(work store.Metadata, jobID string, destinationCount int) shard.Reader {
	return shard.Reader{Work: work, JobID: jobID, Decode: func(content []byte) (manifest.Segment, error) {
		segment, err := manifest.DecodeSegment(content)
		if errors.Is(err, recordfile.ErrVersion) {
			return decodeReleasedSegment(content, destinationCount)
		}
		return segment, err
	}}
}

// A maskedEntry is an entry of a released segment. Bit i of a mask refers to destination i.
type maskedEntry struct {
	manifest.Entry
	need, verified, compare, check, omit, deferred, conflict, removed, kept, missing, retire uint32
	failure, conflictCause                                                                   string
	mayReplace                                                                               bool
}

// A segmentDecoder reads the fields of one version. It discards those that only a task needs.
type segmentDecoder struct {
	*recordfile.Reader
	version byte
}

func decodeReleasedSegment(content []byte, destinationCount int) (manifest.Segment, error) {
	reader, entryCount, err := releasedSegmentFormat.Decode(content)
	if err != nil {
		return manifest.Segment{}, err
	}
	d := segmentDecoder{reader, recordfile.GetVersion(content)}
	segment := manifest.Segment{Stage: manifest.Stage{PublishLast: d.readFlag()}}
	if d.version >= secondSegmentVersion {
		segment.Depth = int(d.ReadUint(math.MaxUint16))
		segment.IsWithdrawal, segment.IsReuse = d.readFlag(), d.readFlag()
	}
	previous := store.Object{ModTime: time.Unix(0, 0)}
	for range entryCount {
		entry := d.readFirstFields(&previous)
		if d.version >= secondSegmentVersion {
			d.readSecondFields(&entry)
		}
		if d.version >= thirdSegmentVersion {
			d.readThirdFields(&entry)
		}
		for index := range destinationCount {
			entry.Decisions = append(entry.Decisions, entry.convertMasks(index))
		}
		segment.Entries = append(segment.Entries, entry.Entry)
		previous = entry.Object
	}
	if err := d.Finish(); err != nil {
		return manifest.Segment{}, err
	}
	return segment, nil
}

func (d segmentDecoder) readFlag() bool { return d.ReadUint(1) == 1 }

func (d segmentDecoder) readMask() uint32 { return uint32(d.ReadUint(math.MaxUint32)) }

func (d segmentDecoder) readFirstFields(previous *store.Object) (entry maskedEntry) {
	entry.Key = d.ReadDelta(previous.Key)
	entry.Kind = store.Kind(d.ReadUint(uint64(store.KindDirectory)))
	entry.Mode = fs.FileMode(d.readMask())
	entry.ParentModes = store.DirectoryModes(d.ReadDelta(string(previous.ParentModes)))
	entry.Role = manifest.Role(d.ReadUint(uint64(manifest.RoleAbsent)))
	entry.need, entry.verified, entry.failure = d.readMask(), d.readMask(), d.ReadText()
	seconds := previous.ModTime.Unix() + d.ReadInt()
	entry.ModTime = time.Unix(seconds, int64(d.ReadUint(uint64(time.Second-1))))
	entry.Version = store.Version(d.ReadText())
	entry.Size = units.Bytes(d.ReadUint(math.MaxInt64))
	if entry.Role == manifest.RoleRange {
		entry.Offset, entry.Length = units.Bytes(d.ReadUint(math.MaxInt64)), units.Bytes(d.ReadUint(math.MaxInt64))
	}
	if entry.verified != 0 {
		d.readMask() // The copies whose mode is set.
		d.ReadFixed(entry.Checksum[:])
		for range bits.OnesCount32(entry.verified) {
			d.ReadText() // The adopted version.
		}
	}
	entry.mayReplace = entry.need != 0 && d.readFlag()
	return entry
}

func (d segmentDecoder) readSecondFields(entry *maskedEntry) {
	entry.Class = store.StorageClass(d.ReadUint(uint64(store.ClassOffline)))
	if d.readFlag() {
		d.ReadFixed(entry.Checksum[:])
	}
	for range bits.OnesCount32(d.readMask()) {
		d.ReadText() // The origin, and whether it is sent.
		d.readFlag()
	}
	if entry.compare, entry.check = d.readMask(), d.readMask(); entry.check != 0 {
		for range d.ReadUint(recordfile.MaxRecords) {
			d.ReadText() // A listed checksum.
		}
	}
	if entry.omit = d.readMask(); entry.omit != 0 {
		entry.deferred, entry.mayReplace = d.readMask(), d.readFlag()
	}
	if entry.Role == manifest.RoleAbsent {
		entry.removed, entry.missing, entry.retire = d.readMask(), d.readMask(), d.readMask()
		d.readMask() // The republished sentinels, whether copies are deleted, and the kept depth.
		d.readFlag()
		d.ReadUint(math.MaxUint16)
	}
	if entry.verified != 0 {
		d.readMask() // The own copies.
	}
}

func (d segmentDecoder) readThirdFields(entry *maskedEntry) {
	if existingMask := d.readMask(); existingMask != 0 {
		d.readMask() // The sentinels that may be withdrawn.
		entry.conflict = d.readMask()
	}
	if entry.conflictCause = d.ReadText(); entry.conflictCause != "" {
		entry.conflict = d.readMask()
	}
	if entry.Role == manifest.RoleAbsent {
		entry.kept = d.readMask()
		d.readMask() // The incomplete directories.
	}
}

func (e *maskedEntry) convertMasks(destinationIndex int) decision.Decision {
	switch bit := uint32(1) << destinationIndex; {
	case (e.removed|e.kept)&e.retire&bit != 0:
		return decision.Decision{Action: decision.Retire, Reason: decision.RemovedAtSource}
	case (e.removed|e.kept)&bit != 0:
		return decision.Decision{Action: decision.Keep, Reason: decision.RemovedAtSource}
	case e.missing&bit != 0:
		return decision.Decision{Action: decision.Retire, Reason: decision.MissingCopy}
	case e.retire&bit != 0:
		return decision.Decision{Action: decision.Withdraw}
	case e.deferred&bit != 0:
		return decision.Decision{Action: decision.Defer, IsNew: !e.mayReplace}
	case e.Role == manifest.RoleAbsent || e.omit&bit != 0:
		return decision.Decision{Action: decision.Omit}
	case e.need&bit != 0:
		return decision.Decision{Action: decision.Send, IsNew: !e.mayReplace}
	case e.verified&bit != 0:
		return decision.Decision{Action: decision.Adopt, Reason: decision.FoundInPlace}
	case e.compare&bit != 0:
		return decision.Decision{Action: decision.Inspect}
	case e.check&bit != 0:
		return decision.Decision{Action: decision.Check}
	case e.conflict&bit != 0:
		return decision.Decision{Action: decision.Fail, Reason: decision.OtherContent, Cause: e.conflictCause}
	case strings.HasPrefix(e.failure, vanishedPrefix):
		return decision.Decision{Action: decision.Fail, Reason: decision.Vanished, Cause: e.failure}
	case e.failure != "":
		return decision.Decision{Action: decision.Fail, Reason: decision.SourceFailure, Cause: e.failure}
	}
	return decision.Decision{Action: decision.Keep}
}
