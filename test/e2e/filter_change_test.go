package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShiftedDestinationFiltersSendNoKey(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("a/secret", "b/secret")
	buildFlags := func(filters ...string) []string {
		flags := []string{"--max-cost", "1"}
		for _, filter := range filters {
			flags = append(flags, "--destination-filter", filter)
		}
		return flags
	}
	filterA, filterB := f.writeList("+ a/\n"), f.writeList("+ b/\n")
	f.runCopy(0, buildFlags("1="+filterA, "2="+filterB)...)

	require.Contains(t, f.runCopy(1, buildFlags("1="+filterA)...).Reason, "no --destination-filter 2=FILE")
	require.Contains(t, f.runCopy(1, append(buildFlags("1="+filterA), "--dry-run")...).Reason, "had a filter")
	require.Contains(t, f.runCopy(1, buildFlags("1="+filterB, "2="+filterA)...).Reason, "moves filters")
	require.NoDirExists(t, filepath.Join(f.destinations[0], "b"))
	require.NoDirExists(t, filepath.Join(f.destinations[1], "a"))

	confirmedB := f.writeList("- /.hopcopy/\n+ b/\n")
	f.runCopy(0, buildFlags("1="+confirmedB, "2="+f.writeList("+ **\n"))...)
	require.FileExists(t, filepath.Join(f.destinations[0], "b", "secret"))
	require.FileExists(t, filepath.Join(f.destinations[1], "a", "secret"))
	f.runCopy(0, buildFlags("1="+filterB)...)
}

func TestJobAtAnotherRootOfARestrictedPartnerNeedsAFilter(t *testing.T) {
	for name, testCase := range map[string]struct {
		restrictedPrefix, nextPrefix string
		flags                        []string
		// lostRecord is the record of the filter that is deleted between the jobs.
		lostRecord string
	}{
		"above":                                  {"run", "", nil, "cluster"},
		"above without the partner's record":     {"run", "", nil, "partner"},
		"below without the partner's record":     {"", "run", nil, "partner"},
		"same root without the partner's record": {"run", "run", nil, "partner"},
		"beside":                                 {"earlier", "run", nil, ""},
		"above with a seek":                      {"run", "", []string{"--include", "/run/other/"}, "cluster"},
		"below":                                  {"", "run", nil, "cluster"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("earlier/own/key", "run/own/key", "run/other/key")
			filter := "1=" + f.writeList("+ own/\n")
			f.copyLocations(0, append(f.formatRootPair(testCase.restrictedPrefix), "--destination-filter", filter)...)
			switch testCase.lostRecord {
			case "cluster":
				f.CLI.StateDirectory = t.TempDir()
			case "partner":
				require.NoError(t, os.RemoveAll(filepath.Join(f.destinations[0], testCase.restrictedPrefix, ".hopcopy")))
			}
			arguments := append(f.formatRootPair(testCase.nextPrefix), testCase.flags...)
			for range 2 {
				f.copyLocations(1, arguments...)
				require.NoDirExists(t, filepath.Join(f.destinations[0], "run/other"))
			}
			f.copyLocations(0, append(arguments, "--destination-filter", "1="+f.writeList("+ **\n"))...)
			require.FileExists(t, filepath.Join(f.destinations[0], "run/other/key"))
		})
	}
}

// formatRootPair returns the locations of the directory prefix in the source and in the first destination.
func (f *fixture) formatRootPair(prefix string) []string {
	return []string{
		sourceRegion + "=" + filepath.Join(f.source, prefix), relayRegion + "=" + filepath.Join(f.destinations[0], prefix),
	}
}
