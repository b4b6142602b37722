package destination

// A part that is too large to hold arrives as a stream of ranges, each a chunk of its own. The store reads them in
// order while later ones are still on their way, and a range is acknowledged once it has been read. Only the
// acknowledgement of the last one says that the part is durable. See journal/streamed-parts.md.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
)

// rangeTimeout ends a stream that waits for a range while nothing from its source lists it as open. It is twice the
// time for which the transport keeps the session of a silent peer. An ended stream answers late ranges for as long.
const rangeTimeout = 90 * time.Second

// The source sends the part again after each of these errors.
var (
	errRangeTimeout = outcome.WithClass(outcome.Transient,
		fmt.Errorf("the source of a streamed part sent no range for %v", rangeTimeout))
	errRangeDiscarded = outcome.WithClass(outcome.Transient,
		errors.New("the write of a streamed part failed beyond its first range"))
	errStreamMoved  = outcome.WithClass(outcome.Transient, errors.New("another gateway has the start of a streamed part"))
	errStreamClosed = outcome.WithClass(outcome.Transient, errors.New("the source has stopped sending a streamed part"))
)

// A streamRange is a range whose handler is waiting.
type streamRange struct {
	described *chunk.Part
	content   store.Content
	// err is set when the range turns out to be altered. The source then sends it again.
	err error
}

// A partStream implements store.StreamedContent.
type partStream struct {
	// ctx ends the waits for memory and for ranges. A part that has all of its ranges is still staged.
	ctx         context.Context
	cancelWaits context.CancelCauseFunc
	// renewalTime is nil, or when a chunk has last listed the stream as open.
	renewalTime atomic.Pointer[time.Time]
	// part and rangeSize are set by waitForFirstRange.
	part      store.Part
	rangeSize units.Bytes
	// held is set before that. It has content only if a store needs the whole part.
	held *heldPart

	// mutex is held during a read of a range, whose memory its handler must keep until then.
	mutex   sync.Mutex
	changed concurrent.Signal
	// ranges holds those from index discardedCount on that have arrived.
	ranges         map[int]*streamRange
	discardedCount int
	// digests and crc cover the ranges that the store has begun to read.
	digests []checksum.Digest
	crc     checksum.CRC
	// isAdmitted means that the stream has the memory that it needs.
	isAdmitted bool
	hasEnded   bool
	err        error
}

// waitUntil requires mutex, which it releases while it waits.
func (s *partStream) waitUntil(ctx context.Context, isReady func() bool) error {
	for !isReady() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		changed := s.changed.WatchChange()
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return nil
}

func (s *partStream) supplyRange(ctx context.Context, described *chunk.Part, content store.Content) error {
	index := int(described.Offset % described.Stream.PartSize / described.Upload.PartSize)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	supplied := &streamRange{described: described, content: content}
	if index >= s.discardedCount+chunk.MaxOpenRangeCount && !s.hasEnded {
		// The source has an acknowledgement that this gateway has not sent.
		s.hasEnded, s.err = true, errStreamMoved
	} else if index >= s.discardedCount && s.ranges[index] == nil {
		s.ranges[index] = supplied
	}
	s.changed.NotifyAll()
	err := s.waitUntil(ctx, func() bool { return s.hasEnded || index < s.discardedCount || supplied.err != nil })
	if s.ranges[index] == supplied {
		delete(s.ranges, index)
	}
	if index < s.discardedCount {
		return nil
	}
	return cmp.Or(supplied.err, err, s.err)
}

func (s *partStream) end(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasEnded {
		s.hasEnded, s.err = true, err
		s.changed.NotifyAll()
	}
}

func (s *partStream) waitForMemory(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.waitUntil(ctx, func() bool { return s.hasEnded || s.isAdmitted })
	return cmp.Or(err, s.err)
}

// waitForFirstRange admits the stream, and returns the upload that its first range describes.
func (s *partStream) waitForFirstRange() (store.Upload, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAdmitted = true
	s.changed.NotifyAll()
	first, err := s.advanceToRange(0)
	if err != nil {
		return store.Upload{}, err
	}
	upload, offset := first.described.Upload, first.described.Offset
	s.rangeSize, upload.PartSize = upload.PartSize, first.described.Stream.PartSize
	s.part = store.Part{Offset: offset, Length: min(upload.PartSize, upload.Source.Size-offset)}
	return upload, nil
}

