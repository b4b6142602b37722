package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hopcopy/hopcopy/test/harness"
	"github.com/stretchr/testify/require"
)

func TestDeleteExcludedRemovesOneDestinationsCopiesAndNamesThoseThatStay(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys(
		"run1/Done",
		"run1/S1/reads",
		"run1/S2/lane/reads",
		"run2/S1/reads",
		"run2/S2/edited",
		"run2/S2/found",
	)
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "run1/S2/empty"), 0o755))
	writePartnerFile := func(key, content string) string {
		path := filepath.Join(f.destinations[0], key)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		return path
	}
	foundPath := writePartnerFile("run2/S2/found", "run2/S2/found")
	flags := []string{"--max-cost", "1", "--publish-last", "Done"}
	f.runCopy(0, flags...)
	editedPath := writePartnerFile("run2/S2/edited", "an edit")
	notesPath := writePartnerFile("notes", "the partner's own")

	flags = append(flags, "--destination-filter", "1="+f.writeList("+ S1/\n+ Done\n- **\n"), "--delete-excluded")
	require.Contains(
		t,
		f.RunCommand(f.buildCopyArguments(flags...)...).Stderr,
		"--delete-excluded needs --delete",
	)
	flags = append(flags, "--delete")
	f.runCopy(1, append(flags, "--dry-run")...)
	require.FileExists(t, filepath.Join(f.destinations[0], "run1/S2/lane/reads"))

	job := f.runCopy(1, flags...)
	require.Equal(t, "done", job.State)
	require.Equal(t, map[string]string{
		"run1/Done": "copied", "run1/S1/reads": "unchanged", "run2/S1/reads": "unchanged", "run1/S2/empty/": "deleted",
		"run1/S2/lane/reads": "deleted", "run2/S2/edited": "excluded", "run2/S2/found": "excluded",
	}, f.getStatuses(job, 0))
	require.NoDirExists(t, filepath.Join(f.destinations[0], "run1/S2"))
	require.FileExists(t, filepath.Join(f.destinations[1], "run1/S2/lane/reads"))
	require.FileExists(t, notesPath)
	status := f.readOutput(1, "job", "wait", job.ID)
	require.Contains(t, status, `"run2/S2/edited": it was changed after its delivery`)
	require.Contains(t, status, `"run2/S2/found": no job from this source is known to have written its content`)

	f.runCopy(1, flags...)
	require.NoError(t, os.Remove(editedPath))
	require.NoError(t, os.Remove(foundPath))
	f.runCopy(0, flags...)
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Complete)
}

func TestDeleteExcludedNamesCopiesWhoseReceiptsAreLost(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("S1/reads", "S2/reads")
	f.runCopy(0, "--max-cost", "1", "--include", "/S1/")
	f.removeMatches(f.destinations[0], ".hopcopy")
	job := f.runCopy(1, "--max-cost", "1", "--include", "/S2/", "--delete", "--delete-excluded")
	require.Equal(t, map[string]string{"S1/reads": "excluded", "S2/reads": "copied"}, f.getStatuses(job, 0))
}

func TestDeleteExcludedRemovesAWholeShare(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("S1/reads")
	f.runCopy(0, "--max-cost", "1")
	job := f.runCopy(
		0,
		"--max-cost",
		"1",
		"--destination-filter",
		"1="+f.writeList("- **\n"),
		"--delete",
		"--delete-excluded",
	)
	require.Equal(t, map[string]string{"S1/reads": "deleted"}, f.getStatuses(job, 0))
	require.NoDirExists(t, filepath.Join(f.destinations[0], "S1"))
}

func TestWithdrawalFromABucketIsInTheSendersRecord(t *testing.T) {
	f := newFixture(t)
	source, b := f.startProxiedBucket("s3"), f.startProxiedBucket("az")
	source.putObjects(map[string][]byte{"run1/S1/reads": []byte("first"), "run1/S2/reads": []byte("second")})
	deliver := func(expectedExitCode int, filter string, flags ...string) harness.Job {
		path := f.writeList(fmt.Sprintf("source = %q\n[partners.seoul]\ndestination = %q\nfilter = [%s]\n",
			source.formatLocation("run"), b.formatLocation("copy"), filter))
		return f.copyLocations(expectedExitCode, append(flags, "--delivery", path)...)
	}
	first := deliver(0, `"+ **"`)
	second := deliver(0, `"- S2/", "+ **"`, "--delete", "--delete-excluded")
	require.Equal(
		t,
		[]string{"run1/S2/reads seoul " + first.ID + " copied", "run1/S2/reads seoul " + second.ID + " deleted"},
		f.listHistory("S2/"),
	)
	f.CLI.StateDirectory = t.TempDir() // Only the bucket's own record remains.
	require.Contains(t, deliver(1, `"+ **"`).Reason, "withdrawn from partner seoul")
	_, _, err := b.direct.OpenObject(f.Ctx, "copy/run1/S2/reads")
	require.Error(t, err)
	b.requireObjects("copy", map[string][]byte{"run1/S1/reads": []byte("first")})
	source.requireObjects("run", map[string][]byte{"run1/S2/reads": []byte("second")})
}

