package transport

// By default a data connection has no TLS handshake of its own. It joins its session with secrets that are exported
// from the handshake of the control connection. See journal/ramp-and-tail.md.
//
//	join: 0 u8 | connection index u16 | session token (16) | proof (16)
//
// The proof and the record keys are specific to the index, which a session accepts once, so a join cannot be replayed.

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

const (
	// joinMarker differs from the first byte of every TLS record.
	joinMarker = 0
	tokenLabel = "EXPORTER-hopcopy-session-v1"
	joinLabel  = "EXPORTER-hopcopy-join-v1"
	tokenBytes = 16
	proofBytes = 16
)

// A sessionToken names a session in a join. It is not secret.
type sessionToken [tokenBytes]byte

// exportSecret requires a completed TLS 1.3 handshake.
func (c *connection) exportSecret(label string, index uint16, size int) []byte {
	secret, err := c.tlsState.ExportKeyingMaterial(label, encodeConnectionIndex(index), size)
	if err != nil {
		panic(err) // Only earlier TLS versions can refuse an export.
	}
	return secret
}

func (c *connection) exportToken() sessionToken {
	return sessionToken(c.exportSecret(tokenLabel, 0, tokenBytes))
}

// deriveDataConnection returns the data connection with index of control connection c, and the proof of its join.
func (c *connection) deriveDataConnection(stream *socket, index uint16) (data *connection, proof []byte, err error) {
	secret := c.exportSecret(joinLabel, index, keyBytes+proofBytes)
	data = &connection{socket: stream, peerID: c.peerID, hello: c.hello}
	data.hello.connectionIndex = index
	data.records, err = newOpaqueRecords(secret[:keyBytes], stream, stream)
	return data, secret[keyBytes:], err
}

// writeJoin makes stream the data connection with index of control connection c.
func (c *connection) writeJoin(stream *socket, index uint16) (*connection, error) {
	data, proof, err := c.deriveDataConnection(stream, index)
	if err != nil {
		return nil, err
	}
	token := c.exportToken()
	_, err = stream.Write(slices.Concat([]byte{joinMarker}, encodeConnectionIndex(index), token[:], proof))
	return data, err
}

// acceptJoin authenticates a join whose marker has been read.
func (c *connector) acceptJoin(ctx context.Context, stream *socket) (*connection, error) {
	var encoded [connectionIndexBytes + tokenBytes + proofBytes]byte
	if _, err := io.ReadFull(stream, encoded[:]); err != nil {
		return nil, err
	}
	index := binary.BigEndian.Uint16(encoded[:])
	token := sessionToken(encoded[connectionIndexBytes:])
	proof := encoded[connectionIndexBytes+tokenBytes:]
	control, err := c.joins.awaitControlConnection(ctx, token)
	if err != nil {
		return nil, err
	}
	data, expectedProof, err := control.deriveDataConnection(stream, index)
	if err == nil && (index == 0 || subtle.ConstantTimeCompare(proof, expectedProof) != 1) {
		return nil, fmt.Errorf("%w: invalid join of connection %d", errProtocol, index)
	}
	return data, err
}

// A joinTable finds the inbound session of a data connection. It is safe for concurrent use.
type joinTable struct {
	mutex sync.Mutex
	// controlsByToken holds the control connections of the inbound sessions. Each addition notifies controlAdded.
	controlsByToken map[sessionToken]*connection
	controlAdded    concurrent.Signal
}

// awaitControlConnection waits, because a join may arrive before the last handshake message of its session.
func (t *joinTable) awaitControlConnection(ctx context.Context, token sessionToken) (*connection, error) {
	for {
		t.mutex.Lock()
		control := t.controlsByToken[token]
		added := t.controlAdded.WatchChange()
		t.mutex.Unlock()
		if control != nil {
			return control, nil
		}
		if err := waitForEvent(ctx, added); err != nil {
			return nil, fmt.Errorf("join of an unknown session: %w", err)
		}
	}
}

// allowJoins lets data connections join an accepted control connection until ctx ends.
func (t *joinTable) allowJoins(ctx context.Context, control *connection) {
	token := control.exportToken()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.controlsByToken[token] = control
	t.controlAdded.NotifyAll()
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.controlsByToken, token)
	})
}
