package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/completion"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A completeness describes the best sentinel in or above a directory.
type completeness uint8

const (
	hasNoSentinel completeness = iota
	// hasRecentSentinel means that the listing may lack keys that were written before the sentinel.
	hasRecentSentinel
	hasSentinel
)

// A completionMarker applies Selection.complete_only to consecutive batches. A batch has the sentinels of the
// directories that lie within it, so only those of its first and its last key need a request.
type completionMarker struct {
	*Config
	finder completion.Finder
	// states holds the directories of the current batch whose own sentinels are known.
	states map[string]completeness
	// required holds the directories of Selection.requires_sentinels that the listing has not reached.
	required []string
}

// markIncomplete gives each entry without a settled sentinel in or above its directory the reason of its deferral, which
// classifySource turns into a fact. The entries stay in the listing, so their copies count as neither removed nor excluded.
func (c *Config) markIncomplete(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	if !c.selection.GetCompleteOnly() {
		return batches
	}
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		m := &completionMarker{Config: c, finder: completion.Finder{Source: c.Source, Matcher: &c.matcher}}
		for _, directory := range c.selection.GetDirectories() {
			if c.selection.GetRequiresSentinels() && directory > string(c.Checkpoint.GetLastKey()) {
				m.required = append(m.required, directory)
			}
		}
		err := batches(ctx, func(entries []manifest.Entry) error {
			if err := m.resolveStates(ctx, entries); err != nil {
				return err
			}
			for i := range entries {
				m.markEntry(&entries[i])
			}
			return emit(m.failRequiredDirectories(entries))
		})
		var missing []manifest.Entry
		for _, directory := range m.required {
			if end := c.Cursor.GetLastKey(); end == "" || directory <= end {
				missing = append(missing, c.buildMissingSentinelEntry(directory))
			}
		}
		if err != nil || len(missing) == 0 {
			return err
		}
		return emit(missing)
	}
}

// dropIncomplete omits an incomplete key at each destination that knows nothing of it. Elsewhere it stays deferred, so
// that the final check does not require its copy.
func (c *Config) dropIncomplete(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	if !c.selection.GetCompleteOnly() {
		return batches
	}
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		return batches(ctx, func(entries []manifest.Entry) error {
			return emit(slices.DeleteFunc(entries, omitNewIncomplete))
		})
	}
}

// omitNewIncomplete changes the decisions of entry, and reports whether that has left it without a destination.
func omitNewIncomplete(entry manifest.Entry) bool {
	isChanged := false
	for index, decided := range entry.Decisions {
		if decided.Reason == decision.Incomplete && decided.IsNew {
			entry.Decisions[index], isChanged = decision.Decision{Action: decision.Omit}, true
		}
	}
	return isChanged && !entry.IsSelected()
}

// isAwaitingSentinel reports whether markIncomplete has marked entry, which has no inventory's decision yet.
func isAwaitingSentinel(entry *manifest.Entry) bool {
	return entry.HasReason(decision.Incomplete) || entry.HasReason(decision.TooRecent)
}

func (m *completionMarker) classifySentinel(sentinel *store.Object) completeness {
	switch {
	case sentinel == nil:
		return hasNoSentinel
	case m.isLaterSentinel(sentinel):
		return hasRecentSentinel
	}
	return hasSentinel
}

// resolveStates replaces states. A directory that spans batches keeps the state that its first batch has given it.
func (m *completionMarker) resolveStates(ctx context.Context, entries []manifest.Entry) error {
	previous := m.states
	m.states = map[string]completeness{}
	for i := range entries {
		if entry := &entries[i]; m.finder.IsSentinel(entry.Key) && !entry.HasReason(decision.SourceFailure) {
			directory := getDirectory(entry.Key)
			m.states[directory] = max(m.states[directory], m.classifySentinel(&entry.Object))
		}
	}
	isPreferred := func(sentinel *store.Object) bool { return m.classifySentinel(sentinel) == hasSentinel }
	for _, key := range [...]string{entries[0].Key, entries[len(entries)-1].Key} {
		for _, directory := range slices.AppendSeq([]string{""}, manifest.IterateParents(key)) {
			state, isKnown := previous[directory]
			if state = max(state, m.states[directory]); !isKnown && state != hasSentinel {
				sentinel, err := m.finder.FindSentinel(ctx, directory, isPreferred)
				if ignoreObjectFailure(err) != nil { // Otherwise the listing fails the directory by name.
					return fmt.Errorf("find the sentinel of source directory %q: %w", directory, err)
				}
				state = max(state, m.classifySentinel(sentinel))
			}
			if m.states[directory] = state; state == hasSentinel {
				break
			}
		}
	}
	return nil
}

// getDirectory returns the directory that holds a file, or that the key of a directory names.
func getDirectory(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

func (m *completionMarker) getCompleteness(key string) completeness {
	best := m.states[""]
	for directory := range manifest.IterateParents(key) {
		best = max(best, m.states[directory])
	}
	return best
}

// markEntry keeps the failure of a key that may be a sentinel, or a directory with one.
func (m *completionMarker) markEntry(entry *manifest.Entry) {
	state := m.getCompleteness(entry.Key)
	if state == hasSentinel || entry.HasReason(decision.SourceFailure) &&
		(entry.HasUnknownKind || strings.HasSuffix(entry.Key, "/") || m.finder.IsSentinel(entry.Key)) {
		return
	}
	marked := decision.Decision{Action: decision.Inspect, Reason: decision.Incomplete}
	if state == hasRecentSentinel {
		marked.Reason = decision.TooRecent
	}
	if entry.HasReason(decision.SourceFailure) {
		marked.Action = decision.Defer
	}
	entry.SetDecisions(entry.SelectMask(decision.Selecting), marked)
	entry.ListedDigests = nil
}

// failRequiredDirectories inserts a failure for each required directory up to the batch's end that lacks a sentinel.
func (m *completionMarker) failRequiredDirectories(entries []manifest.Entry) []manifest.Entry {
	for lastKey := entries[len(entries)-1].Key; len(m.required) > 0 && m.required[0] <= lastKey; m.required = m.required[1:] {
		directory := m.required[0]
		index, isListed := manifest.SearchEntries(entries, directory)
		switch {
		case strings.HasPrefix(entries[index].Key, directory) && m.getCompleteness(directory) != hasNoSentinel:
		case !isListed:
			entries = slices.Insert(entries, index, m.buildMissingSentinelEntry(directory))
		case !entries[index].HasReason(decision.SourceFailure):
			entries[index] = m.buildMissingSentinelEntry(directory)
		}
	}
	return entries
}

func (c *Config) buildMissingSentinelEntry(directory string) manifest.Entry {
	entry := manifest.BuildKeyEntry(directory, manifest.RoleWhole, make([]decision.Decision, len(c.Destinations))...)
	entry.FailDestinations(c.spec.ComputeFullMask(), decision.SourceFailure, "the directory has no sentinel at the source")
	return entry
}
