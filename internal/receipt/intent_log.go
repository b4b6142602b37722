package receipt

import (
	"context"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// IntentLog writes intents by group commit: those that arrive during one write share the next file.
// It is safe for concurrent use.
type IntentLog struct {
	getStore func() (store.Store, error)
	// lifetime ends at Close. A write is shared, so it outlives the context of any one caller.
	lifetime    context.Context
	endLifetime context.CancelFunc
	writers     sync.WaitGroup

	mutex sync.Mutex
	// newest is nil before the first intent.
	newest *intentGroup
}

// intentGroup is the content of one intent file, and the result of its write.
type intentGroup struct {
	passStart int64
	intents   []Receipt
	textBytes int
	// isSealed means that the write has started.
	isSealed bool
	done     chan struct{}
	err      error
}

// NewIntentLog returns a log, which must be closed. It calls getStore for each write.
func NewIntentLog(getStore func() (store.Store, error)) *IntentLog {
	log := &IntentLog{getStore: getStore}
	log.lifetime, log.endLifetime = context.WithCancel(context.Background())
	return log
}

// Close cancels the pending writes and waits for them.
func (l *IntentLog) Close() {
	l.endLifetime()
	l.writers.Wait()
}

// AppendIntents starts to write at most recordfile.MaxRecords intents of the pass that started at passStart.
func (l *IntentLog) AppendIntents(passStart int64, intents ...Receipt) (waitUntilDurable func(context.Context) error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group := l.newest
	if group == nil || group.isSealed || group.passStart != passStart ||
		len(group.intents)+len(intents) > recordfile.MaxRecords || group.textBytes >= recordfile.TargetTextBytes {
		group = l.startGroup(passStart)
	}
	group.intents = append(group.intents, intents...)
	for i := range intents {
		group.textBytes += intents[i].countTextBytes()
	}
	return func(ctx context.Context) error {
		select {
		case <-group.done:
			return group.err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// startGroup requires mutex. A group waits for the write in progress but not for a full group, so the latency of a
// write does not limit the rate of intents.
func (l *IntentLog) startGroup(passStart int64) *intentGroup {
	previous, group := l.newest, &intentGroup{passStart: passStart, done: make(chan struct{})}
	followsWrite := previous != nil && previous.isSealed
	l.newest = group
	l.writers.Go(func() {
		defer close(group.done)
		if followsWrite {
			<-previous.done
		}
		l.mutex.Lock()
		group.isSealed = true
		l.mutex.Unlock()
		group.err = l.writeGroup(group)
	})
	return group
}

func (l *IntentLog) writeGroup(group *intentGroup) error {
	destination, err := l.getStore()
	if err != nil {
		return err
	}
	// The format admits no empty key, which no store publishes, and no repeated key, which a resent chunk causes.
	intents := slices.DeleteFunc(group.intents, func(r Receipt) bool { return r.Key == "" })
	slices.SortFunc(intents, compareKeys)
	intents = slices.CompactFunc(intents, func(a, b Receipt) bool { return a.Key == b.Key })
	return writeReceipts(l.lifetime, destination, generateIntentName(group.passStart), intents)
}
