package coordinator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// witnessDirectory holds two empty files for the newest term: SEQUENCE, and SEQUENCE.IDENTITY with the identity that the
// store gave the first. A restore from a backup creates the files again, which changes that identity.
const witnessDirectory = "witnesses"

// markWitnessDirectory holds such a pair for the newest spend marks. A restore that skips unchanged files
// keeps the term's witness if the backup is of that term. A slow backup may miss this one, so both are needed.
const markWitnessDirectory = "mark-witnesses"

const markWitnessInterval = time.Second

// The requests that write a witness to a bucket, identify it, and delete the previous pair.
const (
	witnessWriteCount = 2
	witnessReadCount  = 5
)

// checkedWitnessKeyPrefix starts the keys of checkOnce in the replicated state.
const checkedWitnessKeyPrefix = "checked/"

var witnessNamePattern = regexp.MustCompile(`^([^/]+/[0-9]{19})(?:\.([0-9a-f]+))?$`)

// A workStoreWitness reveals that the work store has been restored. See journal/bug-126-work-store-rolled-back.md.
type workStoreWitness struct {
	work workStore
	url  string
	// directory is witnessDirectory or markWitnessDirectory.
	directory string
	// earlierNames are the files that checkForRestore found, or that replaceWitness wrote.
	earlierNames []string
}

// identifyFile returns "" if the store cannot identify the file.
func (w *workStoreWitness) identifyFile(ctx context.Context, name string) (identity string, err error) {
	if opened, isBucket := w.work.Store.(*bucket.Store); isBucket {
		identity, err = opened.IdentifyMetadata(ctx, name)
	} else if directory, isDirectory := storeurl.GetDirectory(w.url); isDirectory {
		identity = local.IdentifyMetadata(directory, name)
	}
	return fmt.Sprintf("%x", identity), err
}

// isSameIdentity compares two results of identifyFile.
func (w *workStoreWitness) isSameIdentity(a, b string) bool {
	first, firstErr := hex.DecodeString(a)
	second, secondErr := hex.DecodeString(b)
	_, isDirectory := storeurl.GetDirectory(w.url)
	return a == b ||
		isDirectory && firstErr == nil && secondErr == nil && local.IsSameIdentity(string(first), string(second))
}

// checkForRestore reports whether a witness of an earlier term has been created again. Delayed requests can
// create one again after its deletion, so one up to checkedName does not count while a later one is intact.
func (w *workStoreWitness) checkForRestore(ctx context.Context, checkedName string) (isRestored bool, _ error) {
	var hasCheckedMismatch, hasIntactSuccessor bool
	var newestIntactName, newestMismatchName string
	for name, err := range w.work.ListMetadata(ctx, w.directory) {
		if err != nil {
			return false, err
		}
		match := witnessNamePattern.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		w.earlierNames = append(w.earlierNames, name)
		if recorded := match[2]; recorded != "" {
			identity, err := w.identifyFile(ctx, match[1])
			if err != nil {
				return false, err
			}
			switch isChecked := match[1] <= checkedName; {
			case identity == "":
			case w.isSameIdentity(identity, recorded):
				hasIntactSuccessor = hasIntactSuccessor || !isChecked
				newestIntactName = max(newestIntactName, match[1])
			case w.isMarkWitnessOfBucket():
				newestMismatchName = max(newestMismatchName, match[1])
			case isChecked:
				hasCheckedMismatch = true
			default:
				isRestored = true
			}
		}
	}
	return isRestored || hasCheckedMismatch && !hasIntactSuccessor || newestMismatchName > newestIntactName, nil
}

// isMarkWitnessOfBucket reports whether only the newest witness counts. A delayed request can create one of the same
// term again, and a restore that keeps the newest witness keeps the newest marks too.
func (w *workStoreWitness) isMarkWitnessOfBucket() bool {
	_, isDirectory := storeurl.GetDirectory(w.url)
	return w.directory == markWitnessDirectory && !isDirectory
}

// checkOnce is checkForRestore with the highest name that an earlier term has found, which it then raises.
func (w *workStoreWitness) checkOnce(ctx context.Context, term replicated.Term) (isRestored bool, _ error) {
	key := checkedWitnessKeyPrefix + w.directory
	var checkedName string
	err := term.LoadState(ctx, key, func(_ string, value []byte) error {
		checkedName = string(value)
		return nil
	})
	if err == nil {
		isRestored, err = w.checkForRestore(ctx, checkedName)
	}
	if err != nil || len(w.earlierNames) == 0 {
		return isRestored, err
	}
	// The effects of a restore may be committed after this, because only then does the term write a later witness.
	checkedName = max(checkedName, slices.Max(w.earlierNames))
	return isRestored, term.CommitWrites(ctx, []replicated.Write{{Key: key, Value: []byte(checkedName)}})
}

