package selection_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

func TestDirectoriesRestrictRules(t *testing.T) {
	matcher, err := selection.Compile(&hopcopyv1.Selection{
		Directories: selection.NewDirectories("b/run2/", "a", "a/inner", "b/run10"),
		Rules:       []*hopcopyv1.FilterRule{{Glob: "*.tmp", Exclude: true}},
	})
	if err != nil {
		t.Fatal(err)
	}
	if actual := matcher.GetDirectories(); !slices.Equal(actual, []string{"a/", "b/run10/", "b/run2/"}) {
		t.Errorf("directories are %q", actual)
	}
	for key, expected := range map[string]bool{
		"a/": true, "a/x": true, "a": false, "a/x.tmp": false, "ab/x": false, "b/": false, "b/run1/x": false, "b/run2/x": true,
	} {
		if actual := matcher.IsIncluded(key, false); actual != expected {
			t.Errorf("IsIncluded(%q) = %t", key, actual)
		}
	}
	if !matcher.IsIncluded("b/", true) || matcher.IsIncluded("c/", true) {
		t.Error("only the directories above the range may have included keys")
	}
	if !matcher.IsExcludedByRule("a/x.tmp") || matcher.IsExcludedByRule("c/x.tmp") {
		t.Error("a rule must exclude keys only in the range")
	}
	if candidate, _ := matcher.FindCandidate("a0"); candidate != "b/run10/" {
		t.Errorf("the candidate after a0 is %q", candidate)
	}
}

func TestDirectoriesOverlap(t *testing.T) {
	for _, test := range []struct {
		a, b     selection.Directories
		expected bool
	}{
		{nil, nil, true},
		{nil, selection.Directories{"a/"}, true},
		{nil, selection.Directories{}, false},
		{selection.Directories{"a/", "c/"}, selection.Directories{"a-1/", "ab/", "d/"}, false},
		{selection.Directories{"a/", "c/"}, selection.Directories{"b/", "c/d/"}, true},
	} {
		if test.a.Overlaps(test.b) != test.expected || test.b.Overlaps(test.a) != test.expected {
			t.Errorf("the overlap of %q and %q is not %t", test.a, test.b, test.expected)
		}
	}
}

func TestInvalidDirectoriesAreRejected(t *testing.T) {
	var tooMany []string
	for i := range selection.MaxDirectoryCount + 1 {
		tooMany = append(tooMany, strconv.Itoa(i))
	}
	for _, directories := range [][]string{
		{"a"}, {"/"}, {"./"}, {"/a/"}, {"a/../b/"}, {"a//b/"}, {"b/", "a/"}, {"a/", "a/b/"}, {".hopcopy/"},
		{strings.Repeat("a", selection.MaxDirectoryBytes) + "/"}, selection.NewDirectories(tooMany...),
	} {
		if selection.Validate(&hopcopyv1.Selection{Directories: directories}) == nil {
			t.Errorf("directories %.20q are accepted", directories[:min(len(directories), 2)])
		}
	}
}