// waitForRange requires mutex. Its timeout starts with the wait, and again with each renewal.
func (s *partStream) waitForRange(index int) error {
	isReady := func() bool { return s.hasEnded || s.ranges[index] != nil }
	for startTime := time.Now(); !isReady(); {
		ctx, cancel := context.WithDeadlineCause(s.ctx, startTime.Add(rangeTimeout), errRangeTimeout)
		err := s.waitUntil(ctx, isReady)
		cancel()
		if renewalTime := s.renewalTime.Load(); renewalTime != nil && renewalTime.After(startTime) {
			startTime = *renewalTime
		} else if err != nil {
			return err
		}
	}
	return nil
}

// advanceToRange discards the ranges before index, and waits for that one. It requires mutex.
func (s *partStream) advanceToRange(index int) (*streamRange, error) {
	if index < s.discardedCount || index > len(s.digests) {
		return nil, errRangeDiscarded
	}
	if index > s.discardedCount {
		s.discardedCount = index
		s.changed.NotifyAll()
	}
	if err := s.waitForRange(index); err != nil {
		return nil, err
	}
	if s.hasEnded {
		return nil, cmp.Or(s.err, fs.ErrClosed)
	}
	current := s.ranges[index]
	if index == len(s.digests) {
		s.digests = append(s.digests, current.described.Digest)
		s.crc.AppendRange(checksum.CRC32C.DecodeSum(current.described.CRC32C).Value, current.described.Length)
	}
	return current, nil
}

// rejectRange makes the source send an altered range again. It requires mutex.
func (s *partStream) rejectRange(index int, err error) {
	s.ranges[index].err = err
	delete(s.ranges, index)
	s.changed.NotifyAll()
}

// readWholePart waits until held has all ranges, and returns its content.
func (s *partStream) readWholePart() (store.Bytes, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := s.discardedCount; units.Bytes(index)*s.rangeSize < s.part.Length; {
		current, err := s.advanceToRange(index)
		if err != nil {
			return nil, err
		}
		switch err := s.held.addRange(index, current, s.part.Length); {
		case errors.Is(err, chunk.ErrInvalid):
			s.rejectRange(index, err)
		case err != nil:
			return nil, err
		default:
			index++
		}
	}
	return s.held.content.Bytes(), nil
}

func (s *partStream) GetLength() units.Bytes { return s.part.Length }

// ReadAt can read a range again only until it has begun the next one.
func (s *partStream) ReadAt(output []byte, offset int64) (size int, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for size < len(output) {
		position := units.Bytes(offset) + units.Bytes(size)
		if position >= s.part.Length {
			return size, io.EOF
		}
		index := int(position / s.rangeSize)
		current, err := s.advanceToRange(index)
		if err != nil {
			return size, err
		}
		position %= s.rangeSize
		length := min(len(output)-size, int(current.described.Length-position))
		if _, err := current.content.ReadAt(output[size:size+length], int64(position)); errors.Is(err, chunk.ErrInvalid) {
			s.rejectRange(index, err)
			continue
		} else if err != nil {
			return size, err
		}
		size += length
	}
	return size, nil
}

func (s *partStream) GetChecksums() (checksum.Digest, []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return checksum.CombineRanges(s.digests), binary.BigEndian.AppendUint32(nil, uint32(s.crc.Value))
}

// writeStreamedPart waits for the whole part if the store needs its checksums before its content.
func (d *Destination) writeStreamedPart(
	ctx context.Context, upload store.Upload, part store.Part, content *partStream,
) error {
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		if streamer, isStreamer := writer.(store.PartStreamer); isStreamer && streamer.CanStreamParts() {
			return streamer.StreamPart(ctx, upload, part, content)
		}
		whole, err := content.readWholePart()
		if err != nil {
			return err
		}
		part.Digest, _ = content.GetChecksums()
		return writer.PutPart(ctx, upload, part, whole)
	})
}
