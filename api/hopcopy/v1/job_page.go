package hopcopyv1

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A jobPosition orders jobs by submit time, and then by ID.
type jobPosition struct {
	submitUnixNanos int64
	id              string
}

func (x *Job) getPosition() jobPosition {
	return jobPosition{x.GetSubmitTime().AsTime().UnixNano(), x.GetId()}
}

func (p jobPosition) compare(other jobPosition) int {
	return cmp.Or(cmp.Compare(p.submitUnixNanos, other.submitUnixNanos), cmp.Compare(p.id, other.id))
}

// CompareSubmitOrder orders jobs by submit time, and then by ID.
func CompareSubmitOrder(a, b *Job) int { return a.getPosition().compare(b.getPosition()) }

// A JobPage selects the jobs that answer a ListJobsRequest.
type JobPage struct {
	request *ListJobsRequest
	search  string
	// limit follows every job of the page.
	limit jobPosition
	// With a page size, jobs is in submit order, and holds one more job if another page follows.
	jobs, probes []*Job
}

// NewJobPage returns an empty page. It fails if request is invalid.
func NewJobPage(request *ListJobsRequest) (*JobPage, error) {
	page := &JobPage{
		request: request, search: strings.ToLower(request.GetSearch()), limit: jobPosition{submitUnixNanos: math.MaxInt64},
	}
	if request.GetPageSize() < 0 {
		return nil, fmt.Errorf("page_size is %d, expected at least 0", request.GetPageSize())
	}
	if token := request.GetPageToken(); token != "" {
		text, id, hasID := strings.Cut(token, "/")
		submitUnixNanos, err := strconv.ParseInt(text, 10, 64)
		if err != nil || !hasID {
			return nil, fmt.Errorf("page_token is %q, expected the next_page_token of a response", token)
		}
		page.limit = jobPosition{submitUnixNanos, id}
	}
	return page, nil
}

// AddJobs offers jobs to the page, in any order.
func (p *JobPage) AddJobs(jobs ...*Job) {
	for _, job := range jobs {
		switch {
		case !p.isMatch(job):
		case job.GetSpec().GetProbe() == nil:
			size, index := int(p.request.GetPageSize()), len(p.jobs)
			if size > 0 {
				index, _ = slices.BinarySearchFunc(p.jobs, job, CompareSubmitOrder)
			}
			p.jobs = slices.Insert(p.jobs, index, job)
			if size > 0 && len(p.jobs) > size+1 {
				p.jobs = p.jobs[1:]
			}
		case p.ListsProbes():
			p.probes = append(p.probes, job)
		}
	}
}

// ListsProbes reports whether the page holds the matching link probes.
func (p *JobPage) ListsProbes() bool { return p.request.GetPageToken() == "" }

// MayAddFinished reports whether a finished job without pending notifications, which was submitted from first to
// last, could change the page.
func (p *JobPage) MayAddFinished(first, last time.Time) bool {
	states := p.request.GetStates()
	return (len(states) == 0 || slices.ContainsFunc(states, JobState.IsTerminal)) &&
		!p.request.GetHasPendingNotification() &&
		first.UnixNano() <= p.limit.submitUnixNanos && !p.precedesSince(last) &&
		(!p.hasNextPage() || !last.Before(p.jobs[0].GetSubmitTime().AsTime()))
}

func (p *JobPage) precedesSince(submitTime time.Time) bool {
	return p.request.GetSince() != nil && submitTime.Before(p.request.GetSince().AsTime())
}

func (p *JobPage) hasNextPage() bool {
	return p.request.GetPageSize() > 0 && len(p.jobs) > int(p.request.GetPageSize())
}

func (p *JobPage) isMatch(job *Job) bool {
	if states := p.request.GetStates(); len(states) > 0 && !slices.Contains(states, job.GetState()) ||
		p.request.GetHasPendingNotification() && !job.HasPendingNotification() ||
		p.precedesSince(job.GetSubmitTime().AsTime()) || job.getPosition().compare(p.limit) >= 0 {
		return false
	}
	for name, value := range p.request.GetLabels() {
		if job.GetSpec().GetLabels()[name] != value {
			return false
		}
	}
	hasSearchText := func(text string) bool { return strings.Contains(strings.ToLower(text), p.search) }
	isMatchingLocation := func(location *Location) bool {
		return hasSearchText(location.GetRegion()) || hasSearchText(location.GetUrl()) ||
			hasSearchText(location.GetPartner())
	}
	return hasSearchText(job.GetId()) || isMatchingLocation(job.GetSpec().GetSource()) ||
		slices.ContainsFunc(job.GetSpec().GetDestinations(), isMatchingLocation)
}

// BuildResponse returns the page of the jobs that were added.
func (p *JobPage) BuildResponse() *ListJobsResponse {
	slices.SortFunc(p.jobs, CompareSubmitOrder)
	response := &ListJobsResponse{Jobs: p.jobs, Probes: slices.SortedFunc(slices.Values(p.probes), CompareSubmitOrder)}
	if p.hasNextPage() {
		response.Jobs = p.jobs[1:]
		oldest := response.Jobs[0].getPosition()
		response.NextPageToken = fmt.Sprintf("%d/%s", oldest.submitUnixNanos, oldest.id)
	}
	return response
}
