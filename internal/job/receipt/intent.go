package receipt

// An intent is a receipt without a destination version. It is durable before its content replaces a key that may have
// a receipt, so hopcopy recognizes its own object if the job ends before the segment's receipts are written.
// See journal/overwrite-intents.md.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const unconfirmedDirectory = "unconfirmed"

// ErrDeletionUndone means that a key which the job has counted as deleted has an object again. Another pass decides on it.
var ErrDeletionUndone = errors.New("a delayed write has restored a deleted copy")

// intentNamePattern captures the start time of an intent file's pass.
var intentNamePattern = regexp.MustCompile(`^` + unconfirmedDirectory + `/(\d{19})-[^/]+$`)

// formatIntentPrefix includes jobID, because jobs whose clock is behind the newest run can have the same passStart.
func formatIntentPrefix(passStart int64, jobID string) string {
	return fmt.Sprintf("%s/%019d-%s-", unconfirmedDirectory, passStart, jobID)
}

func generateIntentName(passStart int64, jobID string) string {
	return formatIntentPrefix(passStart, jobID) + rand.Text()
}

// isIntentPending reports whether intent may be newer than inForce, the receipt of its key.
// A merged or retired run does not record the age of its receipts.
func isIntentPending(intent, inForce locatedReceipt) bool {
	runFields := fileNamePattern.FindStringSubmatch(inForce.fileName)
	isMerged := strings.Trim(runFields[2], "0") != ""
	// A retirement repeats an older receipt, but a deletion has seen that receipt's content in place.
	isRetired := strings.HasSuffix(path.Dir(inForce.fileName), string(RunRetired)) && inForce.State != StateDeleted
	return isMerged || isRetired || intentNamePattern.FindStringSubmatch(intent.fileName)[1] > runFields[1]
}

// readUnconfirmed streams the files of unconfirmedDirectory that isSelected accepts. A lost file counts as empty.
func readUnconfirmed(destination store.Metadata, isSelected func(name string) bool) pipeline.Stream[fileContent] {
	names := listNames(destination, unconfirmedDirectory, isSelected)
	return pipeline.Map(names, checkConcurrency, func(ctx context.Context, name string) (fileContent, error) {
		receipts, err := readFile(ctx, destination, name, Decode)
		if errors.Is(err, ErrLost) {
			err = nil
		}
		return fileContent{name, receipts}, err
	})
}

// ResolveIntents turns each pending intent whose content was published into the receipt of its key, and then deletes
// the intents, except for the files that are the only record of an object.
// The owner calls it once completedPass has verified all objects and all writers are fenced.
// It returns ErrDeletionUndone, after it has stored the receipt, if such content has replaced a copy that jobID deleted.
// A job for some directories rewrites only its own receipts, because other jobs may be reading or merging the other files.
// It keeps each intent file that needs another rewrite, or has a key outside directories.
func ResolveIntents(ctx context.Context, destination store.Store, jobID string, completedPass *wire.Pass,
	directories selection.Directories,
) (mayHaveRewritten bool, _ error) {
	resolver := intentResolver{
		destination:  destination,
		jobID:        jobID,
		directories:  directories,
		isKeptByName: map[string]bool{},
	}
	var names []string
	// Every intent of completedPass has a receipt, so its files need not be read.
	completedPrefix := formatIntentPrefix(completedPass.GetStartUnixNanos(), jobID)
	files := readUnconfirmed(destination, func(name string) bool {
		names = append(names, name)
		return intentNamePattern.MatchString(name) && !strings.HasPrefix(name, completedPrefix)
	})
	batches := pipeline.Batch(files, recordfile.MaxRecords, recordfile.MaxRecords,
		func(file fileContent) int { return len(file.receipts) })
	err := batches(ctx, func(batch []fileContent) error { return resolver.resolveFiles(ctx, batch) })
	mayHaveRewritten = resolver.table != nil
	if err != nil || len(names) == 0 {
		return mayHaveRewritten, err
	}
	if len(resolver.isKeptByName) == 0 && directories.IsWholeRoot() {
		return mayHaveRewritten, destination.DeleteMetadata(ctx, unconfirmedDirectory)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return resolver.isKeptByName[name] })
	return mayHaveRewritten, deleteFiles(ctx, destination, names)
}

// An intentResolver holds the state of ResolveIntents.
type intentResolver struct {
	destination store.Store
	jobID       string
	directories selection.Directories
	// table is nil before the first intent in directories.
	table        *Table
	isKeptByName map[string]bool
}

