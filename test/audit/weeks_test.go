//go:build linux

package audit

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

var weekCount = flag.Int("weeks", 8, "number of jobs in each TestRandomWeeks test")

const (
	modelSentinelName = "DONE"
	excludedPrefix    = "b/c/"
	filteredPrefix    = "a/"
)

// weeklyRun is a source and its destinations, which both the operator and the partners edit between jobs.
type weeklyRun struct {
	*cluster
	source   *directoryScanner
	models   []*destinationModel
	contents [][]byte
	// keepsForeignFiles selects the default policy instead of --existing replace.
	keepsForeignFiles bool
}

// weeklyOptions are the flags of one job.
type weeklyOptions struct {
	deletes, excludes, filtersSecond, hasSentinels bool
	strategy                                       string
}

func (o weeklyOptions) isSelected(destinationIndex int, key string) bool {
	isExcluded := o.excludes && strings.HasPrefix(key, excludedPrefix)
	isFiltered := o.filtersSecond && destinationIndex == 1 && strings.HasPrefix(key, filteredPrefix)
	return !isExcluded && !isFiltered
}

func TestRandomWeeksAgreeWithAModel(t *testing.T) { (&weeklyRun{}).runWeeks(t) }

func TestRandomWeeksKeepForeignFilesByDefault(t *testing.T) {
	(&weeklyRun{keepsForeignFiles: true}).runWeeks(t)
}

// runWeeks combines the options of a weekly job with moves, duplicates, damaged copies and interruptions.
// It has no record, whose checks allow neither deletions nor a key's return to earlier content.
func (w *weeklyRun) runWeeks(t *testing.T) {
	c := newCluster(t, 2)
	c.startNodes(1)
	w.cluster = c
	w.source = &directoryScanner{root: filepath.Join(c.Root, "source")}
	for _, size := range []int64{100, 1 << 20, 2_500_000} {
		w.contents = append(w.contents, c.generateSimilarContents(3, size)...)
	}
	for _, region := range destinationRegions {
		w.models = append(w.models, newDestinationModel(t, filepath.Join(c.Root, region)))
	}
	w.writeFile(w.source.root, "constant", nil)
	w.writeFile(c.Root, "rules", []byte("- /"+filteredPrefix+"\n"))
	w.writeFile(c.Root, "all-keys", []byte("+ **\n"))
	for week := range *weekCount {
		options := weeklyOptions{
			deletes: w.drawBool(2), excludes: w.drawBool(4), filtersSecond: w.drawBool(4), hasSentinels: w.drawBool(2),
			strategy: drawElement(c, []string{"multicast", "unicast", "direct"}),
		}
		t.Logf("week %d: %+v", week, options)
		w.editSource()
		w.editDestinations()
		w.runJob(options)
		w.checkForeignFiles(options)
		for index, model := range w.models {
			isSelected := func(key string) bool { return options.isSelected(index, key) }
			model.checkDoneJob(w.source.scanFiles(t), isSelected, options.deletes)
			model.checkVerification(c.RunCommand("verify", model.root, "--json"))
		}
	}
}

func drawElement[Element any](c *cluster, elements []Element) Element {
	return elements[c.random.IntN(len(elements))]
}

// drawBool returns true once in count draws.
func (w *weeklyRun) drawBool(count int) bool { return w.random.IntN(count) == 0 }

func (w *weeklyRun) drawKey() string {
	directory := drawElement(w.cluster, []string{"", filteredPrefix, "b/", excludedPrefix})
	return directory + drawElement(w.cluster, []string{"0", "x", "y", modelSentinelName})
}

// writeFile keeps the inode of an existing file, and gives all files one modification time.
func (w *weeklyRun) writeFile(root, key string, content []byte) {
	filePath := filepath.Join(root, key)
	require.NoError(w.T, errors.Join(
		os.MkdirAll(filepath.Dir(filePath), 0o755),
		os.WriteFile(filePath, content, 0o644),
		os.Chtimes(filePath, time.Time{}, time.Unix(1e9, 0)),
	))
}

func (w *weeklyRun) writeRandomContent(root, key string) {
	index := w.random.IntN(len(w.contents))
	w.T.Logf("write content %d to %s/%s", index, filepath.Base(root), key)
	w.writeFile(root, key, w.contents[index])
}

func (w *weeklyRun) removeFile(root, key string) {
	w.T.Logf("remove %s/%s", filepath.Base(root), key)
	require.NoError(w.T, ignoreNotExist(os.Remove(filepath.Join(root, key))))
}

