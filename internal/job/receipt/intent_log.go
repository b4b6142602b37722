package receipt

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/groupcommit"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
)

// IntentLog writes intents by group commit: those that arrive during one write share the next file.
// It is safe for concurrent use.
type IntentLog struct {
	write WriteFunc
	// lifetime ends at Close. A write is shared, so it outlives the context of any one caller.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// writes is keyed by the start of the pass.
	writes groupcommit.Queue[int64, intentGroup]
}

// intentGroup is the content of one intent file.
type intentGroup struct {
	jobID     string
	intents   []Receipt
	textBytes int
}

// addIntents returns false if the file has no capacity for intents.
func (g *intentGroup) addIntents(intents []Receipt) bool {
	if len(g.intents) > 0 &&
		(len(g.intents)+len(intents) > recordfile.MaxRecords || g.textBytes >= recordfile.TargetTextBytes) {
		return false
	}
	g.intents = append(g.intents, intents...)
	for i := range intents {
		g.jobID = intents[i].JobID
		g.textBytes += intents[i].countTextBytes()
	}
	return true
}

// NewIntentLog returns a log, which must be closed.
func NewIntentLog(write WriteFunc) *IntentLog {
	log := &IntentLog{write: write}
	log.lifetime, log.endLifetime = context.WithCancel(context.Background())
	return log
}

// Close cancels the pending writes and waits for them.
func (l *IntentLog) Close() {
	l.endLifetime()
	l.writes.Wait()
}

// AppendIntents starts to write at most recordfile.MaxRecords intents of one job, whose pass started at
// passStart.
func (l *IntentLog) AppendIntents(passStart int64, intents ...Receipt) (waitUntilDurable func(context.Context) error) {
	addIntents := func(group *intentGroup) bool { return group.addIntents(intents) }
	return l.writes.JoinGroup(passStart, addIntents,
		func(group *intentGroup) error { return l.writeGroup(passStart, group) }).Wait
}

func (l *IntentLog) writeGroup(passStart int64, group *intentGroup) error {
	// The format admits no empty key, which no store publishes, and no repeated key, which a resent chunk causes.
	intents := slices.DeleteFunc(group.intents, func(r Receipt) bool { return r.Key == "" })
	slices.SortFunc(intents, compareKeys)
	intents = slices.CompactFunc(intents, func(a, b Receipt) bool { return a.Key == b.Key })
	return l.write(l.lifetime, generateIntentName(passStart, group.jobID), Encode(intents))
}
