package report

import (
	"cmp"
	"context"
	"fmt"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A proof is what the sender's record says of one key at one destination.
type proof struct {
	// delivery is that of the listed version, or of any version if the destination is to lose the key. Its Key is empty
	// if there is none.
	delivery receipt.Receipt
	// deletionSeconds is when the reported job deleted the copy, or zero.
	deletionSeconds int64
	// unconfirmedVersion, unless it is empty, is a source version that may have replaced each older delivery.
	unconfirmedVersion store.Version
}

func (p *proof) hasChecksum() bool { return p.delivery.Checksum != checksum.Digest{} }

func describeHistoryCommand(job *hopcopyv1.Job) string {
	return fmt.Sprintf("; \"hopcopy history '**' --job %s\" needs no destination", job.GetId())
}

// isRemoved reports whether the entry describes a copy that the source no longer delivers to this destination.
func (d destination) isRemoved(entry *manifest.Entry) bool {
	return d.getPlannedStatus(entry).IsRemoval()
}

// needsEarlierProof reports whether the files of earlier jobs may add to what the job's own have proved.
func (d destination) needsEarlierProof(entry *manifest.Entry, known *proof) bool {
	return !known.hasChecksum() &&
		(known.delivery.Key != "" || d.isRemoved(entry) || d.getPlannedStatus(entry) == StatusUnchanged)
}

// lookupProofs returns the proofs of entries, indexed like destinations and then like entries.
func lookupProofs(ctx context.Context, record *history.Index, destinations []destination, entries []manifest.Entry,
) ([][]proof, error) {
	proofs := make([][]proof, len(destinations))
	for index := range proofs {
		proofs[index] = make([]proof, len(entries))
	}
	type needFunc func(destination, *manifest.Entry, *proof) bool
	runLookup := func(isSelected func(string, time.Time) bool, isNeeded needFunc) error {
		isOpen := func(entryIndex int) bool {
			for index, target := range destinations {
				if isNeeded(target, &entries[entryIndex], &proofs[index][entryIndex]) {
					return true
				}
			}
			return false
		}
		lookup := history.Lookup{IsSelected: isSelected}
		var entryIndexes []int
		for i := range entries {
			if isOpen(i) {
				lookup.Keys, entryIndexes = append(lookup.Keys, entries[i].Key), append(entryIndexes, i)
			}
		}
		lookup.Visit = func(keyIndex int, match history.Match) bool {
			i := entryIndexes[keyIndex]
			for index, target := range destinations {
				if isNeeded(target, &entries[i], &proofs[index][i]) {
					target.addMatch(&entries[i], match, &proofs[index][i])
				}
			}
			return !isOpen(i)
		}
		return record.RunLookup(ctx, lookup)
	}
	if len(destinations) == 0 {
		return proofs, nil
	}
	job := destinations[0].job
	err := runLookup(func(jobID string, _ time.Time) bool { return jobID == job.GetId() },
		func(d destination, entry *manifest.Entry, known *proof) bool {
			status := d.getPlannedStatus(entry)
			return status != "" && status != StatusUnchanged && !known.hasChecksum()
		})
	if err != nil {
		return nil, err
	}
	endTime := job.GetSubmitTime().AsTime().Add(units.ConvertSeconds(job.GetElapsedSeconds()))
	return proofs, runLookup(
		func(jobID string, writeTime time.Time) bool { return jobID != job.GetId() && !writeTime.After(endTime) },
		destination.needsEarlierProof)
}

// addMatch adds an entry of the record to known, which has the newer ones.
func (d destination) addMatch(entry *manifest.Entry, match history.Match, known *proof) {
	own := history.DescribeDestination(d.job.GetSpec().GetDestinations()[d.index])
	isSelectedVersion := entry.Version == match.Version || entry.Version.Extends(match.Version)
	if d.isRemoved(entry) {
		isSelectedVersion = known.unconfirmedVersion == "" || known.unconfirmedVersion == match.Version
	}
	switch outcome, isFound := match.FindOutcome(own); {
	case !isFound:
	case outcome.Change == history.Deleted && match.Job.ID == d.job.GetId():
		known.deletionSeconds = match.Time.Unix()
	case outcome.Change == history.UnconfirmedCopy:
		known.unconfirmedVersion = cmp.Or(known.unconfirmedVersion, match.Version)
	case outcome.Change.IsDelivery() && isSelectedVersion && known.delivery.Key == "":
		known.delivery = match.BuildReceipt(outcome)
	}
	if known.delivery.Key != "" && known.delivery.SourceVersion == match.Version {
		known.delivery.Checksum = match.Checksum
	}
}

// hasLostReceipts reports whether the status counts receipts of the job, of which the destination has none.
func (d destination) hasLostReceipts() bool {
	progress := d.job.GetDestinations()
	if d.index >= len(progress) || len(d.own.CountFiles()) > 0 {
		return false
	}
	counts := progress[d.index].GetCounts()
	return counts.GetCopied()+counts.GetReused()+counts.GetAdopted()+counts.GetDeleted() > 0
}

// applyProof gives stored, the destination's receipt of entry, the sender's checksum and time. It replaces a receipt
// that is missing. The record precedes the receipts, so without isFinal it settles no key that awaits one.
func (d destination) applyProof(entry *manifest.Entry, known *proof, stored *receipt.Receipt, isFinal bool) {
	planned := entry.Decisions[d.index]
	switch {
	case stored.Key != "":
		if known.hasChecksum() && stored.SourceVersion == known.delivery.SourceVersion {
			stored.Size, stored.Checksum = known.delivery.Size, known.delivery.Checksum
			if stored.State == receipt.StateDelivered {
				stored.UnixSeconds = known.delivery.UnixSeconds
			}
		}
	case d.isRemoved(entry) && known.deletionSeconds != 0 && (isFinal || planned.Reason == decision.DeletedCopy):
		*stored = known.delivery
		stored.Key, stored.State, stored.UnixSeconds = entry.Key, receipt.StateDeleted, known.deletionSeconds
	case known.delivery.Key != "" && planned.Action != decision.Fail && (isFinal || !awaitsReceipt(planned)):
		*stored = known.delivery
	}
}
