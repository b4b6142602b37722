package destination

import (
	"context"
	"errors"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// HandleCall executes a sealed DestinationRequest and returns its sealed reply.
// An error means that the call must be repeated; store errors are part of the reply.
func (d *Destination) HandleCall(ctx context.Context, sealed []byte) ([]byte, error) {
	request := &wire.DestinationRequest{}
	reply := &wire.DestinationReply{}
	requestID, err := d.config.Key.OpenCall(d.config.Index, sealed, request)
	if err != nil {
		return nil, err
	}
	err = d.runRequest(ctx, request.GetToken(),
		func(ctx context.Context) error { return d.executeCall(ctx, request, reply) })
	return d.sealReply(ctx, requestID, reply, err)
}

func (d *Destination) executeCall(
	ctx context.Context, request *wire.DestinationRequest, reply *wire.DestinationReply,
) error {
	target, err := d.config.GetStore()
	if err != nil {
		return err
	}
	pass := request.GetToken().GetPass()
	switch kind := request.GetKind().(type) {
	case *wire.DestinationRequest_ListInventory:
		reply.Inventory, err = d.listInventory(ctx, target, kind.ListInventory)
	case *wire.DestinationRequest_ListRemoved:
		reply.Removed, err = d.getInventoryServer(target).ListRemoved(ctx, kind.ListRemoved)
	case *wire.DestinationRequest_SplitKeys:
		reply.KeyPieces, err = d.splitKeys(ctx, target, kind.SplitKeys)
	case *wire.DestinationRequest_RetireReceipts:
		if err = d.retireReceipts(ctx, target, pass, kind.RetireReceipts); err == nil {
			reply.ObjectErrors, err = d.findRefusedWithdrawals(ctx, target, pass, kind.RetireReceipts)
		}
		if err == nil {
			err = d.describeRetirements(ctx, target, pass, kind.RetireReceipts, reply)
		}
	case *wire.DestinationRequest_WithdrawSiblings:
		reply.ObjectErrors, err = d.withdrawSiblings(ctx, target, pass, kind.WithdrawSiblings)
	case *wire.DestinationRequest_ListLocks:
		err = d.listLocks(ctx, target, pass, reply)
	case *wire.DestinationRequest_RecordExpectations:
		err = d.recordExpectations(ctx, target, pass, kind.RecordExpectations)
	case *wire.DestinationRequest_InspectObjects:
		reply.Inspection, err = d.inspectObjects(ctx, target, pass, kind.InspectObjects)
	case *wire.DestinationRequest_CompleteUpload:
		err = d.completeUpload(ctx, pass, kind.CompleteUpload, reply)
	case *wire.DestinationRequest_AbortUpload:
		err = d.writers.useWriter(ctx, func(writer store.Writer) error {
			return writer.AbortUpload(ctx, chunk.DecodeUpload(kind.AbortUpload))
		})
	case *wire.DestinationRequest_WriteReceipts:
		reply.Counts, err = d.decodeAndWriteReceipts(ctx, target, pass, kind.WriteReceipts)
	case *wire.DestinationRequest_MatchSizes:
		reply.MatchingSizes, err = d.getCatalog(target).MatchSizes(ctx, kind.MatchSizes)
	case *wire.DestinationRequest_MatchSample:
		reply.MatchingObjects, err = d.getCatalog(target).MatchSample(ctx, kind.MatchSample)
	case *wire.DestinationRequest_CopyObject:
		err = d.copyObject(ctx, target, pass, kind.CopyObject, reply)
	case *wire.DestinationRequest_SetModeAndTime:
		err = d.setModeAndTime(ctx, target, kind.SetModeAndTime, reply)
	case *wire.DestinationRequest_CreateIdentity:
		_, err = identity.IdentifyDestination(ctx, target, d.config.JobID)
	case *wire.DestinationRequest_ProbeDirectories:
		reply.ProbedDirectories, err = d.probeDirectories(ctx, kind.ProbeDirectories)
	case *wire.DestinationRequest_RecordMount:
		err = d.recordListedMount(ctx, target, pass.GetNumber(), kind.RecordMount)
	default:
		err = outcome.WithClass(outcome.Fatal, errors.New("unknown request kind; the gateways run different versions"))
	}
	return err
}

func (d *Destination) listInventory(ctx context.Context, target store.Store, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	if err := d.prepareListingOnce(ctx, target, request.GetSalt()); err != nil {
		return nil, err
	}
	page, err := d.getInventoryServer(target).ListInventory(ctx, request)
	hasOtherRoots := false
	if err == nil && d.policy.DeliversOnce {
		hasOtherRoots, err = d.hasOtherRoots(ctx)
	}
	if nestedRootCount := d.nestedRootCount.Load(); err == nil && (hasOtherRoots || nestedRootCount > 0) {
		page = proto.CloneOf(page)
		page.HasOtherRoots, page.NestedRootCount = hasOtherRoots, nestedRootCount
	}
	return page, err
}

// A listingPreparation is shared by the calls of one list task, and by the gateway's own sample for it.
type listingPreparation struct {
	mutex  concurrent.IOMutex
	isDone bool
}

func (d *Destination) prepareListingOnce(ctx context.Context, target store.Store, salt uint64) (err error) {
	stored, _ := d.listingSalts.LoadOrStore(salt, &listingPreparation{})
	preparation := stored.(*listingPreparation)
	preparation.mutex.Lock()
	defer preparation.mutex.Unlock()
	if !preparation.isDone {
		err = d.prepareListing(ctx, target)
		preparation.isDone = err == nil
	}
	return err
}

func (d *Destination) splitKeys(ctx context.Context, target store.Store, request *wire.SplitKeysRequest,
) (encoded []*wire.KeyPiece, _ error) {
	table, err := d.getInventoryServer(target).GetRangeTable(ctx)
	if err != nil {
		return nil, err
	}
	pieces, err := table.SplitRange(ctx, shard.DecodeRange(request.GetKeys()), int(request.GetMaxPieceCount()))
	for _, piece := range pieces {
		encoded = append(
			encoded,
			&wire.KeyPiece{LastKey: []byte(piece.Keys.LastKey), EstimatedKeyCount: piece.EstimatedKeyCount},
		)
	}
	return encoded, err
}

func (d *Destination) inspectObjects(
	ctx context.Context, target store.Store, pass *wire.Pass, request *wire.InspectObjectsRequest,
) (response *wire.InspectObjectsResponse, err error) {
	if request.GetLayout() == nil {
		response, err = d.getInventoryServer(target).InspectObjects(ctx, request)
		for _, object := range response.GetObjects() {
			if object.Failure != "" {
				object.Failure = d.annotateError(errors.New(object.Failure)).Error()
			}
		}
		return response, err
	}
	request.PassStartUnixNanos = pass.GetStartUnixNanos()
	// The transfer has started, so the answer stays valid only if lost gateways are fenced first.
	err = d.writers.useWriter(ctx, func(store.Writer) (err error) {
		response, err = d.getInventoryServer(target).InspectObjects(ctx, request)
		return err
	})
	return response, err
}

func (d *Destination) getInventoryServer(target store.Store) *compare.InventoryServer {
	d.inventoryServerMutex.Lock()
	defer d.inventoryServerMutex.Unlock()
	if d.inventoryServer == nil {
		policy := d.policy
		policy.ObserveReceipt = func(stored *receipt.Receipt) { d.getCatalog(target).AddReceipt(stored) }
		d.inventoryServer = compare.NewInventoryServer(target, policy, d.config.MemoryLimit, d.listParts)
	}
	d.inventoryServer.SetPass(d.tokens.getTopology().GetPass())
	return d.inventoryServer
}

func (d *Destination) listParts(ctx context.Context, upload store.Upload) (parts []store.Part, err error) {
	err = d.writers.useWriter(ctx, func(writer store.Writer) (err error) {
		parts, err = writer.ListParts(ctx, upload)
		return err
	})
	return parts, err
}

var receiptBuffers = pipeline.NewSharedBufferPool[receipt.Receipt]()

// decodeAndWriteReceipts waits for memory first, because the requests of all sources may queue at one gateway.
func (d *Destination) decodeAndWriteReceipts(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.WriteReceiptsRequest,
) (*hopcopyv1.ObjectCounts, error) {
	// expansionFactor approximates the size of decoded receipts and their checksum list, per encoded byte.
	const expansionFactor = 16
	release, err := d.reserveMemory(ctx, expansionFactor*units.Bytes(len(request.GetReceipts())))
	if err != nil {
		return nil, err
	}
	defer release()
	receipts, err := receipt.DecodeWithPool(request.GetReceipts(), receiptBuffers)
	if err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	defer receiptBuffers.ReleaseBuffer(receipts)
	if !request.GetIsPartial() {
		return nil, d.writeReceipts(ctx, target, pass, request, receipts)
	}
	if receipts, err = addEarlierReceipts(ctx, target, d.identifyReceiptFile(pass, request), receipts); err != nil {
		return nil, err
	}
	request.Receipts = receipt.Encode(receipts)
	return receipt.CountReceipts(receipts), d.writeReceipts(ctx, target, pass, request, receipts)
}

// writeReceipts stores request.Receipts, which encodes receipts.
func (d *Destination) writeReceipts(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.WriteReceiptsRequest, receipts []receipt.Receipt,
) error {
	keys := make([]string, len(receipts))
	for i := range receipts {
		keys[i] = receipts[i].Key
	}
	id := d.identifyReceiptFile(pass, request)
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		if err := d.checkObjectsAfterLoss(ctx, target, keys); err != nil {
			return err
		}
		if syncer, isSupported := writer.(store.ObjectSyncer); isSupported && request.GetHasAdoptedObjects() {
			if err := syncer.SyncObjects(ctx, keys); err != nil {
				return err
			}
		}
		if err := d.recordReceiptMounts(ctx, target, writer, pass.GetNumber(), request.GetMountNames()); err != nil {
			return err
		}
		fenced := store.FenceMetadata(target, writer)
		if err := receipt.WriteEncodedFile(ctx, fenced, id, receipts, request.GetReceipts()); err != nil {
			return err
		}
		return d.checkOldestObjects(ctx, target, pass.GetNumber(), string(request.GetOldestKey()))
	})
}

func (d *Destination) identifyReceiptFile(pass *wire.Pass, request *wire.WriteReceiptsRequest) receipt.FileID {
	return receipt.FileID{
		JobID:        d.config.JobID,
		Pass:         pass,
		SegmentIndex: request.GetSegmentIndex(),
		Run:          receipt.RunSuffix(request.GetRunSuffix()),
	}
}