func (w *weeklyRun) editSource() {
	root := w.source.root
	for range 4 + w.random.IntN(10) {
		switch key := w.drawKey(); w.random.IntN(4) {
		case 0:
			w.removeFile(root, key)
		case 1:
			newKey := w.drawKey()
			w.T.Logf("rename source/%s to %s", key, newKey)
			require.NoError(w.T, os.MkdirAll(filepath.Join(root, path.Dir(newKey)), 0o755))
			require.NoError(w.T, ignoreNotExist(os.Rename(filepath.Join(root, key), filepath.Join(root, newKey))))
		default:
			w.writeRandomContent(root, key)
		}
	}
}

func (w *weeklyRun) editDestinations() {
	for range w.random.IntN(4) {
		model := drawElement(w.cluster, w.models)
		key := w.drawKey()
		if w.drawBool(3) {
			w.removeFile(model.root, key)
		} else {
			w.writeRandomContent(model.root, key)
		}
		model.recordEdit(key)
	}
}

func (w *weeklyRun) buildCopyCommand(options weeklyOptions) []string {
	arguments := []string{
		"cp", "--max-cost", "0.1", "--strategy", options.strategy, fmt.Sprint("--delete=", options.deletes),
		sourceRegion + "=" + w.source.root,
	}
	for index, region := range destinationRegions {
		arguments = append(arguments, region+"="+w.models[index].root)
	}
	if !w.keepsForeignFiles {
		arguments = append(arguments, "--existing", "replace")
	}
	if options.excludes {
		arguments = append(arguments, "--exclude", "/"+excludedPrefix)
	}
	filterName := "all-keys"
	if options.filtersSecond {
		filterName = "rules"
	}
	arguments = append(arguments, "--destination-filter", "2="+filepath.Join(w.Root, filterName))
	if options.hasSentinels {
		arguments = append(arguments, "--publish-last", modelSentinelName)
	}
	return arguments
}

// runJob starts a job, interrupts it after a random share of its bytes, and repeats its cp until that is done.
func (w *weeklyRun) runJob(options weeklyOptions) {
	arguments := w.buildCopyCommand(options)
	job := w.RunJobCommand(0, append(arguments, "--detach")...)
	w.waitForJobProgress(job.ID, 0.5*w.random.Float64())
	if w.drawBool(3) {
		w.separateDestination(job.ID)
	}
	switch interruption := drawElement(w.cluster, []string{"kill", "restart", "pause", "cancel"}); interruption {
	case "kill":
		w.signalNode(syscall.SIGKILL, matchRegions(sourceRegion, westRegion, eastRegion))
		arguments = []string{"job", "wait", job.ID}
	case "restart":
		w.killAllNodes()
		w.startNodes(1)
		arguments = []string{"job", "wait", job.ID}
	default:
		// The command fails if the job is already done.
		w.logFault("job %s exits with %d", interruption, w.RunCommand("job", interruption, job.ID).ExitCode)
		w.recordStoppedJob(options)
		w.editSource()
		w.editDestinations()
	}
	w.setLink("*", "*", "--heal")
	result := w.RunCommand(append(arguments, "--json")...)
	if result.ExitCode != 0 {
		if w.keepsForeignFiles {
			w.resolveConflicts(result, options)
		} else {
			w.checkFailedKeys(result)
			w.recordStoppedJob(options)
		}
		w.RequireExitCode(0, w.buildCopyCommand(options)...)
	}
}

// separateDestination cuts the data links to one destination, and waits until the other is complete.
func (w *weeklyRun) separateDestination(jobID string) {
	region := drawElement(w.cluster, destinationRegions)
	w.setLink("*", region, "--cut")
	w.setLink("control", region, "--heal")
	w.WaitUntil("the job has completed a destination", func() bool {
		job := w.GetJob(jobID)
		require.NotEqual(w.T, "paused", job.State, "no destination is complete: %s", job.Reason)
		if w.keepsForeignFiles && job.ObjectsFailed > 0 {
			return true // Neither destination may be able to complete. resolveConflicts checks each failure.
		}
		require.Zero(w.T, job.ObjectsFailed)
		require.Less(w.T, len(job.FindEvents("separated")), 4, "separations during one cut")
		return job.HasStopped() || len(job.FindEvents("destination_done")) > 0
	})
}

func (w *weeklyRun) recordStoppedJob(options weeklyOptions) {
	w.checkForeignFiles(options)
	for _, model := range w.models {
		model.recordStoppedJob(w.source.scanFiles(w.T), options.hasSentinels)
	}
}

// checkFailedKeys checks that a job has failed only for keys that left the source during its pause.
func (w *weeklyRun) checkFailedKeys(result harness.Result) {
	job, err := harness.DecodeResult[struct{ Failures []struct{ Key string } }](result, 1)
	require.NoError(w.T, err, result.Stdout)
	require.NotEmpty(w.T, job.Failures, result.Stdout)
	for _, failure := range job.Failures {
		require.NotContains(w.T, w.source.scanFiles(w.T), failure.Key, result.Stdout)
	}
}
