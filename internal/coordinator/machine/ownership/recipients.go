package ownership

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minCompactionSize is the number of entries below which Recipients is not compacted.
const minCompactionSize = 4096

// Recipients holds the last filter and the last withdrawal of each partner and each destination. It is an index of the
// job records, so it is as durable as they are, and depends on nothing that a partner can hide or delete.
// See journal/recipient-records.md.
type Recipients struct {
	// retention is how long the deliveries of a job count after its end.
	retention time.Duration
	getTime   func() time.Time
	// deliveries holds lists in submit order.
	deliveries map[scope][]*delivery
	// liveJobs holds, by ID, the jobs whose records may still change.
	liveJobs map[string]*deliveryJob
	filters  map[selection.FilterKey]*selection.FilterSummary
	// lastWithdrawalTime bounds the submit times of the jobs that delete excluded copies.
	lastWithdrawalTime time.Time
	// entryCount is the total length of the lists, and compactedCount its value after the last compaction.
	entryCount, compactedCount int
}

// A scope selects the deliveries that have one relation to a destination.
type scope struct {
	kind scopeKind
	// isWithdrawal selects only the deliveries for which selection.RecordsWithdrawal holds.
	isWithdrawal            bool
	region, name, sourceURL string
}

type scopeKind uint8

const (
	scopePartner scopeKind = iota
	scopeLocation
	scopeMapping
	// scopeSeries holds the deliveries to the siblings whose names differ only in their numbers.
	scopeSeries
	// scopeChildren and scopeDescendants hold deliveries to the roots in a directory: only restricted ones, or withdrawals.
	scopeChildren
	scopeDescendants
)

// A deliveryJob is the job of some deliveries.
type deliveryJob struct {
	id         string
	submitTime time.Time
	record     *wire.JobRecord
	// hasWaited is set by RecordWait.
	hasWaited bool
}

// IsAdmitted reports whether the job of record may have written to its destinations.
func IsAdmitted(record *wire.JobRecord) bool {
	return record.GetIsAdmitted() || record.GetJob().HasPassedAdmission()
}

// mayDeliver excludes the jobs that have ended before their admission, as one with a wrong filter does.
func mayDeliver(record *wire.JobRecord) bool {
	return IsAdmitted(record) || !record.GetJob().GetState().IsTerminal() &&
		(!record.GetOutcome().IsTerminal() || record.GetOutcome() == hopcopyv1.JobState_JOB_STATE_DONE)
}

// A delivery is one destination of one job.
type delivery struct {
	job *deliveryJob
	// location has only the URL, the endpoint, the declared region and the partner.
	location *hopcopyv1.Location
	// url, sourceURL and mapping are normalized.
	url, sourceURL string
	mapping        mapping
	// sourceSeries is sourceURL with masked numbers.
	sourceSeries string
	filter       *selection.FilterSummary
	// firstTime is the submit time of the first job to the location.
	firstTime time.Time
	// withdrawalSpec is the job's spec if selection.RecordsWithdrawal holds for it and index.
	withdrawalSpec *hopcopyv1.JobSpec
	index          int
}

func describeDelivery(source, destination *hopcopyv1.Location) *delivery {
	m := findMapping(source.GetUrl(), destination.GetUrl())
	return &delivery{
		location: &hopcopyv1.Location{
			Region: destination.GetDeclaredRegion(), Url: destination.GetUrl(), Endpoint: destination.GetEndpoint(),
			Partner: destination.GetPartner(),
		},
		url: storeurl.NormalizeLocation(destination.GetUrl()), sourceURL: storeurl.NormalizeLocation(source.GetUrl()),
		mapping:      mapping{storeurl.NormalizeLocation(m.sourceURL), storeurl.NormalizeLocation(m.destinationURL)},
		sourceSeries: storeurl.MaskNumbers(storeurl.NormalizeLocation(source.GetUrl())),
		filter:       selection.SummarizeFilter(destination.GetRules()),
	}
}

func (d *delivery) getPartnerScope() scope {
	return scope{kind: scopePartner, name: d.location.Partner}
}

func (d *delivery) getLocationScope() scope { return d.getDirectoryScope(scopeLocation, d.url) }

func (d *delivery) getMappingScope() scope {
	return scope{
		kind: scopeMapping, region: d.location.Region, name: d.mapping.destinationURL, sourceURL: d.mapping.sourceURL,
	}
}

func (d *delivery) getDirectoryScope(kind scopeKind, url string) scope {
	return scope{kind: kind, region: d.location.Region, name: url}
}

// listAncestors returns normalized URLs, the outermost first.
func (d *delivery) listAncestors() []string {
	ancestors := storeurl.ListAncestors(d.url)
	for index, ancestor := range ancestors {
		ancestors[index] = storeurl.NormalizeLocation(ancestor)
	}
	return ancestors
}

// getSiblingScope returns a scope without deliveries if the location has no parent.
func (d *delivery) getSiblingScope() scope {
	if ancestors := d.listAncestors(); len(ancestors) > 0 {
		return d.getDirectoryScope(scopeChildren, ancestors[len(ancestors)-1])
	}
	return scope{kind: scopeChildren}
}

