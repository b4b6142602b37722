package simulation

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	listTaskLimit = 8
	// A shard's first key takes shardStartTime, and a search for split points splitSearchTime.
	shardStartTime  = 2 * time.Second
	splitSearchTime = 2 * time.Second
	// These are as in package split.
	maxUnrequestedPieceCount = 32
	largePieceFactor         = 16
	// The true size of a piece is between 1/maxPieceError and maxPieceError times the mean that its estimate states.
	maxPieceError = 1.5
)

// A listedShard is the progress of a list task. A key is the number of segments up to it, and a segment's index is its
// position in the dataset plus the first index of its shard.
type listedShard struct {
	// The task has listed position segments of the dataset, and ends at end.
	position   float64
	end        int64
	indexes    shard.IndexRange
	checkpoint *wire.ListCheckpoint
	splitCount int
	// The task waits for startTime, and has found split points at searchEndTime unless that is zero.
	startTime, searchEndTime time.Time
}

func (d *Dataset) getSegment(index uint64) segment { return d.segments[index%shard.IndexSpan] }

func (g *Gateway) startListing(task *wire.ListTask) *listedShard {
	l := &listedShard{
		position:   float64(decodeOrdinal(shard.GetStartCheckpoint(task).GetLastKey())),
		end:        cmp.Or(decodeOrdinal(task.Keys.GetLastKey()), int64(len(g.data.segments))),
		indexes:    shard.IndexRange{First: task.FirstIndex, Limit: task.IndexLimit},
		checkpoint: cmp.Or(task.Checkpoint, &wire.ListCheckpoint{}),
	}
	if g.data.ListedKeysPerSecond > 0 {
		l.startTime = g.s.Now.Add(shardStartTime)
	}
	if task.MergesShards {
		l.end = 0
	}
	return l
}

func (g *Gateway) countRunningShards() (count float64) {
	for _, task := range g.Tasks {
		if task.listing != nil && !g.s.Now.Before(task.listing.startTime) {
			count++
		}
	}
	return count
}

// listingLoad caches what all gateways of a dataset have in common during the step at time.
type listingLoad struct {
	time                  time.Time
	keysPerShardPerSecond float64
	keysPerSegment        float64
}

// computeSegmentsPerStep returns the rate of each running shard of g. A destination with objects lists as many keys.
func (g *Gateway) computeSegmentsPerStep() float64 {
	d, load := g.data, &g.data.listingLoad
	if d.ListedKeysPerSecond == 0 {
		return d.SegmentsPerStep
	}
	if !load.time.Equal(g.s.Now) {
		var shardCount float64
		countsByRegion := map[string]float64{}
		for _, other := range g.s.Provider.Running {
			if other.Launch.JobId == g.Launch.JobId && other.Topology != nil {
				shardCount += other.countRunningShards()
				countsByRegion[other.Region.Name]++
			}
		}
		totalRate := cmp.Or(d.MaxListedKeysPerSecond, shardCount*d.ListedKeysPerSecond)
		for _, region := range g.Assignment.Spec.ListDestinationRegions() {
			if d.Objects[0].UnchangedKeyCount > 0 {
				totalRate = min(totalRate, countsByRegion[region]*d.ListedKeysPerSecond)
			}
		}
		load.time, load.keysPerShardPerSecond = g.s.Now, totalRate/shardCount
	}
	if load.keysPerSegment == 0 {
		load.keysPerSegment = float64(d.countKeys()) / float64(len(d.segments))
	}
	rate := min(load.keysPerShardPerSecond, d.ListedKeysPerSecond/g.countRunningShards())
	return rate * g.s.Conditions.Step.Seconds() / load.keysPerSegment
}

func (g *Gateway) addBatch(batch *wire.ListBatch) {
	g.batchCount++
	batch.Sequence = g.batchCount
	g.batches = append(g.batches, batch)
	g.hasUnreportedChange = true
}

