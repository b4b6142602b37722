package oracle

import (
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// CheckPoll checks the jobs that one poll of watch has submitted, before they run.
func (m *Model) CheckPoll(watch *history.Copy, submitted []*history.Copy) {
	keys := slices.DeleteFunc(m.listKeys(watch.Source),
		func(key string) bool { return m.getState(watch.Source+history.Path(key)).object == nil })
	complete := listCompleteDirectories(keys)
	for _, job := range submitted {
		for _, directory := range job.Directories {
			if !slices.Contains(complete, directory) {
				m.AddViolation("job for an incomplete directory", "%s", directory)
			}
		}
	}
	if watch.MinAge > 0 { // A recent sentinel waits for a later poll.
		return
	}
	for _, root := range watch.Destinations {
		for _, key := range keys {
			index := slices.IndexFunc(complete, func(directory string) bool { return strings.HasPrefix(key, directory) })
			if index < 0 || !matchRules(watch.Rules, key) || !matchRules(watch.Filters[root], key) {
				continue
			}
			containsRun := func(directory string) bool { return strings.HasPrefix(complete[index], directory) }
			isCovering := func(job *history.Copy) bool {
				return job.Source == watch.Source && slices.Contains(job.Destinations, root) &&
					(len(job.Directories) == 0 || slices.ContainsFunc(job.Directories, containsRun))
			}
			mayBeDelivered := slices.ContainsFunc(
				m.jobs,
				func(job *Job) bool { return isCovering(job.Copy) && job.hasMarker[root] },
			)
			if !mayBeDelivered && !slices.ContainsFunc(submitted, isCovering) {
				m.AddViolation("missed directory", "%s lacks %s", root, complete[index])
			}
		}
	}
}

// listCompleteDirectories returns the outermost directories below the root in which one of keys is a sentinel.
func listCompleteDirectories(keys []string) (outermost []string) {
	var directories []string
	for _, key := range keys {
		if end := strings.LastIndexByte(key, '/') + 1; end > 0 && slices.Contains(history.Sentinels, key[end:]) {
			directories = append(directories, key[:end])
		}
	}
	for _, directory := range slices.Sorted(slices.Values(directories)) {
		if len(outermost) == 0 || !strings.HasPrefix(directory, outermost[len(outermost)-1]) {
			outermost = append(outermost, directory)
		}
	}
	return outermost
}
