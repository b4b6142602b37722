package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A recordingSink is one sender's unused credit by lane.
type recordingSink map[uint32]units.Bytes

func (s recordingSink) grantCredit(lane uint32, size units.Bytes) { s[lane] += size }
func (recordingSink) reclaimCredit(uint32, units.Bytes)           {}
func (recordingSink) recallCredit(uint32)                         {}

type heldChunk struct {
	key  accountKey
	size units.Bytes
}

// A poolModel counts credit independently of the pool that it drives.
type poolModel struct {
	pool  creditPool
	sinks map[string]recordingSink
	held  []heldChunk
	now   time.Time
}

func drawAccountKey(t *rapid.T) accountKey {
	return accountKey{
		rapid.SampledFrom([]string{"a1", "a2"}).Draw(t, "sender"),
		rapid.Uint32Range(0, 2).Draw(t, "lane"),
	}
}

func (m *poolModel) OpenLane(t *rapid.T) {
	key := drawAccountKey(t)
	parameters := laneParameters{
		units.Bytes(rapid.IntRange(1, 100).Draw(t, "chunk")),
		rapid.Float64Range(0, 1e4).Draw(t, "rate"),
		time.Second,
	}
	m.pool.openLane(key, parameters, m.sinks[key.senderID])
}

func (m *poolModel) drawExistingKey(t *rapid.T) accountKey {
	key := drawAccountKey(t)
	if m.pool.accounts[key] == nil {
		t.Skip("the lane was never opened")
	}
	return key
}

func (m *poolModel) ReturnCredit(t *rapid.T) {
	key := m.drawExistingKey(t)
	size := m.sinks[key.senderID][key.lane] / 2
	m.sinks[key.senderID][key.lane] -= size
	require.NoError(t, m.pool.returnCredit(key, size))
}

func (m *poolModel) CloseLane(t *rapid.T) {
	key := m.drawExistingKey(t)
	require.NoError(t, m.pool.closeLane(key, m.sinks[key.senderID][key.lane]))
	delete(m.sinks[key.senderID], key.lane)
}

func (m *poolModel) CloseSender(t *rapid.T) {
	senderID := drawAccountKey(t).senderID
	m.pool.closeSender(senderID)
	clear(m.sinks[senderID])
}

func (m *poolModel) ReceiveChunk(t *rapid.T) {
	key := drawAccountKey(t)
	size := units.Bytes(rapid.IntRange(1, 100).Draw(t, "size"))
	err := m.pool.holdChunk(key, size)
	if size > m.sinks[key.senderID][key.lane] {
		require.ErrorIs(t, err, errProtocol)
		return
	}
	require.NoError(t, err)
	m.sinks[key.senderID][key.lane] -= size
	m.held = append(m.held, heldChunk{key, size})
}

func (m *poolModel) ReleaseChunk(t *rapid.T) {
	if len(m.held) == 0 {
		t.Skip("no chunk is held")
	}
	index := rapid.IntRange(0, len(m.held)-1).Draw(t, "index")
	m.pool.releaseChunk(m.held[index].key, m.held[index].size, m.now.Add(-time.Second), m.now)
	m.held = slices.Delete(m.held, index, index+1)
}

func (m *poolModel) AdvanceTime(*rapid.T) {
	m.now = m.now.Add(time.Second / 2)
	m.pool.rebalanceCredit(m.now)
}

func (m *poolModel) Check(t *rapid.T) {
	var committedBytes units.Bytes
	for _, chunk := range m.held {
		committedBytes += chunk.size
	}
	require.Equal(t, committedBytes, m.pool.heldBytes)
	for _, sink := range m.sinks {
		for _, size := range sink {
			committedBytes += size
		}
	}
	require.LessOrEqual(t, committedBytes, m.pool.capacity)
	for _, a := range m.pool.accounts {
		if a.sink != nil && !a.isRecalled && !slices.Contains(m.pool.waiting, a) && a.heldBytes == 0 {
			require.GreaterOrEqual(t, m.sinks[a.senderID][a.lane], a.chunkBytes, "an admitted lane has credit for a chunk")
		}
	}
}

