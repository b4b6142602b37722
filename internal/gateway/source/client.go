package source

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A call is repeated if it was altered in transit or its gateway was stopping or fenced.
// The overlay retries all other failures.
const (
	maxCallAttemptCount = 8
	callRetryDelay      = 100 * time.Millisecond
)

// A destinationClient makes sealed calls to one destination. It implements compare.Destination.
type destinationClient struct {
	index     int
	url       string
	key       *chunk.Key
	network   Network
	emptiness emptinessHint
	locks     lockCache
	// newestRunStart is the last value that an inventory page has reported.
	newestRunStart atomic.Int64
	// nestedRootCount is the highest value that an inventory page has reported.
	nestedRootCount atomic.Int64
}

func (c *destinationClient) InspectObjects(ctx context.Context, request *wire.InspectObjectsRequest,
) (*wire.InspectObjectsResponse, error) {
	reply, err := c.sendCall(ctx, computeAffinity(request.GetSegment()), &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_InspectObjects{InspectObjects: request},
	})
	return reply.GetInspection(), err
}

func (c *destinationClient) ListRemoved(ctx context.Context, request *wire.ListRemovedRequest,
) (*wire.ListRemovedResponse, error) {
	reply, err := c.sendCall(ctx, getShardAffinity(ctx),
		&wire.DestinationRequest{Kind: &wire.DestinationRequest_ListRemoved{ListRemoved: request}})
	return reply.GetRemoved(), err
}

func (c *destinationClient) RecordExpectations(ctx context.Context, request *wire.RecordExpectationsRequest) error {
	_, err := c.sendCall(ctx, getShardAffinity(ctx),
		&wire.DestinationRequest{Kind: &wire.DestinationRequest_RecordExpectations{RecordExpectations: request}})
	return err
}

// A completion is the outcome of one upload at one destination.
type completion struct {
	version store.Version
	digest  checksum.Digest
	err     error
}

func (c *destinationClient) completeUpload(ctx context.Context, request *wire.CompleteUploadRequest) completion {
	reply, err := c.sendCall(ctx, computeAffinity(request.GetUpload().GetKey()), &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_CompleteUpload{CompleteUpload: request},
	})
	if err == nil && (len(reply.GetVersions()) != 1 || len(reply.GetChecksum()) != len(checksum.Digest{})) {
		err = c.annotateError(fmt.Errorf("the completion of an upload returned %d versions and a checksum of %d bytes",
			len(reply.GetVersions()), len(reply.GetChecksum())))
	}
	if err != nil {
		return completion{err: err}
	}
	return completion{version: store.Version(reply.GetVersions()[0]), digest: checksum.Digest(reply.GetChecksum())}
}

func (c *destinationClient) abortUpload(ctx context.Context, upload store.Upload) error {
	reference := chunk.EncodeUpload(upload)
	_, err := c.sendCall(ctx, computeAffinity(reference.GetKey()), &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_AbortUpload{AbortUpload: reference},
	})
	return err
}

func (c *destinationClient) writeReceipts(ctx context.Context, request *wire.WriteReceiptsRequest) error {
	_, err := c.sendCall(ctx, request.GetSegmentIndex(), &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_WriteReceipts{WriteReceipts: request},
	})
	return err
}

// computeAffinity sends a repeated call to the gateway that may still be running it.
func computeAffinity(subject []byte) uint64 { return uint64(crc32.ChecksumIEEE(subject)) }

// listTaskKey is the context key of a wire.ListTask, whose unlisted destinations get no call and hold nothing.
type listTaskKey struct{}

// getListTask returns nil outside a listing.
func getListTask(ctx context.Context) *wire.ListTask {
	task, _ := ctx.Value(listTaskKey{}).(*wire.ListTask)
	return task
}

// getShardAffinity sends the calls of one shard to the gateway that scans its keys.
func getShardAffinity(ctx context.Context) uint64 { return getListTask(ctx).GetFirstIndex() }

// sendCall returns the destination's reply, and the store error in it with its class.
func (c *destinationClient) sendCall(ctx context.Context, affinity uint64, request *wire.DestinationRequest,
) (*wire.DestinationReply, error) {
	if getListTask(ctx).GetUnlistedMask()&(1<<c.index) != 0 {
		return &wire.DestinationReply{
			Inventory: &wire.ListInventoryResponse{}, Removed: &wire.ListRemovedResponse{},
		}, nil
	}
	request.Token = getAttachedToken(ctx)
	sealed, requestID, err := c.key.SealCall(c.index, request)
	if err != nil {
		return nil, err
	}
	for attempt := uint64(0); ; attempt++ {
		var reply *wire.DestinationReply
		sealedReply, err := c.network.Call(ctx, c.index, affinity+attempt, sealed)
		if _, isRemote := errors.AsType[*overlay.RemoteError](err); isRemote {
			err = outcome.WithClass(outcome.Rejected, c.annotateError(err))
		} else if err == nil {
			reply, err = c.openReply(requestID, sealedReply)
		}
		if err == nil || outcome.ClassifyError(err) != outcome.Rejected || attempt+1 == maxCallAttemptCount {
			return reply, err
		}
		if err := concurrent.Sleep(ctx, time.Duration(attempt)*callRetryDelay); err != nil {
			return nil, err
		}
	}
}

// openReply returns chunk.ErrInvalid unless sealed is this destination's reply to requestID.
func (c *destinationClient) openReply(requestID chunk.ID, sealed []byte) (*wire.DestinationReply, error) {
	reply := &wire.DestinationReply{}
	if err := c.key.OpenReply(c.index, requestID, sealed, reply); err != nil {
		return nil, outcome.WithClass(outcome.Rejected, c.annotateError(err))
	}
	return reply, c.decodeError(reply.GetError())
}

func (c *destinationClient) decodeError(encoded *wire.DestinationError) error {
	if encoded == nil {
		return nil
	}
	return c.annotateError(outcome.DecodeError(encoded))
}

func (c *destinationClient) annotateError(err error) error {
	return outcome.WithDestination(c.index, fmt.Errorf("destination %s: %w", c.url, err))
}
