package watch

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// maxNamedCount is the number of directories or partners that a line of the log names.
const maxNamedCount = 12

// partners relates the destinations of a watch, to which its masks refer, to those of its jobs.
type partners struct {
	spec       *hopcopyv1.JobSpec
	jobMatcher *selection.Matcher
	// filters is indexed like the destinations.
	filters []*selection.Matcher
}

func newPartners(spec *hopcopyv1.JobSpec) (*partners, error) {
	jobMatcher, err := selection.Compile(spec.GetSelection())
	p := &partners{spec: spec, jobMatcher: jobMatcher, filters: make([]*selection.Matcher, len(spec.GetDestinations()))}
	for index := 0; index < len(p.filters) && err == nil; index++ {
		p.filters[index], err = selection.CompileDestination(spec.GetDestinations()[index])
	}
	return p, err
}

// selectMask returns the destinations of mask that select key or, if it is a directory, may select a key below it.
func (p *partners) selectMask(key string, mask uint32) (selected uint32) {
	isDirectory := strings.HasSuffix(key, "/")
	if mask == 0 || !p.jobMatcher.IsIncluded(key, isDirectory) {
		return 0
	}
	for index := range bitmask.IterateIndexes(mask) {
		if p.filters[index].IsIncluded(key, isDirectory) {
			selected |= 1 << index
		}
	}
	return selected
}

// buildSpec returns the job that delivers directories to the destinations of mask.
func (p *partners) buildSpec(directories []string, mask uint32) *hopcopyv1.JobSpec {
	spec := proto.CloneOf(p.spec)
	spec.ReservesQuote = true
	spec.Selection.CompleteOnly, spec.Selection.RequiresSentinels = true, true
	spec.Selection.Directories = directories
	all := spec.Destinations
	spec.Destinations = nil
	for index := range bitmask.IterateIndexes(mask) {
		spec.Destinations = append(spec.Destinations, all[index])
	}
	return spec
}

// buildSubmittedSpec is buildSpec that names the other destinations of checkedMask, so that the cluster finds a lost or
// exchanged filter however the destinations are divided among jobs.
func (p *partners) buildSubmittedSpec(directories []string, mask, checkedMask uint32) *hopcopyv1.JobSpec {
	spec := p.buildSpec(directories, mask)
	spec.OmittedDestinations = map[uint32]*hopcopyv1.Location{}
	for position, index := range slices.Collect(bitmask.IterateIndexes(mask | checkedMask)) {
		if other := p.spec.Destinations[index]; mask&(1<<index) == 0 {
			spec.OmittedDestinations[uint32(position)] = &hopcopyv1.Location{
				Region: other.Region, Url: other.Url, Endpoint: other.Endpoint, Partner: other.Partner, Rules: other.Rules,
			}
		}
	}
	return spec
}

// sharesList reports whether the list of destinations from which job was built has a location or a partner of the watch.
func (p *partners) sharesList(job *hopcopyv1.JobSpec) bool {
	return slices.ContainsFunc(job.ListAllDestinations(), func(other *hopcopyv1.Location) bool {
		return slices.ContainsFunc(p.spec.GetDestinations(), func(own *hopcopyv1.Location) bool {
			return isSameDestination(own, other) || own.GetPartner() != "" && own.GetPartner() == other.GetPartner()
		})
	})
}

func isSameDestination(a, b *hopcopyv1.Location) bool {
	return a.GetRegion() == b.GetRegion() && hasSameURL(a, b)
}

// hasSameURL also compares the endpoints.
func hasSameURL(a, b *hopcopyv1.Location) bool {
	return storeurl.IsSameLocation(a.GetUrl(), b.GetUrl()) && !identity.HaveDifferentEndpoints(a, b)
}

// convertMask returns the destinations of the watch that are among those of job which jobMask selects.
func (p *partners) convertMask(job *hopcopyv1.JobSpec, jobMask uint32) (mask uint32) {
	for jobIndex := range bitmask.IterateIndexes(jobMask) {
		other := job.GetDestinations()[jobIndex]
		for index, own := range p.spec.GetDestinations() {
			if isSameDestination(own, other) {
				mask |= 1 << index
			}
		}
	}
	return mask
}

func (p *partners) findSharedMask(job *hopcopyv1.JobSpec) uint32 {
	return p.convertMask(job, job.ComputeFullMask())
}

// isCurrent reports whether a submit for directories and mask would continue the unfinished job.
func (p *partners) isCurrent(job *hopcopyv1.JobSpec, directories []string, mask uint32) bool {
	own := p.buildSpec(directories, mask)
	return job.HasSameLocations(own) && selection.FindDifference(job.GetSelection(), own.GetSelection()) == ""
}

// describeBatch returns a phrase such as `"run1/" to ghent, seoul`.
func (p *partners) describeBatch(directories []string, mask uint32) string {
	quoted := make([]string, len(directories))
	for index, directory := range directories {
		quoted[index] = fmt.Sprintf("%q", directory)
	}
	var names []string
	for index := range bitmask.IterateIndexes(mask) {
		names = append(names, strings.TrimPrefix(p.spec.FormatDestination(index), "partner "))
	}
	if count := bits.OnesCount32(mask); count == len(p.filters) && count > 3 {
		names = []string{fmt.Sprintf("all %d destinations", count)}
	}
	return abbreviateNames(quoted) + " to " + abbreviateNames(names)
}

func abbreviateNames(names []string) string {
	if len(names) <= maxNamedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedCount], ", "), len(names)-maxNamedCount)
}
