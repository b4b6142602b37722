package transport

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// An assembly is a transfer of which some fragments have not arrived.
type assembly struct {
	layout
	body         *buffer.Buffer
	isClaimed    []bool
	missingCount int
	// prefixCRC becomes the CRC of getPayloadPrefix, if the transfer has one.
	prefixCRC uint32
}

// getPayloadPrefix returns the part of the body that is payload whatever the length of the header.
func (a *assembly) getPayloadPrefix() []byte {
	return a.body.Bytes()[:max(a.bodySize-maxSuffixBytes, 0)]
}

// verifyCRC reports whether the chunk of a complete assembly is intact, and keeps its CRC for the next hops.
func (a *assembly) verifyCRC(chunk *Received) bool {
	crc := buffer.UpdateCRC(a.prefixCRC, chunk.Payload.Bytes()[len(a.getPayloadPrefix()):])
	chunk.Payload.SetCRC(crc)
	return crc == chunk.expectedCRC
}

// A fragmentReader is the receiving end of a data connection.
type fragmentReader struct {
	session    *inboundSession
	connection *connection
	index      uint16

	hasUnreportedBytes bool
	unreportedTime     time.Duration
}

func (r *fragmentReader) reportProgress(kind frameType) {
	r.session.deferFrame(kind, uint64(r.index))
	r.hasUnreportedBytes = false
	r.unreportedTime = 0
}

func (r *fragmentReader) readFragments() error {
	// The hello of the control connection may carry the credit for the first fragment.
	if err := waitForEvent(r.session.ctx, r.session.established); err != nil {
		return err
	}
	for {
		if err := r.readFragment(); err != nil {
			return fmt.Errorf("read data connection %d: %w", r.index, err)
		}
	}
}

// readFragment reads one fragment straight into its transfer's body. It delivers a complete body, then confirms it.
func (r *fragmentReader) readFragment() error {
	s := r.session
	l, index, err := r.connection.records.readHeader()
	if err != nil {
		return err
	}
	var a *assembly
	err = s.peer.runLocked(s.ctx, func() (err error) {
		a, err = s.claimFragment(l, index)
		return err
	})
	if err != nil {
		return err
	}
	defer a.body.Release()

	if err := r.connection.records.readContent(l, index, a.body.Bytes()); err != nil {
		return err
	}
	var crcTerm uint32
	if start, end := l.locateFragment(index); l.hasCRC {
		crcTerm = computeCRCTerm(a.getPayloadPrefix(), start, end)
	}

	var isComplete bool
	var chunk *Received
	err = s.peer.runLocked(s.ctx, func() (err error) {
		r.reportProgress(frameFragment)
		a.prefixCRC ^= crcTerm
		a.missingCount--
		s.peer.ingress.receivedBytes += l.countChunkBytes(index)
		s.sender.ReceivedBytes += l.countChunkBytes(index)
		isComplete = a.missingCount == 0
		if !isComplete {
			return s.discardIfAborted(l.transferID)
		}
		chunk, err = s.completeAssembly(a)
		return err
	})
	switch {
	case err != nil || !isComplete:
		return err
	case l.isMessage:
		s.peer.ingress.handleMessage(s.peer.id, bytes.Clone(a.body.Bytes()))
	case l.hasCRC && !a.verifyCRC(chunk):
		chunk.Payload.Release()
		chunk.ReleaseCredit()
		return fmt.Errorf("the payload of transfer %d does not match its CRC", l.transferID)
	default:
		s.peer.ingress.handleChunk(chunk)
	}
	return s.peer.runLocked(s.ctx, func() error {
		s.sendFrameSoon(frameConfirm, uint64(l.transferID))
		return nil
	})
}

// claimFragment gives the caller exclusive access to one fragment's range, and a reference to the body.
func (s *inboundSession) claimFragment(l layout, index int) (*assembly, error) {
	a := s.assemblies[l.transferID]
	if a == nil {
		switch size := units.Bytes(l.bodySize); {
		case l.isMessage && s.partialMessageBytes+size <= maxQueuedMessageBytes:
			s.partialMessageBytes += size
		case !l.isMessage && size <= s.unusedCredit:
			s.unusedCredit -= size
			s.partialChunkBytes += size
		default:
			return nil, fmt.Errorf("%w: transfer %+v exceeds the credit or the message quota", errProtocol, l)
		}
		count := l.countFragments()
		a = &assembly{layout: l, body: buffer.Get(l.bodySize), isClaimed: make([]bool, count), missingCount: count}
		s.assemblies[l.transferID] = a
	}
	if a.layout != l || a.isClaimed[index] {
		return nil, fmt.Errorf("%w: fragment %d of transfer %d is repeated or has another layout",
			errProtocol, index, l.transferID)
	}
	a.isClaimed[index] = true
	a.body.Retain()
	return a, nil
}

// completeAssembly removes a complete transfer from the session. It returns the chunk, or nil for a message.
func (s *inboundSession) completeAssembly(a *assembly) (chunk *Received, err error) {
	if s.assemblies[a.transferID] != a {
		return nil, fmt.Errorf("%w: aborted transfer %d was completed", errProtocol, a.transferID)
	}
	if size := units.Bytes(a.bodySize); a.isMessage {
		s.partialMessageBytes -= size
	} else {
		if chunk, err = s.acceptChunk(a.body); err != nil {
			return nil, err
		}
		s.partialChunkBytes -= size
	}
	delete(s.assemblies, a.transferID)
	a.body.Release()
	return chunk, nil
}

func (s *inboundSession) acceptChunk(body *buffer.Buffer) (*Received, error) {
	payloadSize, header, lane, err := decodeChunkBody(body.Bytes())
	if err != nil {
		return nil, err
	}
	key := accountKey{s.peer.id, lane}
	size := units.Bytes(body.Len())
	if err := s.peer.ingress.pool.holdChunk(key, size); err != nil {
		return nil, err
	}
	expectedCRC := readPayloadCRC(body.Bytes())
	body.Truncate(payloadSize)
	arrivalTime := time.Now()
	releaseCredit := sync.OnceFunc(func() {
		s.peer.mutex.Lock()
		defer s.peer.mutex.Unlock()
		s.peer.ingress.pool.releaseChunk(key, size, arrivalTime, time.Now())
	})
	reportFinished := sync.OnceFunc(func() {
		s.peer.mutex.Lock()
		defer s.peer.mutex.Unlock()
		s.deferFrame(frameRelease, uint64(size), uint64(lane%laneKeyCount))
	})
	return &Received{
		FromID: s.peer.id, Lane: lane, Header: header, Payload: body.Retain(),
		expectedCRC: expectedCRC, releaseCredit: releaseCredit, reportFinished: reportFinished,
	}, nil
}
