package pipeline

import (
	"cmp"
	"sync"
)

// RunTogether runs steps concurrently, and waits for all of them. It returns the error of the first step that has one,
// as running them in order would. A step must therefore be harmless if an earlier one fails.
func RunTogether(steps ...func() error) error {
	errs := make([]error, len(steps))
	var group sync.WaitGroup
	for index, step := range steps {
		group.Go(func() { errs[index] = step() })
	}
	group.Wait()
	return cmp.Or(errs...)
}
