package mirror

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

// A memoryTerm is used under the mutex of a Primary.
type memoryTerm map[string]string

func (t memoryTerm) LoadState(_ context.Context, _ string, visit func(string, []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		if err := visit(key, []byte(t[key])); err != nil {
			return err
		}
	}
	return nil
}

func (t memoryTerm) CommitWrites(_ context.Context, writes []replicated.Write) error {
	for _, change := range writes {
		maps.DeleteFunc(t, func(key, _ string) bool {
			return key == change.Key || change.IsPrefix && strings.HasPrefix(key, change.Key)
		})
		if change.Value != nil {
			t[change.Key] = string(change.Value)
		}
	}
	return nil
}

// A faultyConn discards what is written to it while isCut is set.
type faultyConn struct {
	net.Conn
	isCut atomic.Bool
}

func (c *faultyConn) Write(buffer []byte) (int, error) {
	if c.isCut.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

// A pair is a primary with an attached standby.
type pair struct {
	primary                  *Primary
	term                     replicated.Term
	primaryConn, standbyConn *faultyConn
	inheritance              chan *Inheritance
	memory                   atomic.Pointer[[]byte]
	decision                 atomic.Pointer[Decision]
}

// startPair delays the proposals of each end, as an outage of the witness does.
func startPair(t *testing.T, dismissalDelay, promotionDelay time.Duration) *pair {
	p := &pair{inheritance: make(chan *Inheritance, 1)}
	newWitness := func(delay time.Duration) Witness {
		return func(ctx context.Context, proposal Decision) (Decision, error) {
			if err := concurrent.Sleep(ctx, delay); err != nil {
				return "", err
			}
			p.decision.CompareAndSwap(nil, &proposal)
			return *p.decision.Load(), nil
		}
	}
	p.primary = NewPrimary(t.Context(), PrimaryConfig{
		Records: map[string][]byte{"inherited": nil}, ExportMemory: func() []byte { return []byte("secret") },
		OnSuperseded: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
	var err error
	p.term, err = p.primary.BeginTerm(t.Context(), memoryTerm{})
	require.NoError(t, err)
	primaryEnd, standbyEnd := net.Pipe()
	p.primaryConn, p.standbyConn = &faultyConn{Conn: primaryEnd}, &faultyConn{Conn: standbyEnd}
	go func() {
		p.inheritance <- Follow(t.Context(), p.standbyConn, newWitness(promotionDelay), func(memory []byte) {
			p.memory.Store(&memory)
		})
	}()
	_, err = p.primary.Attach(t.Context(), p.primaryConn, newWitness(dismissalDelay))
	require.NoError(t, err)
	require.Equal(t, "secret", string(*p.memory.Load()))
	return p
}

func generateWrite(random *rand.Rand) replicated.Write {
	key := fmt.Sprint(random.IntN(3), "/", random.IntN(5))
	return []replicated.Write{
		{Key: key}, {Key: key[:2], IsPrefix: true}, {Key: key, Value: []byte{}},
		{Key: key, Value: fmt.Append(nil, random.Uint64())},
	}[min(random.IntN(8), 3)]
}

func TestExactlyOneEndContinuesWithEveryAcknowledgedCommit(t *testing.T) {
	faults := []func(*pair){
		func(p *pair) { p.primaryConn.isCut.Store(true) },
		func(p *pair) { p.standbyConn.isCut.Store(true) },
		func(p *pair) { p.primaryConn.Close() },
		func(p *pair) { p.primary.RequestTakeover() },
	}
	decisionCounts := map[Decision]int{}
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(3 * SilenceTimeout))) }
			p := startPair(t, drawDelay(), drawDelay())
			var fault sync.WaitGroup
			defer fault.Wait()
			faultDelay := drawDelay()
			fault.Go(func() { time.Sleep(faultDelay); faults[seed%uint64(len(faults))](p) })

			acknowledged, attempted := memoryTerm{"inherited": ""}, memoryTerm{"inherited": ""}
			var err error
			for endTime := time.Now().Add(10 * SilenceTimeout); err == nil && time.Now().Before(endTime); {
				writes := []replicated.Write{generateWrite(random)}
				require.NoError(t, attempted.CommitWrites(t.Context(), writes))
				if err = p.term.CommitWrites(t.Context(), writes); err == nil {
					require.NoError(t, acknowledged.CommitWrites(t.Context(), writes))
				}
				time.Sleep(drawDelay() / 10)
			}
			inheritance := <-p.inheritance
			decisionCounts[*p.decision.Load()]++
			if inheritance == nil {
				require.NoError(t, err, "seed %d", seed)
				return
			}
			require.ErrorIs(t, err, ErrSuperseded, "seed %d", seed)
			require.ErrorIs(t, p.term.CommitWrites(t.Context(), nil), ErrSuperseded)
			inherited := memoryTerm{}
			require.NoError(t, importRecords(t.Context(), inherited, inheritance.Records))
			require.Contains(t, []memoryTerm{acknowledged, attempted}, inherited, "seed %d", seed)
		})
	}
	require.Positive(t, decisionCounts[Promoted])
	require.Positive(t, decisionCounts[Dismissed])
}

func TestIdleStandbyWaitsAndAReleasedOneNeedsNoWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startPair(t, 0, 0)
		time.Sleep(time.Hour)
		require.NoError(t, p.primary.ReleaseStandby())
		require.Nil(t, <-p.inheritance)
		require.NoError(t, p.term.CommitWrites(t.Context(), nil))
		require.Nil(t, p.decision.Load())
	})
}
