//go:build linux

package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func buildReply(commandLine, state string, spentUSD float64, verifiedCount int) *command {
	stdout := fmt.Sprintf(`{"id":"job","state":%q,"spent_usd":%v,"committed_usd":2.5,`+
		`"destinations":[{"region":"west","objects_verified":%d},{"region":"east","objects_verified":%[3]d}]}`,
		state, spentUSD, verifiedCount)
	return &command{strings.Fields(commandLine), harness.Result{Stdout: stdout}}
}

// exampleRecord is a correct record of one job, in the order of its fields.
type exampleRecord struct {
	submit, status, report *command
	objectScan             *scan
	sentinelScan           *scan
	wait, invoice          *command
	finalScan              *scan
}

func newExampleRecord() *exampleRecord {
	return &exampleRecord{
		submit: buildReply("cp --detach --max-cost 3 --deny-region offshore", "listing", 0, 0),
		status: buildReply("job status job", "running", 1, 1),
		report: &command{
			strings.Fields("job report job"), harness.Result{Stdout: `{"key":"a","region":"west","status":"copied"}`},
		},
		objectScan:   &scan{Region: "west", IsInitial: true, Changes: map[string]object{"a": {"digest-a", "1"}}},
		sentinelScan: &scan{Region: "west", Changes: map[string]object{sentinelKey: {"digest-s", "2"}}},
		wait:         buildReply("job wait job", "done", 2, 2),
		invoice:      &command{strings.Fields("cluster invoice --job job"), harness.Result{Stdout: `{"total_usd":2}`}},
		finalScan:    &scan{Region: "west", Changes: map[string]object{}, MarkerBefore: "job", MarkerAfter: "job"},
	}
}

func (r *exampleRecord) findViolations() map[string][]string {
	return findSequenceViolations([]event{
		{SourceWrites: map[string]string{"a": "digest-a", sentinelKey: "digest-s"}}, {Command: r.submit},
		{Command: r.status}, {Command: r.report},
		{Scan: r.objectScan}, {Scan: r.sentinelScan}, {Command: r.wait}, {Command: r.invoice}, {Scan: r.finalScan},
	})
}

// findSequenceViolations checks events that happened one after the other.
func findSequenceViolations(events []event) map[string][]string {
	for index := range events {
		events[index].Start = time.Unix(int64(index), 0)
		events[index].End = time.Unix(int64(index), 1)
	}
	return buildHistory(events, 0).findViolations()
}

func TestChecksDetectEachViolation(t *testing.T) {
	require.Empty(t, newExampleRecord().findViolations())
	for promise, corruptRecord := range map[string]func(*exampleRecord){
		promiseIntact:    func(r *exampleRecord) { r.objectScan.Changes["a"] = object{"truncated", "1"} },
		promiseVerified:  func(r *exampleRecord) { r.status = buildReply("job status job", "running", 1, 2) },
		promiseCap:       func(r *exampleRecord) { r.invoice.Stdout = `{"total_usd":3.1}` },
		promiseLedger:    func(r *exampleRecord) { r.status = buildReply("job status job", "running", 2.5, 1) },
		promiseNoLoss:    func(r *exampleRecord) { r.finalScan.Changes["a"] = object{} },
		promiseNoRecopy:  func(r *exampleRecord) { r.finalScan.Changes["a"] = object{"digest-a", "3"} },
		promiseMarker:    func(r *exampleRecord) { r.objectScan.MarkerBefore = "job" },
		promiseResidency: func(r *exampleRecord) { r.invoice.Stdout = `{"links":[{"dst":"offshore"}]}` },
		promiseContract:  func(r *exampleRecord) { r.wait.ExitCode = 1 },
		promiseCommitted: func(r *exampleRecord) {
			r.report = &command{r.invoice.Arguments, harness.Result{Stdout: `{"total_usd":2.6}`}}
		},
		promiseSentinel: func(r *exampleRecord) {
			r.objectScan.Changes, r.finalScan.Changes = r.sentinelScan.Changes, r.objectScan.Changes
		},
	} {
		record := newExampleRecord()
		corruptRecord(record)
		require.Contains(t, record.findViolations(), promise)
	}
}

