package mirror

import (
	"context"
	"encoding/gob"
	"maps"
	"net"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
)

// An Inheritance is what a standby takes over.
type Inheritance struct {
	Records map[string][]byte
	// IsPlanned means that the primary has requested the takeover.
	IsPlanned bool
}

// Follow is the standby's end of conn. It passes each changed result of PrimaryConfig.ExportMemory to applyMemory.
// It returns nil if the standby is released or dismissed, or has never received the records.
func Follow(ctx context.Context, conn net.Conn, witness Witness, applyMemory func([]byte)) *Inheritance {
	var inheritance Inheritance
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	takeoverDue := make(chan struct{})
	startTakeover := sync.OnceFunc(func() { close(takeoverDue) })
	var receiver sync.WaitGroup
	receiver.Go(func() {
		defer startTakeover()
		timed := newTimedConn(conn)
		decoder := gob.NewDecoder(s2.NewReader(timed))
		for {
			var received message
			if decoder.Decode(&received) != nil {
				break
			}
			inheritance.applyMessage(received)
			if len(received.Memory) > 0 {
				applyMemory(received.Memory)
			}
			if received.RequestsTakeover {
				startTakeover()
			}
			if _, err := timed.Write([]byte{0}); err != nil || received.IsRelease {
				break
			}
		}
		if inheritance.Records == nil {
			cancel()
		}
	})
	var decision Decision
	select {
	case <-takeoverDue:
	case <-ctx.Done():
	}
	if ctx.Err() == nil {
		decision, _ = witness(ctx, Promoted) // Until it returns, the primary's commits are still applied.
	}
	conn.Close()
	receiver.Wait()
	if decision != Promoted || inheritance.Records == nil {
		return nil
	}
	return &inheritance
}

// applyMessage leaves no records after a release.
func (i *Inheritance) applyMessage(received message) {
	i.IsPlanned = i.IsPlanned || received.RequestsTakeover
	if received.IsSnapshot {
		i.Records = make(map[string][]byte, len(received.Writes))
	}
	if received.IsRelease || i.Records == nil {
		i.Records = nil
		return
	}
	for _, change := range received.Writes {
		switch {
		case !change.IsDelete:
			i.Records[change.Key] = change.Value
		case change.IsPrefix:
			maps.DeleteFunc(i.Records, func(key string, _ []byte) bool { return strings.HasPrefix(key, change.Key) })
		default:
			delete(i.Records, change.Key)
		}
	}
}