func TestCreditPoolNeverExceedsCapacityOrLeaks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := units.Bytes(rapid.IntRange(50, 2000).Draw(t, "capacity"))
		m := &poolModel{
			pool:  newCreditPool(capacity, rapid.Bool().Draw(t, "fullPoolWindows")),
			sinks: map[string]recordingSink{"a1": {}, "a2": {}},
		}
		t.Repeat(rapid.StateMachineActions(m))
		for senderID := range m.sinks {
			m.pool.closeSender(senderID)
		}
		for _, chunk := range m.held {
			m.pool.releaseChunk(chunk.key, chunk.size, m.now, m.now)
		}
		require.Zero(t, m.pool.chargedBytes)
		require.Empty(t, m.pool.accounts)
		require.Empty(t, m.pool.waiting)
	})
}

func TestWindowQueuesFewChunksOnlyOnAShortPath(t *testing.T) {
	const chunkBytes, bytesPerSecond = 4 * units.MiB, 1e9
	grantWindow := func(wireTime time.Duration) units.Bytes {
		pool := newCreditPool(16*units.GiB, false)
		sink := recordingSink{}
		pool.openLane(accountKey{"a1", 1}, laneParameters{chunkBytes, bytesPerSecond, wireTime + transitSlack}, sink)
		return sink[1]
	}
	require.Less(t, grantWindow(2*time.Millisecond), 20*chunkBytes)
	require.Equal(t, 650*units.MB+2*chunkBytes, grantWindow(400*time.Millisecond))
}

func TestDestinationWindowCoversTheMeasuredCommit(t *testing.T) {
	const chunkBytes, rate, roundTripTime = 4 * units.MiB, units.Gbps(100), 200 * time.Millisecond
	interval := units.ConvertSeconds(float64(chunkBytes) / rate.BytesPerSecond())
	for _, commitTime := range []time.Duration{time.Millisecond, 450 * time.Millisecond, 6 * time.Second} {
		pool := newCreditPool(units.TiB, false)
		pool.isDestination = true
		key, sink := accountKey{"a1", 1}, recordingSink{}
		pool.openLane(key, laneParameters{chunkBytes, rate.BytesPerSecond(), 2*roundTripTime + transitSlack}, sink)
		// A chunk arrives one round trip after its credit was granted.
		var arrivalTimes []time.Time
		var heldCount, releasedCount int
		var peakBytes units.Bytes
		stepCount := int((20*time.Second + 10*commitTime) / interval)
		for step := range 2 * stepCount {
			now := time.Unix(1e9, 0).Add(time.Duration(step) * interval)
			if sink[key.lane] >= chunkBytes {
				sink[key.lane] -= chunkBytes
				arrivalTimes = append(arrivalTimes, now.Add(roundTripTime))
			}
			for ; heldCount < len(arrivalTimes) && !arrivalTimes[heldCount].After(now); heldCount++ {
				require.NoError(t, pool.holdChunk(key, chunkBytes))
			}
			for ; heldCount > 0 && now.Sub(arrivalTimes[0]) >= commitTime; heldCount-- {
				pool.releaseChunk(key, chunkBytes, arrivalTimes[0], now)
				arrivalTimes = arrivalTimes[1:]
				releasedCount += step / stepCount
			}
			if step%int(tickInterval/interval) == 0 {
				pool.rebalanceCredit(now)
			}
			peakBytes = max(peakBytes, pool.chargedBytes)
		}
		require.InEpsilon(t, stepCount, releasedCount, 0.01, "commitTime %v", commitTime)
		require.Less(t, peakBytes, rate.BytesIn(5*roundTripTime+commitTime*5/2), "commitTime %v", commitTime)
	}
}
