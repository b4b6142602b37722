package model

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

const (
	// RuleStoppedClock is the rule of a history that cannot continue, because a goroutine waits for a sync.Mutex whose
	// holder waits for virtual time. Such a lock must be a concurrent.IOMutex.
	RuleStoppedClock = "stopped clock"
	// watchdogInterval and maxBusyIntervalCount are in real time.
	watchdogInterval     = 3 * time.Second
	maxBusyIntervalCount = 100
)

// progress shows the state of a bubble to its watchdog.
type progress struct {
	virtualSeconds atomic.Int64
	// bubbleLabel identifies the bubble's goroutines in a stack dump.
	bubbleLabel atomic.Value
}

var bubbleLabelPattern = regexp.MustCompile(`synctest bubble \d+[],]`)

func (p *progress) recordClock(ctx context.Context) {
	header := make([]byte, 256)
	p.bubbleLabel.Store(strings.TrimRight(string(bubbleLabelPattern.Find(header[:runtime.Stack(header, false)])), "],"))
	for concurrent.Sleep(ctx, time.Second) == nil {
		p.virtualSeconds.Add(1)
	}
}

// dumpAwakeGoroutines returns the stacks that keep the clock of the bubble from advancing.
func (p *progress) dumpAwakeGoroutines() (stacks []string, areAllLocked bool) {
	dump := make([]byte, 64<<20)
	areAllLocked = true
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		header, _, _ := strings.Cut(stack, "\n")
		isInBubble := strings.TrimRight(bubbleLabelPattern.FindString(header), "],") == p.bubbleLabel.Load()
		if isInBubble && !strings.Contains(header, "(durable)") {
			stacks = append(stacks, stack)
			areAllLocked = areAllLocked && strings.Contains(header, "Mutex")
		}
	}
	return stacks, areAllLocked && len(stacks) > 0
}

// Run runs one history in a bubble of its own, and returns its first violation or nil. log may be nil.
// membucket.ReplaceProviders must precede it.
func Run(t *testing.T, steps []history.Step, log io.Writer, coverage *Coverage) *oracle.Violation {
	var state progress
	result := make(chan *oracle.Violation, 1)
	go func() {
		var violation *oracle.Violation
		defer func() {
			// A crashed process may leave goroutines that only its exit would have ended.
			if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
				panic(cause)
			}
			result <- violation
		}()
		synctest.Test(t, func(*testing.T) { violation = runHistory(steps, log, coverage, &state) })
	}()
	lastSeconds, stoppedCount, wasLocked := int64(-1), 0, false
	for {
		select {
		case violation := <-result:
			return violation
		case <-time.After(watchdogInterval):
		}
		if seconds := state.virtualSeconds.Load(); seconds != lastSeconds {
			lastSeconds, stoppedCount, wasLocked = seconds, 0, false
			continue
		}
		stacks, isLocked := state.dumpAwakeGoroutines()
		if stoppedCount++; isLocked && wasLocked {
			return &oracle.Violation{Rule: RuleStoppedClock, Detail: stacks[0]}
		} else if stoppedCount > maxBusyIntervalCount {
			return &oracle.Violation{Rule: "busy loop", Detail: strings.Join(stacks, "\n\n")}
		}
		wasLocked = isLocked
	}
}