func (d *delivery) getSeriesScope() scope {
	parent, name := path.Split(strings.TrimSuffix(d.url, "/"))
	return d.getDirectoryScope(scopeSeries, parent+storeurl.MaskNumbers(name))
}

func (s scope) selectWithdrawals() scope {
	s.isWithdrawal = true
	return s
}

// mayShareServer tells apart the endpoints and the Azure accounts, which no scope names.
func (d *delivery) mayShareServer(other *delivery) bool {
	return !identity.HaveDifferentEndpoints(d.location, other.location) &&
		storeurl.IsSameLocation(d.getStoreURL(), other.getStoreURL())
}

// getStoreURL returns the location's bucket, or the file system's root.
func (d *delivery) getStoreURL() string {
	if ancestors := storeurl.ListAncestors(d.location.Url); len(ancestors) > 0 {
		return ancestors[0]
	}
	return d.location.Url
}

func (d *delivery) hasSameLocation(other *delivery) bool {
	return d.getLocationScope() == other.getLocationScope() && d.mayShareServer(other)
}

func (d *delivery) hasSameSource(other *delivery) bool { return d.sourceURL == other.sourceURL }

func (d *delivery) hasSameSourceSeries(other *delivery) bool {
	return d.sourceSeries == other.sourceSeries
}

// hasNestedSource reports whether the source of one delivery equals or contains that of the other.
func (d *delivery) hasNestedSource(other *delivery) bool {
	_, isInside := storeurl.CutLocation(d.sourceURL, other.sourceURL)
	_, isOutside := storeurl.CutLocation(other.sourceURL, d.sourceURL)
	return isInside || isOutside
}

func (d *delivery) hasRelatedSource(other *delivery) bool {
	return d.hasSameSourceSeries(other) || d.hasNestedSource(other)
}

func (d *delivery) hasSameFilter(other *delivery) bool {
	return d.filter.GetKey() == other.filter.GetKey()
}

func matchAnyDelivery(*delivery) bool { return true }

// getTime returns the zero time for nil.
func (d *delivery) getTime() time.Time {
	if d == nil {
		return time.Time{}
	}
	return d.job.submitTime
}

// selectLater returns nil only if both are nil.
func selectLater(a, b *delivery) *delivery {
	if b.getTime().After(a.getTime()) {
		return b
	}
	return cmp.Or(a, b)
}

// NewRecipients indexes the summaries of finished jobs, and the records of the others. Both may be in any order.
func NewRecipients(
	summaries, records iter.Seq[*wire.JobRecord], retention time.Duration, getTime func() time.Time,
) *Recipients {
	r := &Recipients{
		retention: retention, getTime: getTime, deliveries: map[scope][]*delivery{},
		liveJobs: map[string]*deliveryJob{}, filters: map[selection.FilterKey]*selection.FilterSummary{},
	}
	var all []*delivery
	for _, known := range findRepetitions(summaries) {
		for _, last := range known.lastChange {
			d := r.describeDestination(last.record, last.index)
			d.firstTime = known.first.Job.SubmitTime.AsTime()
			all = append(all, d)
		}
	}
	for id := range r.liveJobs {
		r.ReleaseJob(id)
	}
	for record := range records {
		all = append(all, r.describeJob(record)...)
	}
	slices.SortStableFunc(all, func(a, b *delivery) int { return a.getTime().Compare(b.getTime()) })
	for _, d := range all {
		r.addDelivery(d)
	}
	r.compactedCount = r.entryCount
	return r
}

// AddJob indexes the newest job. Its deliveries count until record shows that it has ended before its admission.
func (r *Recipients) AddJob(record *wire.JobRecord) {
	for _, d := range r.describeJob(record) {
		r.addDelivery(d)
	}
	if r.entryCount > max(2*r.compactedCount, minCompactionSize) {
		r.compactLists()
	}
}

// RecordWait makes the withdrawal with id bind earlier jobs before its admission, because it waits for other jobs.
func (r *Recipients) RecordWait(id string) {
	if job := r.liveJobs[id]; job != nil {
		job.hasWaited = true
	}
}

// ReleaseJob drops the reference to the record of a finished job.
func (r *Recipients) ReleaseJob(id string) {
	if job := r.liveJobs[id]; job != nil {
		job.record = &wire.JobRecord{
			IsAdmitted: IsAdmitted(job.record), Outcome: hopcopyv1.JobState_JOB_STATE_FAILED,
			EndUnixNanos: max(job.record.EndUnixNanos, job.submitTime.UnixNano()),
		}
		delete(r.liveJobs, id)
	}
}

func (r *Recipients) describeJob(record *wire.JobRecord) (deliveries []*delivery) {
	if record.Job.Spec.GetDryRun() || !mayDeliver(record) {
		return nil
	}
	for index := range record.Job.Spec.GetDestinations() {
		deliveries = append(deliveries, r.describeDestination(record, index))
	}
	return deliveries
}

