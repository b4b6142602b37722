package history

import (
	"context"
	"iter"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

// An interruptedStore calls endTask at one step of a search: a listing of the task's directory, or a read.
// An interrupted listing has passed the name of the outcomes, and has not reached that of the intent.
type interruptedStore struct {
	store.Metadata
	endTask        func()
	mutex          sync.Mutex
	remainingSteps int
}

func (s *interruptedStore) takeStep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingSteps--; s.remainingSteps == 0 {
		s.endTask()
	}
}

func (s *interruptedStore) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var names []string
		for name, err := range s.Metadata.ListMetadata(ctx, directory) {
			if err == nil {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			s.takeStep()
		}
		for name, err := range s.Metadata.ListMetadata(ctx, directory) {
			if slices.Contains(names, name) && !yield(name, err) {
				return
			}
		}
	}
}

func (s *interruptedStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	s.takeStep()
	return s.Metadata.ReadMetadata(ctx, name)
}

func TestSearchHasTheKeysOfATaskThatEndsAtAnyStep(t *testing.T) {
	for step := 1; step <= 3; step++ {
		work := fakestore.New()
		intentName := writeKeys(t, work, "job", 1, UnconfirmedCopy, "a", "b")[0]
		lines, err := searchRows(t, &interruptedStore{Metadata: work, remainingSteps: step, endTask: func() {
			writeKeys(t, work, "job", 2, Copied, "a", "b")
			require.NoError(t, work.DeleteMetadata(t.Context(), intentName))
		}}, Query{Glob: "**"})
		require.NoError(t, err)
		require.Equal(t, []string{"a job copied true", "b job copied true"}, lines, "step %d", step)
	}
}
