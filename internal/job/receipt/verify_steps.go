package receipt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ListMeasureSteps returns the steps that total the receipts of all deliveries. They read no content.
// They follow those of ListSearchSteps.
func (r *TreeRun) ListMeasureSteps() (steps []*scan.Step) {
	for _, prefix := range r.listPrefixes() {
		steps = append(steps, deliveryCheck{r, prefix}.buildTableStep(0, deliveryCheck.measureSlice))
	}
	return append(steps, &scan.Step{EndsTask: true, Run: func(context.Context) error {
		r.State.IsMeasured = true
		return nil
	}})
}

// ListVerifySteps returns the steps that check each delivery against its receipts. A key that the jobs of several
// deliveries have written or deleted must match the newest of their receipts. They follow those of ListSearchSteps.
func (r *TreeRun) ListVerifySteps() (steps []*scan.Step) {
	for _, prefix := range r.listPrefixes() {
		c := deliveryCheck{r, prefix}
		steps = append(
			steps,
			c.buildStep(
				c.readMarker,
			),
			c.buildTableStep(r.Scope.computeKeysPerByte(), deliveryCheck.verifySlice),
			c.buildRecordStep(),
			c.buildStep(c.conclude),
		)
	}
	return steps
}

// A deliveryCheck holds the steps of the delivery at prefix.
type deliveryCheck struct {
	*TreeRun
	prefix string
}

func (c deliveryCheck) useDelivery(ctx context.Context, use func(*openDelivery) error) error {
	d, err := c.openDelivery(ctx, c.prefix)
	if err != nil {
		return err
	}
	return annotateError(c.prefix, use(d))
}

func (c deliveryCheck) buildStep(run func(context.Context, *openDelivery) error) *scan.Step {
	return &scan.Step{Run: func(ctx context.Context) error {
		return c.useDelivery(ctx, func(d *openDelivery) error { return run(ctx, d) })
	}}
}

// buildTableStep returns a step whose keys are those of the delivery's receipts.
func (c deliveryCheck) buildTableStep(
	keysPerByte float64, process func(deliveryCheck, context.Context, *openDelivery, *Table, *scan.Slice) error,
) *scan.Step {
	var table *Table
	return &scan.Step{
		Open: func(ctx context.Context) (_ scan.Space, err error) {
			if table, err = c.openTable(ctx, c.prefix); err != nil {
				return nil, err
			}
			table = table.BindStore(table.destination)
			table.keysPerByte = keysPerByte
			return table, nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			return c.useDelivery(ctx, func(d *openDelivery) error { return process(c, ctx, d, table, slice) })
		},
	}
}

func addObject(volume *wire.ReadVolume, size units.Bytes) {
	volume.ObjectCount++
	volume.ByteCount += int64(size)
	volume.RangeCount += max(int64((size+store.HashRangeBytes-1)/store.HashRangeBytes), 1)
}

// measureSlice assumes that all objects of slice have the storage class of the largest.
func (c deliveryCheck) measureSlice(ctx context.Context, d *openDelivery, table *Table, slice *scan.Slice) error {
	total := &wire.ReadVolume{}
	slice.Found.Verify = &wire.VerifyState{Total: total}
	var largest *Receipt
	err := visitLiveReceipts(ctx, table, slice, func(located locatedReceipt) error {
		addObject(total, located.Size)
		if largest == nil || located.Size > largest.Size {
			largest = located.Receipt
		}
		return nil
	})
	if largest != nil && err == nil {
		object, _ := d.Stat(ctx, largest.Key) // The verification reports an object that cannot be read.
		fee := object.Class.ComputeRetrievalFee(total.ObjectCount+total.RangeCount, units.Bytes(total.ByteCount))
		slice.Found.Verify.RetrievalFee = int64(fee)
	}
	return err
}

func (c deliveryCheck) reportLoss(ctx context.Context, name string, cause error) error {
	return c.Report(ctx, c.describeLoss(name, cause))
}

