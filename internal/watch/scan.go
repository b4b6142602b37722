package watch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/completion"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// requestConcurrency bounds the directories of the source that are read at a time.
const requestConcurrency = 128

// A scanner finds the complete directories of the source.
type scanner struct {
	finder   completion.Finder
	partners *partners
	maxDepth int
	minAge   time.Duration
	log      func(format string, arguments ...any)
	// problems holds what the last scan has logged or would have.
	problems map[string]bool
}

func newScanner(config Config, p *partners) *scanner {
	return &scanner{
		finder: completion.Finder{Source: config.Source, Matcher: p.jobMatcher}, partners: p, maxDepth: config.MaxDepth,
		minAge: units.ConvertSeconds(config.Spec.GetSelection().GetMinAgeSeconds()), log: config.Log,
	}
}

// A scan is one pass over the levels of the source.
type scan struct {
	*scanner
	covered coverage

	mutex sync.Mutex
	// complete and nextLevel hold, by directory, the destinations that lack it.
	complete, nextLevel map[string]uint32
	newProblems         map[string]bool
}

// findComplete returns the outermost directories with a sentinel, each with the destinations for which it is not covered.
// It makes no request for a covered directory. One that cannot be read is logged once, and hides no other.
func (s *scanner) findComplete(ctx context.Context, covered coverage) (map[string]uint32, error) {
	pass := &scan{
		scanner: s, covered: covered,
		complete: map[string]uint32{}, nextLevel: map[string]uint32{}, newProblems: map[string]bool{},
	}
	if err := pass.addChildren(ctx, "", s.partners.spec.ComputeFullMask()); err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	for len(pass.nextLevel) > 0 {
		level := pass.nextLevel
		pass.nextLevel = map[string]uint32{}
		directories := slices.Collect(maps.Keys(level))
		err := pipeline.VisitIndexes(ctx, len(directories), requestConcurrency, func(ctx context.Context, index int) error {
			if err := pass.visitDirectory(ctx, directories[index], level[directories[index]]); err != nil {
				pass.addProblem("directory %q is skipped: %v", directories[index], err)
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(pass.newProblems)) {
		if !s.problems[problem] {
			s.log("%s", problem)
		}
	}
	s.problems = pass.newProblems
	return pass.complete, nil
}

func (s *scan) addProblem(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.newProblems[fmt.Sprintf(format, arguments...)] = true
}

func (s *scan) setMask(masks map[string]uint32, directory string, mask uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	masks[directory] = mask
}

// addChildren adds the subdirectories that a destination of mask lacks to the next level.
func (s *scan) addChildren(ctx context.Context, directory string, mask uint32) error {
	return store.VisitChildren(ctx, s.finder.Source, directory, func(key string) {
		switch {
		case directory == "" && s.finder.IsSentinel(key):
			s.addProblem("the sentinel %q is ignored, because a watch delivers only the directories below its source", key)
		case strings.HasSuffix(key, "/") && key != directory+store.MetadataDirectory+"/":
			if lacking := s.partners.selectMask(key, mask&^s.covered.getMask(key)); lacking != 0 {
				s.setMask(s.nextLevel, key, lacking)
			}
		}
	})
}

func (s *scan) visitDirectory(ctx context.Context, directory string, mask uint32) error {
	sentinel, err := s.finder.FindSentinel(ctx, directory, s.isOldEnough)
	switch {
	case err != nil:
		return err
	case sentinel == nil && strings.Count(directory, "/") < s.maxDepth:
		return s.addChildren(ctx, directory, mask)
	case sentinel == nil || !s.isOldEnough(sentinel):
		return nil
	}
	if err := selection.Validate(&hopcopyv1.Selection{Directories: []string{directory}}); err != nil {
		return err
	}
	s.setMask(s.complete, directory, mask)
	return nil
}

// isOldEnough is false for a sentinel that --min-age would make a job defer.
func (s *scanner) isOldEnough(sentinel *store.Object) bool {
	return s.minAge == 0 || time.Since(sentinel.ModTime) > s.minAge
}

// removeIncomplete removes the directories that are known to lack a sentinel.
func (s *scanner) removeIncomplete(ctx context.Context, directories []string) []string {
	// The only error is that of ctx, which ends the watch.
	_ = pipeline.VisitIndexes(ctx, len(directories), requestConcurrency, func(ctx context.Context, index int) error {
		if sentinel, err := s.finder.FindSentinel(ctx, directories[index], s.isOldEnough); sentinel == nil && err == nil {
			directories[index] = ""
		}
		return nil
	})
	return slices.DeleteFunc(directories, func(directory string) bool { return directory == "" })
}