// findOnlyRecords adds to isKeptByName the file of each of intents, whose keys have no receipt, that has the size and kind
// of the object in place. It reads no content, because every completion repeats it.
func findOnlyRecords(ctx context.Context, destination store.Store, intents []locatedReceipt,
	isKeptByName map[string]bool,
) error {
	isInPlace := make([]bool, len(intents))
	err := pipeline.VisitIndexes(ctx, len(intents), checkConcurrency, func(ctx context.Context, i int) error {
		object, err := destination.Stat(ctx, intents[i].Key)
		isInPlace[i] = err == nil && object.Size == intents[i].Size && object.Kind == intents[i].Kind
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) || store.IsObjectError(err) {
			return nil
		}
		return err
	})
	for i := range intents {
		if isInPlace[i] {
			isKeptByName[intents[i].fileName] = true
		}
	}
	return err
}

func (r *intentResolver) resolveFiles(ctx context.Context, files []fileContent) (err error) {
	destination, isKeptByName := r.destination, r.isKeptByName
	var intents []locatedReceipt
	for _, file := range files {
		for i := range file.receipts {
			if r.directories.ContainsKey(file.receipts[i].Key) {
				intents = append(intents, locatedReceipt{&file.receipts[i], file.name})
			} else {
				isKeptByName[file.name] = true
			}
		}
	}
	if len(intents) == 0 {
		return nil
	}
	if r.table == nil {
		if r.table, err = OpenTable(ctx, destination); err != nil {
			return err
		}
	}
	slices.SortFunc(intents, func(a, b locatedReceipt) int { return strings.Compare(a.Key, b.Key) })
	keys := make([]string, len(intents))
	for i := range intents {
		keys[i] = intents[i].Key
	}
	inForce, err := r.table.locateMatches(ctx, keys, matchAny)
	if err != nil {
		return err
	}
	type pendingIntent struct {
		replacement
		fileName string
	}
	var candidates []pendingIntent
	var unreceipted []locatedReceipt
	for i, intent := range intents {
		if inForce[i].Receipt == nil {
			unreceipted = append(unreceipted, intent)
		} else if isIntentPending(intent, inForce[i]) {
			updated := *intent.Receipt
			if inForce[i].State == StateRemovedAtSource {
				updated.State, updated.Flags = StateRemovedAtSource, updated.Flags|FlagRewritten|inForce[i].Flags&FlagExcluded
			}
			candidates = append(candidates, pendingIntent{replacement{inForce[i], updated}, intent.fileName})
		}
	}
	if err := findOnlyRecords(ctx, destination, unreceipted, isKeptByName); err != nil {
		return err
	}
	rewriter := newRewriter(destination)
	var undoneErr error
	findVersion := func(ctx context.Context, candidate pendingIntent) (_ pendingIntent, err error) {
		candidate.updated.DestinationVersion, err = findPublishedVersion(ctx, destination, candidate.replacement)
		return candidate, err
	}
	err = pipeline.Map(
		pipeline.StreamSlice(candidates),
		checkConcurrency,
		findVersion,
	)(
		ctx,
		func(candidate pendingIntent) error {
			isOwn := strings.Contains(candidate.stored.fileName, "-"+r.jobID+".")
			switch {
			case candidate.updated.DestinationVersion == "":
			case !isOwn && !r.directories.IsWholeRoot():
				isKeptByName[candidate.fileName] = true
			default:
				if isOwn && candidate.stored.State == StateDeleted {
					undoneErr = fmt.Errorf("%w: %q", ErrDeletionUndone, candidate.stored.Key)
				}
				rewriter.addReplacement(ctx, candidate.replacement)
			}
			return nil
		},
	)
	rewriter.flushPending(ctx)
	return cmp.Or(errors.Join(err, rewriter.err), undoneErr)
}

// findPublishedVersion returns the version of the object if it was replaced by the content of candidate.updated, or "".
func findPublishedVersion(ctx context.Context, destination store.Store, candidate replacement) (store.Version, error) {
	object, err := destination.Stat(ctx, candidate.stored.Key)
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) {
		return "", nil
	}
	if err != nil || candidate.stored.MatchesObject(object) {
		return "", err
	}
	if isEdited, err := candidate.updated.HasEditedAttributes(ctx, destination, object); isEdited || err != nil {
		return "", err
	}
	hasher := store.NewHasher(destination, store.HashConcurrency)
	if difference, err := describeDifference(ctx, hasher, object, &candidate.updated); err != nil || difference != "" {
		return "", err
	}
	return object.Version, nil
}