func (c deliveryCheck) describeLoss(name string, cause error) Finding {
	file := Receipt{Key: store.MetadataDirectory + "/" + name}
	return Finding{Prefix: c.prefix, Result: Result{file, StatusCorruptMetadata, cause.Error()}}
}

// readMarker precedes each listing of the receipts that are verified.
func (c deliveryCheck) readMarker(ctx context.Context, d *openDelivery) error {
	c.State.Delivery = &wire.DeliveryCheck{SnapshotId: rand.Uint64()}
	marker, err := ReadMarker(ctx, d.Store)
	if isUndecodable(err) {
		c.State.Delivery.InvalidatesIndex = true
		return c.reportLoss(ctx, markerName, err)
	}
	if marker != nil {
		c.State.Delivery.MarkerJson, err = json.Marshal(marker)
	}
	return err
}

// decodeMarker returns the result of readMarker, which may be nil.
func (c deliveryCheck) decodeMarker() (marker *Marker, err error) {
	if content := c.State.GetDelivery().GetMarkerJson(); len(content) > 0 {
		err = json.Unmarshal(content, &marker)
	}
	return marker, err
}

func (c deliveryCheck) getVerifier(d *openDelivery) (verifier, error) {
	v, err := d.verifier.Load(c.State.GetDelivery().GetSnapshotId(), func() (verifier, error) {
		v := verifier{
			destination: d.Store, hasher: store.NewHasher(d.Store, c.ReaderCount).LimitMemory(c.MemoryLimit),
			objectSlots: make(chan struct{}, c.ReaderCount), scope: c.Scope,
		}
		for _, ancestor := range c.Ancestors {
			v.ancestors = append(v.ancestors, Ancestor{ancestor.RootPrefix + c.prefix, ancestor.Open})
		}
		var err error
		v.marker, err = c.decodeMarker()
		return v, err
	})
	v.findSuccessors = func(ctx context.Context, outdated []Receipt) ([][]Receipt, error) {
		return c.findSuccessors(ctx, c.prefix, outdated)
	}
	return v, err
}

func (c deliveryCheck) verifySlice(ctx context.Context, d *openDelivery, table *Table, slice *scan.Slice) error {
	v, err := c.getVerifier(d)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var losses []Finding
	table = table.BindStore(d.Store)
	table.handleLoss = func(name string, cause error) error {
		mutex.Lock()
		defer mutex.Unlock()
		losses = append(losses, c.describeLoss(name, cause))
		return nil
	}
	found := &wire.VerifyState{Checked: &wire.ReadVolume{}, Delivery: &wire.DeliveryCheck{}}
	slice.Found.Verify = found
	err = v.verifyObjects(table, slice)(ctx, func(verified verification) error {
		addObject(found.Checked, verified.Size)
		if verified.IsBeingWithdrawn() && (verified.Status == StatusMissing || verified.Status == StatusConsumed) {
			return nil
		}
		if verified.Status == StatusAltered && verified.State == StateRemovedAtSource {
			verified.Cause += describeRetirement(&verified.Receipt)
		}
		countResult(found.Delivery, verified.Result)
		finding := Finding{Prefix: c.prefix, Result: verified.Result}
		if verified.isSilent {
			finding.InvalidFileName = verified.fileName
		}
		return c.Report(ctx, finding)
	})
	if err != nil {
		return err
	}
	found.Delivery.InvalidatesIndex = found.Delivery.InvalidatesIndex || len(losses) > 0
	return pipeline.StreamSlice(losses)(ctx, func(loss Finding) error { return c.Report(ctx, loss) })
}

// describeRetirement returns the end of the cause of an altered copy that no job sends again, with its remedy.
func describeRetirement(stored *Receipt) string {
	if stored.Flags&FlagExcluded != 0 {
		return "; the sender has withdrawn the object, so delete this copy"
	}
	return "; the source no longer has the object, so restore it from a backup"
}