// replaceWitness removes the evidence of a restore, so the effects of checkForRestore must be committed before it.
// Each term has a new witness, so that a restore that skips unchanged files also has to create an earlier one again.
func (w *workStoreWitness) replaceWitness(ctx context.Context, sequence uint64) error {
	name := fmt.Sprintf("%s/%019d", w.directory, sequence)
	var identity string
	// The write is conditional, so that a delayed attempt cannot change the identity. ErrExists means that one has succeeded.
	err := w.work.CreateMetadata(ctx, name, nil)
	if err == nil || errors.Is(err, store.ErrExists) {
		identity, err = w.identifyFile(ctx, name)
	}
	if identity != "" {
		err = w.work.WriteMetadata(ctx, name+"."+identity, nil)
	}
	remainingNames := []string{name}
	if identity != "" {
		remainingNames = append(remainingNames, name+"."+identity)
	}
	for _, earlier := range w.earlierNames {
		if slices.Contains(remainingNames, earlier) {
			continue // An earlier attempt has written it.
		}
		// A file whose deletion is not prepaid is left to the next term.
		if deleteErr := w.work.DeleteMetadata(ctx, earlier); deleteErr != nil && !errors.Is(deleteErr, errNotPrepaid) {
			err = errors.Join(err, deleteErr)
			remainingNames = append(remainingNames, earlier)
		}
	}
	w.earlierNames = remainingNames
	return err
}

// checkWitnesses reports whether the work store has been restored. It replaces the witnesses after the term's first commit.
func (l *leader) checkWitnesses() (isRestored bool, _ error) {
	for _, directory := range []string{witnessDirectory, markWitnessDirectory} {
		witness := &workStoreWitness{work: l.work, url: l.config.Machine.WorkStoreURL, directory: directory}
		isCreatedAgain, err := witness.checkOnce(l.ctx, l.term)
		if err != nil {
			return false, err
		}
		isRestored = isRestored || isCreatedAgain
		l.commitCallbacks = append(l.commitCallbacks, func() {
			l.workers.Go(func() {
				switch {
				case directory == witnessDirectory:
					l.writeFirstWitness(witness)
				case l.hasDirectoryWorkStore():
					l.renewMarkWitness(witness)
				default:
					l.renewPrepaidMarkWitness(witness)
				}
			})
		})
	}
	return isRestored, nil
}

// tryReplaceWitness logs the error of replaceWitness, and reports whether there was none.
func (l *leader) tryReplaceWitness(ctx context.Context, witness *workStoreWitness, sequence uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	err := witness.replaceWitness(ctx, sequence)
	if err != nil && l.ctx.Err() == nil {
		l.config.Logger.Warn("replacing the witness in the work store failed", "directory", witness.directory, "error", err)
	}
	return err == nil
}

// writeFirstWitness doubles its retry delay without a limit, because no job pays for its requests. A term without a
// claim does not retry, because it ends before it confirms a mark.
func (l *leader) writeFirstWitness(witness *workStoreWitness) {
	for delay := markWitnessInterval; !l.tryReplaceWitness(l.ctx, witness, l.claim.sequence); delay *= 2 {
		if !l.claim.isExclusive || concurrent.Sleep(l.ctx, delay) != nil {
			return
		}
	}
}

// renewPrepaidMarkWitness is renewMarkWitness for a bucket. After the first witness, it uses only l.spareRequests.
func (l *leader) renewPrepaidMarkWitness(witness *workStoreWitness) {
	l.writeFirstWitness(witness)
	spare := &l.spareRequests
	for sequence := l.claim.sequence + 1; concurrent.Sleep(l.ctx, markWitnessInterval) == nil; sequence++ {
		if spare.writeCount.Load() < witnessWriteCount || spare.readCount.Load() < witnessReadCount ||
			!l.hasUnwitnessedMark.Swap(false) {
			continue
		}
		spare.writeCount.Add(-witnessWriteCount)
		spare.readCount.Add(-witnessReadCount)
		ctx, allowance := withAllowance(l.ctx, witnessWriteCount, witnessReadCount)
		if !l.tryReplaceWitness(ctx, witness, sequence) {
			l.hasUnwitnessedMark.Store(true)
		}
		spare.addRemainder(allowance)
	}
}

// renewMarkWitness replaces witness at the start of the term, and after each interval in which a mark was written.
func (l *leader) renewMarkWitness(witness *workStoreWitness) {
	l.hasUnwitnessedMark.Store(true)
	for sequence := l.claim.sequence; l.ctx.Err() == nil; {
		if l.hasUnwitnessedMark.Swap(false) {
			l.tryReplaceWitness(l.ctx, witness, sequence)
			sequence++
		}
		_ = concurrent.Sleep(l.ctx, markWitnessInterval) // The loop condition checks the context.
	}
}