func (g *Gateway) advanceListing(task *Task) *wire.TaskResult {
	data, l := g.data, task.listing
	if data.IsStalled || g.s.Now.Before(l.startTime) || !g.payForRequests(data.ListingStepCost) {
		return nil
	}
	freeCount := maxUncommittedSegmentCount
	for _, batch := range g.batches {
		freeCount -= len(batch.Segments)
	}
	start := uint64(l.position)
	position := min(l.position+min(g.computeSegmentsPerStep(), float64(freeCount)), float64(l.end))
	if !g.requestRestores(task, start, uint64(position)) {
		return nil
	}
	if l.position = position; uint64(l.position) > start {
		g.addBatch(g.buildBatch(task, start))
	}
	if int64(l.position) < l.end {
		g.splitShard(task)
		return nil
	}
	return &wire.TaskResult{CompressionRatioBound: data.CompressionBound, ContentSample: data.Transcoding.buildSample()}
}

// buildBatch lists the segments from start up to the task's position.
func (g *Gateway) buildBatch(task *Task, start uint64) *wire.ListBatch {
	l := task.listing
	checkpoint := proto.CloneOf(l.checkpoint)
	checkpoint.LastKey, checkpoint.NextIndex = encodeOrdinal(int64(l.position)), l.indexes.First+uint64(l.position)
	checkpoint.MaxChunkBytes, checkpoint.Hashed = g.data.MaxChunkBytes, cmp.Or(checkpoint.Hashed, &wire.Volume{})
	batch := &wire.ListBatch{TaskId: task.Id, Checkpoint: checkpoint}
	for index := l.indexes.First + start; index < checkpoint.NextIndex; index++ {
		listed := g.data.listSegment(g.Launch.JobId, index)
		g.describeArchive(task, listed)
		batch.Segments = append(batch.Segments, listed)
		batch.KeyCount += listed.Listed.GetObjects()
		checkpoint.SegmentCount++
		for _, demand := range listed.Demands {
			demand.OverheadBytes = g.boundFramingBytes(&wire.Volume{
				Objects: demand.Payload.Objects + demand.Hashed.GetObjects(), Bytes: demand.Payload.Bytes,
			})
			checkpoint.Hashed.Add(demand.Hashed)
			checkpoint.NeededBytes += demand.Payload.Bytes
			checkpoint.NeededObjects += demand.Payload.Objects
		}
	}
	l.checkpoint = checkpoint
	g.data.ListedKeyCount += batch.KeyCount
	return batch
}

// splitShard divides the rest of a shard unevenly once a search has ended. No split separates an object's segments.
func (g *Gateway) splitShard(task *Task) {
	l, terms := task.listing, task.GetList().SplitTerms
	requestedCount := int(g.splitLimits[task.Id]) - l.splitCount
	switch {
	case g.data.ListedKeysPerSecond == 0 || terms == nil:
		return
	case l.searchEndTime.IsZero() && requestedCount > 0:
		l.searchEndTime = g.s.Now.Add(splitSearchTime)
		return
	case l.searchEndTime.IsZero() || g.s.Now.Before(l.searchEndTime):
		return
	}
	l.searchEndTime = time.Time{}
	remainingCount := float64(l.end) - l.position
	keyCount := int64(remainingCount * g.data.listingLoad.keysPerSegment)
	pieceCount := max(min(int64(requestedCount+1), keyCount/terms.MinKeyCount),
		min(maxUnrequestedPieceCount, keyCount/terms.MinKeyCount/largePieceFactor), 1)
	var bounds []int64
	for i := int64(1); i < min(pieceCount, int64(l.indexes.CountShards())); i++ {
		offset := (g.s.Random.Float64() - 0.5) * (maxPieceError - 1)
		bound := int64(l.position + remainingCount*(float64(i)+offset)/float64(pieceCount))
		for bound = max(bound, int64(l.position)+1); !g.data.segments[bound-1].isFinal(); {
			bound++
		}
		if bound < l.end && !slices.Contains(bounds, bound) {
			bounds = append(bounds, bound)
		}
	}
	split := &wire.ShardSplit{EstimatedKeyCount: keyCount / int64(len(bounds)+1)}
	for i, bound := range bounds {
		split.Points = append(split.Points, &wire.SplitPoint{
			Key: encodeOrdinal(bound), FirstIndex: l.indexes.FindPartStart(i+1, len(bounds)+1),
			EstimatedKeyCount: split.EstimatedKeyCount,
		})
	}
	if len(bounds) > 0 {
		l.end, l.indexes.Limit, l.splitCount = bounds[0], split.Points[0].FirstIndex, l.splitCount+len(bounds)
	}
	g.addBatch(&wire.ListBatch{TaskId: task.Id, Split: split})
}