func (r *Recipients) describeDestination(record *wire.JobRecord, index int) *delivery {
	id, spec := record.Job.Id, record.Job.Spec
	if r.liveJobs[id] == nil {
		r.liveJobs[id] = &deliveryJob{id: id, submitTime: record.Job.SubmitTime.AsTime(), record: record}
	}
	d := describeDelivery(spec.GetSource(), spec.Destinations[index])
	d.job, d.index, d.filter = r.liveJobs[id], index, cmp.Or(r.filters[d.filter.GetKey()], d.filter)
	d.firstTime, r.filters[d.filter.GetKey()] = d.getTime(), d.filter
	if selection.RecordsWithdrawal(spec, index) {
		d.withdrawalSpec = spec
	}
	return d
}

func (r *Recipients) addDelivery(d *delivery) {
	if previous := r.findLast(d.getLocationScope(), d.mayShareServer); previous != nil &&
		previous.firstTime.Before(d.firstTime) {
		d.firstTime = previous.firstTime
	}
	if d.deletesExcluded() {
		r.lastWithdrawalTime = d.getTime()
	}
	scopes := []scope{d.getLocationScope(), d.getMappingScope(), d.getSeriesScope()}
	if d.location.Partner != "" {
		scopes = append(scopes, d.getPartnerScope())
	}
	ownCount := len(scopes)
	if d.filter.IsRestricted() || d.withdrawalSpec != nil {
		for _, ancestor := range d.listAncestors() {
			scopes = append(scopes, d.getDirectoryScope(scopeDescendants, ancestor))
		}
		if len(scopes) > ownCount {
			scopes = append(scopes, d.getSiblingScope())
		}
	}
	for index, s := range scopes {
		if index < ownCount || d.filter.IsRestricted() {
			r.deliveries[s] = append(r.deliveries[s], d)
			r.entryCount++
		}
		if s = s.selectWithdrawals(); d.withdrawalSpec != nil {
			r.deliveries[s] = append(r.deliveries[s], d)
			r.entryCount++
		}
	}
}

// isBinding reports whether d has neither expired nor ended before its admission.
func (r *Recipients) isBinding(d *delivery) bool {
	record := d.job.record
	isExpired := record.Outcome.IsTerminal() && record.EndUnixNanos != 0 &&
		r.getTime().Sub(time.Unix(0, record.EndUnixNanos)) > r.retention
	return mayDeliver(record) && !isExpired
}

// iterateNewestFirst yields the binding deliveries of s.
func (r *Recipients) iterateNewestFirst(s scope) iter.Seq[*delivery] {
	return func(yield func(*delivery) bool) {
		for _, d := range slices.Backward(r.deliveries[s]) {
			if r.isBinding(d) && !yield(d) {
				return
			}
		}
	}
}

// findLast returns the newest binding delivery of s for which isMatch holds, or nil.
func (r *Recipients) findLast(s scope, isMatch func(*delivery) bool) *delivery {
	for d := range r.iterateNewestFirst(s) {
		if isMatch(d) {
			return d
		}
	}
	return nil
}

// compactLists removes each delivery that is not binding. Of the admitted ones with the same location, partner and source,
// it keeps those of selectLastChange. A job that resends withdrawn keys does not replace a withdrawal.
func (r *Recipients) compactLists() {
	type variant struct {
		url, endpoint, partner, sourceURL string
		isDeletion                        bool
	}
	r.entryCount = 0
	clear(r.filters)
	for s, list := range r.deliveries {
		admitted, isKept := map[variant][]*delivery{}, map[*delivery]bool{}
		for d := range r.iterateNewestFirst(s) {
			isDeletion := s.isWithdrawal && d.deletesExcluded()
			v := variant{d.location.Url, d.location.Endpoint, d.location.Partner, d.sourceURL, isDeletion}
			if IsAdmitted(d.job.record) {
				admitted[v] = append(admitted[v], d)
			} else {
				isKept[d] = len(admitted[v]) == 0
			}
		}
		for _, newestFirst := range admitted {
			for _, d := range selectLastChange(newestFirst, (*delivery).hasSameFilter) {
				isKept[d] = true
			}
		}
		kept := slices.Clone(slices.DeleteFunc(list, func(d *delivery) bool { return !isKept[d] }))
		for _, d := range kept {
			r.filters[d.filter.GetKey()] = d.filter
		}
		r.entryCount += len(kept)
		if r.deliveries[s] = kept; len(kept) == 0 {
			delete(r.deliveries, s)
		}
	}
	r.compactedCount = r.entryCount
}

// selectLastChange returns the first element of newestFirst, and then the two between which the filter last changed, the
// newer first. It omits those two if the filter never changed.
func selectLastChange[T any](newestFirst []T, haveSameFilter func(a, b T) bool) []T {
	index := slices.IndexFunc(newestFirst, func(element T) bool { return !haveSameFilter(newestFirst[0], element) })
	if index < 0 {
		return []T{newestFirst[0]}
	}
	return []T{newestFirst[0], newestFirst[index-1], newestFirst[index]}
}
