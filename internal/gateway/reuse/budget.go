package reuse

import (
	"context"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A budget bounds the attempts that find nothing. Its unit is bytes of the job: every needed byte adds to the balance,
// and an attempt costs the bytes whose transfer takes 200 times as long. It is safe for concurrent use.
type budget struct {
	mutex     sync.Mutex
	balance   float64
	openCount int
	changed   concurrent.Signal
}

func (b *budget) addBytes(size units.Bytes) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance += float64(size)
}

// openAttempt charges cost unless the balance is negative and stays so after all open attempts have been closed.
func (b *budget) openAttempt(ctx context.Context, cost float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.balance < 0 {
		if b.openCount == 0 || ctx.Err() != nil {
			return false
		}
		changed := b.changed.WatchChange()
		b.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
	b.balance -= cost
	b.openCount++
	return true
}

func (b *budget) closeAttempt(credit float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance += credit
	b.openCount--
	b.changed.NotifyAll()
}