func TestReplyAboutADoneJobSurvivesTheWithdrawalOfItsSentinel(t *testing.T) {
	example := newExampleRecord()
	buildReport := func(key string) event {
		stdout := fmt.Sprintf(`{"key":%q,"region":"west","status":"copied"}`, key)
		return event{Command: &command{example.report.Arguments, harness.Result{Stdout: stdout}}}
	}
	buildRemoval := func(key string) event {
		return event{Scan: &scan{Region: "west", Changes: map[string]object{key: {}}}}
	}
	var (
		start = []event{
			{SourceWrites: map[string]string{"a": "digest-a", sentinelKey: "digest-s"}},
			{Command: example.submit}, {Scan: example.objectScan},
		}
		publication = event{Scan: example.sentinelScan}
		done        = event{Command: example.wait}
		finalScan   = event{Scan: example.finalScan}
		emptyScan   = event{Scan: &scan{Region: "west"}}
		edit        = event{SourceWrites: map[string]string{"a": "digest-b", sentinelKey: "digest-t"}}
		nextJob     = event{Command: &command{
			example.submit.Arguments, harness.Result{Stdout: strings.Replace(example.submit.Stdout, "job", "next", 1)},
		}}
		refusedJob = event{Command: &command{
			example.submit.Arguments,
			harness.Result{Stdout: strings.Replace(nextJob.Command.Stdout, "listing", "refused", 1), ExitCode: 3},
		}}
		report     = buildReport(sentinelKey)
		status     = event{Command: buildReply("job status job", "done", 2, 2)}
		withdrawal = buildRemoval(sentinelKey)
	)
	for name, test := range map[string]struct {
		events        []event
		expectedCount int
	}{
		"report":           {[]event{publication, done, finalScan, edit, nextJob, report, withdrawal}, 0},
		"status":           {[]event{publication, done, finalScan, edit, nextJob, status, withdrawal}, 0},
		"no later job":     {[]event{publication, done, finalScan, edit, report, withdrawal}, 1},
		"unchanged source": {[]event{publication, done, finalScan, nextJob, report, withdrawal}, 1},
		"other key":        {[]event{publication, done, finalScan, edit, nextJob, buildReport("a"), buildRemoval("a")}, 1},
		"premature report": {[]event{report, emptyScan, publication, done, finalScan, edit, nextJob, withdrawal}, 1},
		"early withdrawal": {[]event{publication, done, finalScan, edit, withdrawal, nextJob, report, emptyScan}, 1},
		"late edit":        {[]event{publication, done, finalScan, nextJob, withdrawal, edit, report, emptyScan}, 1},
		"refused job":      {[]event{publication, done, finalScan, edit, refusedJob, report, withdrawal}, 1},
		// The count of the final reply and the outcome are violations too.
		"no publication": {[]event{done, finalScan, edit, nextJob, report, emptyScan}, 3},
	} {
		violations := findSequenceViolations(slices.Concat(start, test.events))
		assert.Len(t, violations[promiseVerified], test.expectedCount, name)
	}
}

func TestStatedCapIsCheckedAfterTheLastFault(t *testing.T) {
	buildEvent := func(commandLine, stdout string) event {
		return event{Command: &command{strings.Fields(commandLine), harness.Result{Stdout: stdout}}}
	}
	var (
		endOfFaults  = event{IsEndOfFaults: true}
		refusal      = buildEvent("job wait first", `{"id":"first","state":"refused","required_cost_usd":3}`)
		pause        = buildEvent("job wait job", `{"id":"job","state":"paused","required_cost_usd":3}`)
		partialPause = buildEvent("job wait job",
			`{"id":"job","state":"paused","required_cost_usd":3,"required_cost_is_partial":true}`)
		statedCap  = buildEvent("cp --detach --max-cost 3", `{"id":"job","state":"running"}`)
		lowerCap   = buildEvent("cp --detach --max-cost 2", `{"id":"job","state":"running"}`)
		refusedCap = buildEvent("cp --max-cost 3", `{"id":"job","state":"refused"}`)
		completion = buildEvent("job wait job", `{"id":"job","state":"done"}`)
	)
	for name, test := range map[string]struct {
		events        []event
		expectedCount int
	}{
		"done":                  {[]event{endOfFaults, lowerCap, pause, statedCap, completion}, 0},
		"pause after a refusal": {[]event{refusal, endOfFaults, statedCap, pause}, 1},
		"pause after a pause":   {[]event{lowerCap, pause, endOfFaults, statedCap, pause}, 1},
		"second refusal":        {[]event{endOfFaults, refusal, refusedCap}, 1},
		"further fault":         {[]event{refusal, statedCap, endOfFaults, pause}, 0},
		"lower cap":             {[]event{endOfFaults, refusal, lowerCap, pause}, 0},
		"partial cost":          {[]event{endOfFaults, lowerCap, partialPause, statedCap, pause}, 0},
	} {
		require.Len(t, findSequenceViolations(test.events)[promiseStatedCap], test.expectedCount, name)
	}
}

func TestErrorDocumentIsNoReplyAboutAJob(t *testing.T) {
	record := newExampleRecord()
	record.status.Result = harness.Result{Stdout: `{"error":"no leader"}`, ExitCode: 1}
	require.Empty(t, record.findViolations())
}
