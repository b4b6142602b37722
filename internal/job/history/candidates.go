package history

// A task writes its outcomes and then deletes its intent, so one of the two always exists. A listing or a read that
// lacks the intent therefore proves that each later listing has the outcomes.

import (
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A candidateLister finds the files of one search in one work store, in which tasks may be ending.
type candidateLister struct {
	search *Search
	work   store.Metadata
	// initialFiles holds, by name, the files that the search reads anyway.
	initialFiles map[string]storedFile

	mutex concurrent.IOMutex
	// previous and latest are the last two listings.
	previous, latest []storedFile
}

// A candidate is one of the initial files of its lister.
type candidate struct {
	storedFile
	lister *candidateLister
}

func (l *candidateLister) listAgain(ctx context.Context) error {
	files, err := l.search.listCandidates(ctx, l.work)
	if err == nil {
		l.previous, l.latest = l.latest, files
	}
	return err
}

// listInitialFiles lists twice, because one listing may lack both the intent and the outcomes of a task that ends.
func (l *candidateLister) listInitialFiles(ctx context.Context) (candidates []candidate, _ error) {
	l.initialFiles = map[string]storedFile{}
	for range 2 {
		if err := l.listAgain(ctx); err != nil {
			return nil, err
		}
		for _, stored := range l.latest {
			if _, exists := l.initialFiles[stored.name]; !exists {
				l.initialFiles[stored.name] = stored
				candidates = append(candidates, candidate{stored, l})
			}
		}
	}
	return candidates, nil
}

// listSuccessors returns the files that may hold the outcomes of a deleted intent, except the initial ones.
// All intents that have ended by then share two further listings.
func (l *candidateLister) listSuccessors(ctx context.Context, intent *fileName) (successors []storedFile, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isIntent := func(stored storedFile) bool { return stored.name == intent.name }
	for range 2 {
		if !slices.ContainsFunc(l.previous, isIntent) && !slices.ContainsFunc(l.latest, isIntent) {
			break
		}
		if err := l.listAgain(ctx); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(l.latest, isIntent) {
		return nil, errors.New("the work store still lists it")
	}
	for _, stored := range l.latest {
		if _, isInitial := l.initialFiles[stored.name]; !isInitial && stored.jobID == intent.jobID &&
			!stored.endsBefore(intent.lowerBound) && !intent.endsBefore(stored.lowerBound) {
			successors = append(successors, stored)
		}
	}
	return successors, nil
}

// readCurrentFiles returns the file or, if it is an intent that has been deleted, the newer files of its job. It reduces
// those to the intent's range of keys, which the search has not passed yet.
func (c candidate) readCurrentFiles(ctx context.Context) (files []*file, _ error) {
	f, readErr := c.readFile(ctx)
	if readErr == nil {
		return []*file{f}, nil
	} else if !errors.Is(readErr, store.ErrNotFound) {
		return nil, readErr
	}
	successors, err := c.lister.listSuccessors(ctx, c.fileName)
	if err != nil {
		return nil, errors.Join(readErr, err)
	}
	for _, stored := range successors {
		if f, err = stored.readFile(ctx); errors.Is(err, store.ErrNotFound) {
			continue // That task has begun and ended during the search.
		} else if err != nil {
			return files, err
		}
		f.entries = slices.DeleteFunc(f.entries, func(e Entry) bool { return e.Key < c.lowerBound || c.endsBefore(e.Key) })
		files = append(files, f)
	}
	return files, nil
}