// listRecord returns the files of the marker's delivery record, or none if there is nothing to check.
func (c deliveryCheck) listRecord(ctx context.Context, d *openDelivery) (scan.Names, error) {
	marker, err := c.decodeMarker()
	if marker == nil || marker.DeliveryDigest == "" {
		return nil, err
	}
	return d.recordNames.Load(c.State.Delivery.SnapshotId,
		func() (scan.Names, error) { return listRecordedFiles(ctx, d.Store, marker.JobID) })
}

// buildRecordStep returns the step that reads the files of the marker's delivery record. Its keys are their names.
func (c deliveryCheck) buildRecordStep() *scan.Step {
	var names scan.Names
	return &scan.Step{
		Open: func(ctx context.Context) (scan.Space, error) {
			err := c.useDelivery(ctx, func(d *openDelivery) (err error) {
				names, err = c.listRecord(ctx, d)
				return err
			})
			if errors.Is(err, ErrLost) {
				return nil, nil // confirmMarker reports it.
			}
			return names, err
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			return c.useDelivery(ctx, func(d *openDelivery) error {
				err := checkRecordFiles(ctx, d.Store, names, slice)
				if errors.Is(err, ErrLost) {
					slice.Found.Verify = &wire.VerifyState{Delivery: &wire.DeliveryCheck{RecordDamage: []byte(err.Error())}}
					return nil
				}
				return err
			})
		},
	}
}

// confirmMarker returns the marker if the delivery still has it, and reports the loss of what it identifies.
// A job that has started since may have replaced only some objects, and its intents make them count as verified.
func (c deliveryCheck) confirmMarker(ctx context.Context, d *openDelivery, table *Table) (*Marker, error) {
	marker, err := c.decodeMarker()
	if marker == nil {
		return nil, err
	}
	current, err := ReadMarker(ctx, d.Store)
	if current == nil || current.JobID != marker.JobID || !current.CompletionTime.Equal(marker.CompletionTime) {
		return nil, err
	}
	fileCounts := table.CountFiles()
	for _, directory := range slices.Sorted(maps.Keys(marker.ReceiptFileCounts)) {
		if expected := marker.ReceiptFileCounts[directory]; fileCounts[directory] < expected {
			cause := fmt.Errorf("the run has %d receipt files, expected %d", fileCounts[directory], expected)
			if err := c.reportLoss(ctx, directory, cause); err != nil {
				return nil, err
			}
		}
	}
	recordDirectory := formatDeliveryDirectory(marker.JobID)
	if damage := c.State.Delivery.RecordDamage; len(damage) > 0 {
		return marker, c.reportLoss(ctx, recordDirectory, errors.New(string(damage)))
	}
	names, err := c.listRecord(ctx, d)
	if err == nil && marker.DeliveryDigest != "" {
		err = checkRecordDigest(ctx, d.Store, names, marker.DeliveryDigest)
	}
	if errors.Is(err, ErrLost) {
		err = c.reportLoss(ctx, recordDirectory, err)
	}
	return marker, err
}

// conclude reports the delivery's last finding.
func (c deliveryCheck) conclude(ctx context.Context, d *openDelivery) error {
	table, err := c.openTable(ctx, c.prefix)
	if err != nil {
		return err
	}
	totals := c.State.Delivery
	conclusion := &Conclusion{
		Summary: summarizeTotals(c.Scope, totals), DeletesIndex: totals.InvalidatesIndex && table.needsIndex(),
	}
	if conclusion.Marker, err = c.confirmMarker(ctx, d, table); err != nil {
		return err
	}
	if conclusion.Unfinished, err = ListUnfinished(ctx, d.Store); err != nil {
		return err
	}
	if conclusion.Marker != nil {
		conclusion.ReceiptsMissing = max(0, conclusion.Marker.Objects-totals.DeliveredCount)
	} else if c.prefix != "" {
		owner, err := readDocument[Owner](ctx, d.Store, ownerName)
		conclusion.IsUnowned = owner == nil && err == nil
	}
	c.State.Delivery = nil
	return c.Report(ctx, Finding{Prefix: c.prefix, Conclusion: conclusion})
}
