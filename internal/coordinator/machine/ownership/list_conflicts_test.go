package ownership

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConflictOfOneDestinationFailsOnlyTheJobsThatServeIt(t *testing.T) {
	for history, own := range map[string]string{
		"a:A:** b:B:y; from=runs/1 qc:A/1:x": "a:A:**",
		":A: b:B:y; from=runs/1 :A/1:x":      ":A:",
		"a:A:x b:B:y":                        "a:N:z",
	} {
		f := newRecipientFixture(history)
		err := f.checkJob(own + " b:B:y")
		require.Error(t, err, history)
		require.NotErrorAs(t, err, new(ListConflictError), history)
		require.Error(t, f.checkJob(own+" (b:B:y)"), history)
		require.NoError(t, f.checkJob("("+own+") b:B:y"), history)
	}
}

func TestConflictBetweenDestinationsFailsEachJobOfTheList(t *testing.T) {
	f := newRecipientFixture("a:A:x b:B:y c:C:z")
	for name, next := range map[string]string{
		"exchanged filters":                      "(a:A:y) (b:B:x) c:C:z",
		"exchange after a destination's own one": "c:N:v (a:A:y) (b:B:x)",
		"filter lost to a new destination":       "n:N:x,v (a:A:)",
		"filter lost from another source":        "from=other n:N:x (a:A:)",
		"filter of a moved partner to a new one": "n:N:x (a:M:v)",
		"shifted destinations":                   "(a:B:x) b:N:y",
	} {
		_, isListConflict := errors.AsType[ListConflictError](f.checkJob(next))
		require.True(t, isListConflict, name)
	}
}