// getRootPairStatuses is getStatuses for a job with the locations of formatRootPair.
func (f *fixture) getRootPairStatuses(job harness.Job) map[string]string {
	statuses := map[string]string{}
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID).Objects {
		statuses[object.Key] = object.Status
	}
	return statuses
}

func TestWithdrawalFindsTheCopiesOfAJobIntoASubdirectory(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("run1/S1/reads", "run1/S2/reads", "run1/S2/edited", "run1/S2/retained")
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.copyLocations(0, f.formatRootPair("run1")...)
	for _, name := range []string{"reads", "edited"} {
		require.NoError(t, os.Remove(filepath.Join(f.source, "run1/S2", name)))
	}
	for _, name := range []string{"edited", "notes"} {
		require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "run1/S2", name), []byte("the partner's"), 0o644))
	}
	job := f.copyLocations(1, append(f.formatRootPair(""), "--exclude", "S2/", "--delete", "--delete-excluded")...)
	require.Equal(t, map[string]string{
		"run1/S1/reads": "adopted", "run1/S2/reads": "deleted", "run1/S2/retained": "deleted", "run1/S2/edited": "excluded",
	}, f.getRootPairStatuses(job))
	require.NoFileExists(t, filepath.Join(f.destinations[0], "run1/S2/reads"))
	require.FileExists(t, filepath.Join(f.destinations[0], "run1/S2/notes"))
}

func TestWithdrawalNamesTheCopiesThatTheSourceNoLongerHas(t *testing.T) {
	for name, test := range map[string]struct {
		deliveredPrefix, withdrawnPrefix, expectedKey string
		// lostRecord is "receipts", or "sender" for the sender's record.
		lostRecord string
	}{
		"same root":      {"", "", "run1/S2/reads", "sender"},
		"nested root":    {"run1", "", "run1/S2/reads", "sender"},
		"enclosing root": {"", "run1", "S2/reads", "sender"},
		"lost receipts":  {"", "", "run1/S2/reads", "receipts"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("run1/S2/reads")
			require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
			f.copyLocations(0, f.formatRootPair(test.deliveredPrefix)...)
			if test.lostRecord == "sender" {
				f.CLI.StateDirectory = t.TempDir()
			} else {
				f.removeMatches(f.destinations[0], ".hopcopy")
			}
			f.source += "-moved"
			f.writeSourceKeys("run1/S1/reads")
			job := f.copyLocations(1,
				append(f.formatRootPair(test.withdrawnPrefix), "--exclude", "S2/", "--delete", "--delete-excluded")...)
			require.Equal(t, "done", job.State)
			require.Equal(t, "excluded", f.getRootPairStatuses(job)[test.expectedKey])
		})
	}
}

func TestWithdrawalFromANamedPartnerDeletesAlthoughTheSourceIsACopy(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("run/S1/reads", "run/S2/reads")
	f.copyLocations(0, sourceRegion+"="+f.source, sourceRegion+"="+f.source+"-copy")
	f.source += "-copy"
	f.copyLocations(0, "--delivery", f.writeDeliveryFile("", `["+ **"]`))
	job := f.copyLocations(0, "--delivery", f.writeDeliveryFile("", `["- S2/", "+ **"]`), "--delete", "--delete-excluded")
	require.Equal(t, "deleted", f.getStatuses(job, 1)["run/S2/reads"])
	require.NoDirExists(t, filepath.Join(f.destinations[1], "run/S2"))
}

func TestWithdrawalFromABucketDeletesACopyThatAnotherRootWroteAndItsOwnAdopted(t *testing.T) {
	for name, prefixes := range map[string][2]string{"nested writer": {"run1", ""}, "enclosing writer": {"", "run1"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			destination := f.startProxiedBucket("gs")
			formatPair := func(prefix string) []string {
				return []string{
					"aws:source=" + filepath.Join(f.source, prefix), destination.formatLocation(filepath.Join("run", prefix)),
				}
			}
			f.writeSourceFile("run1/S1/reads", []byte{1})
			f.writeSourceFile("run1/S2/reads", []byte{2})
			f.writeSourceFile("run1/S2/foreign", []byte{3})
			destination.putObjects(map[string][]byte{"run1/S2/foreign": {3}})
			f.copyLocations(0, formatPair(prefixes[0])...)
			f.copyLocations(0, formatPair(prefixes[1])...)
			job := f.copyLocations(1, append(formatPair(prefixes[1]), "--exclude", "S2/", "--delete", "--delete-excluded")...)
			require.Subset(t, f.getRootPairStatuses(job), map[string]string{
				filepath.Join(prefixes[0], "S2/reads"): "deleted", filepath.Join(prefixes[0], "S2/foreign"): "excluded",
			})
			_, _, err := destination.direct.OpenObject(f.Ctx, "run/run1/S2/reads")
			require.ErrorContains(t, err, "404")
		})
	}
}
