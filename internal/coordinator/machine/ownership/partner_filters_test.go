package ownership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const testRetention = 1000 * time.Hour

// buildPartnerSpec takes words that are separated by spaces: "from=SOURCE", "withdraw", "exclude=GLOB", "resend",
// or a destination of the form PARTNER:DIRECTORY:GLOB,-GLOB. A destination in parentheses is omitted.
func buildPartnerSpec(words string) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: "/runs"}, OmittedDestinations: map[uint32]*hopcopyv1.Location{},
		Selection: &hopcopyv1.Selection{},
	}
	for word := range strings.FieldsSeq(words) {
		if source, isSource := strings.CutPrefix(word, "from="); isSource {
			spec.Source.Url = "/" + source
		} else if word == "withdraw" {
			spec.Selection.DeleteRemoved, spec.Selection.DeleteExcluded = true, true
		} else if glob, isExclude := strings.CutPrefix(word, "exclude="); isExclude {
			spec.Selection.Rules = append(spec.Selection.Rules, &hopcopyv1.FilterRule{Glob: glob, Exclude: true})
		} else if word != "resend" {
			fields := strings.Split(strings.Trim(word, "()"), ":")
			location := &hopcopyv1.Location{
				Partner: fields[0], Url: "/" + fields[1], ResendsWithdrawn: strings.Contains(words, "resend"),
			}
			for _, rule := range strings.FieldsFunc(fields[2], func(r rune) bool { return r == ',' }) {
				glob, isExclude := strings.CutPrefix(rule, "-")
				location.Rules = append(location.Rules, &hopcopyv1.FilterRule{Glob: glob, Exclude: isExclude})
			}
			if word[0] == '(' {
				spec.OmittedDestinations[uint32(len(spec.ListAllDestinations()))] = location
			} else {
				spec.Destinations = append(spec.Destinations, location)
			}
		}
	}
	return spec
}

// A recipientFixture adds one job a second.
type recipientFixture struct {
	*Recipients
	now     time.Time
	records []*wire.JobRecord
}

// newRecipientFixture adds a done job for each part of history, which "; " separates.
func newRecipientFixture(history string) *recipientFixture {
	f := &recipientFixture{now: time.Unix(1e9, 0)}
	f.restoreIndex()
	for words := range strings.SplitSeq(history, "; ") {
		f.addJob(words, hopcopyv1.JobState_JOB_STATE_DONE)
	}
	return f
}

func (f *recipientFixture) restoreIndex() {
	f.Recipients = NewRecipients(
		slices.Values(OmitRepetitions(f.records)),
		func(func(*wire.JobRecord) bool) {},
		testRetention,
		func() time.Time { return f.now },
	)
}

func (f *recipientFixture) addJob(words string, state hopcopyv1.JobState) *wire.JobRecord {
	f.now = f.now.Add(time.Second)
	record := &wire.JobRecord{Job: &hopcopyv1.Job{
		Id: fmt.Sprint(
			"job-",
			len(f.records),
		),
		Spec:       buildPartnerSpec(words),
		State:      state,
		SubmitTime: timestamppb.New(f.now),
	}}
	if state.IsTerminal() {
		record.Outcome, record.EndUnixNanos = state, f.now.UnixNano()
	}
	f.records = append(f.records, record)
	f.AddJob(record)
	return record
}

func (f *recipientFixture) checkJob(words string) error {
	if err := f.CheckWithdrawals(buildPartnerSpec(words)); err != nil {
		return err
	}
	return f.CheckFilters(buildPartnerSpec(words))
}

// requireVerdicts checks each job, with its expected error, before and after a compaction and a restore.
func requireVerdicts(t *testing.T, history string, verdicts map[string]string) {
	t.Helper()
	f := newRecipientFixture(history)
	for _, prepare := range []func(){func() {}, f.compactLists, f.restoreIndex} {
		prepare()
		for next, expected := range verdicts {
			if err := f.checkJob(next); expected == "" {
				require.NoError(t, err, "%q after %q", next, history)
			} else {
				require.ErrorContains(t, err, expected, "%q after %q", next, history)
			}
		}
	}
}

const (
	missingText   = "its last job had a filter, and this job has no --destination-filter"
	movedText     = "has the filter that another destination had"
	shiftedText   = "moves filters between destinations"
	withdrawnText = "could send keys that were withdrawn"
)

func TestRestrictedPartnerChangesItsFilterOnlyUnderTheSameNameAndDestination(t *testing.T) {
	for _, history := range []string{"a:A:x b:B:y c:C:**", "a:A:x; b:B:y; c:C:**"} {
		requireVerdicts(t, history, map[string]string{
			"b:B:y a:A:z":         "",
			"a:A:**":              "",
			"a:A:y b:B:y":         "",
			"a:A:y (b:B:y)":       "",
			"a:A:-/.hopcopy/,y":   "",
			"a:N:x":               "",
			"n:A:x":               "",
			"n:N:**":              "",
			"c:N:z":               "",
			"a:N:**":              "partner a has another destination and another filter",
			"from=other a:N:**":   "partner a has another destination and another filter",
			"a:N:":                missingText,
			"a:B:x b:A:y":         "partner a has the destination that partner b had",
			"a:A:y":               "partner a " + movedText,
			"a:A:y b:B:x c:C:z":   "partner a " + movedText,
			"a:A:y (b:B:x)":       "partner a " + movedText,
			"(a:A:**) c:C:x":      "partner a " + movedText,
			"a:A:y,v b:B:x,w":     "partner a " + movedText,
			"a:A:y b:B:** c:C:x":  "partner a " + movedText,
			"a:A:x,v b:B:y,v":     "",
			"a:A:v b:B:v (c:C:v)": "",
		})
	}
}

func TestRulesThatMoveBetweenDestinationsNeedAConfirmation(t *testing.T) {
	requireVerdicts(t, ":a/in:-x,** :b/in:-y,**", map[string]string{
		":a/in:-y,-v,** :b/in:-x,-w,**":                   shiftedText,
		":a/in:-y,-x,** :b/in:-x,-y,**":                   "",
		":b/in:-x,**":                                     shiftedText,
		":a/in:-/.hopcopy/,-y,** :b/in:-x,**":             shiftedText,
		":a/in:-/.hopcopy/,-y,** :b/in:-/.hopcopy/,-x,**": "",
		"from=latest :a/new:-y,** :b/new:-x,**":           shiftedText,
		"from=latest :a/new:-x,** :b/new:-y,**":           "",
	})
	requireVerdicts(t, ":A:** :B:x", map[string]string{":B:**": shiftedText, ":A:** :B:**": "", ":A: :B:**": ""})
	requireVerdicts(t, ":A: :B:x", map[string]string{":B:**": "", ":A:** :B:**": ""})
	requireVerdicts(t, "a:A:-/.hopcopy/,y b:B:y", map[string]string{"a:A:y": ""})
	requireVerdicts(t, "a:A:x b:B:-/.hopcopy/,**", map[string]string{"a:A:-/.hopcopy/,** b:B:x": movedText})
}

func TestDestinationWithoutAFilterIsCheckedAgainstRelatedRoots(t *testing.T) {
	requireVerdicts(t, ":inbox/old:; from=latest :inbox/41:-S2/,**", map[string]string{
		"from=latest :inbox/42:":                  missingText,
		"from=other :inbox/42:":                   missingText,
		"from=other :inbox:":                      missingText,
		"from=other :inbox/41/a/b:":               missingText,
		"from=latest :inbox/42:**":                "",
		"from=latest :inbox/41:-S2/,** :inbox/b:": "",
		":inbox/old:":                             "",
		":other/42:":                              "",
	})
	requireVerdicts(t, ":inbox/41:x; :inbox/41:**", map[string]string{":inbox/42:": "", "from=other :inbox:": ""})
	requireVerdicts(t, "from=runs/41 :inbox/41:x; from=runs/42 :inbox/42:**",
		map[string]string{"from=runs/43 :inbox/43:": ""})
}

func TestWithdrawalFollowsItsRecipientToOtherRoots(t *testing.T) {
	const withdrawal = "from=latest :inbox/old:**; withdraw from=runs/41 a:inbox/41:-S2/,**"
	requireVerdicts(t, withdrawal, map[string]string{
		"from=runs/42 a:inbox/42:**":        withdrawnText,
		"from=runs/42 :inbox/42:**":         withdrawnText,
		"from=latest :inbox/42:**":          withdrawnText,
		"from=other a:elsewhere:**":         withdrawnText,
		"from=runs/42 a:inbox/42:-S2/,**":   "",
		"resend from=runs/42 a:inbox/42:**": "",
		"from=latest b:inbox/b:**":          "",
		"from=latest :inbox/old:**":         "",
	})
	requireVerdicts(
		t,
		withdrawal+"; from=latest :inbox/42:-S2/,**",
		map[string]string{"from=latest :inbox/42:**": withdrawnText},
	)
	requireVerdicts(t, withdrawal+"; resend from=runs/42 a:inbox/42:-S3/,**", map[string]string{
		"from=runs/43 a:inbox/43:-S3/,**": "",
		"from=runs/43 a:inbox/43:**":      withdrawnText,
		"from=runs/41 a:inbox/41:-S3/,**": withdrawnText,
		"from=runs/41 a:inbox/41:-S2/,**": "",
	})
}

func TestPartnerIsCheckedAgainstItsLastDeliveryFromTheSameSource(t *testing.T) {
	const movedPartnerText = "partner a has another destination and another filter"
	for _, reports := range []string{"a:docs:**", "a:docs:*.pdf"} {
		requireVerdicts(t, "from=runs/41 a:inbox/a:-S2/,**; from=reports "+reports, map[string]string{
			"from=runs/41 a:inbox/b:**":      movedPartnerText,
			"from=runs/42 a:inbox/b:**":      movedPartnerText,
			"from=other a:inbox/b:**":        movedPartnerText,
			"from=runs/41 a:inbox/b:-S2/,**": "",
			"from=runs/42 a:inbox/b:-S2/,**": "",
			"from=other a:inbox/b:-S2/,**":   "",
		})
	}
	requireVerdicts(t, "from=reports a:docs:**; a:A:x", map[string]string{"from=reports a:new:**": ""})
	requireVerdicts(t, "a:A:x; from=reports a:A:**", map[string]string{"a:N:**": movedPartnerText})
	requireVerdicts(t, "a:A:x; a:A:**", map[string]string{"from=other a:N:**": ""})
	requireVerdicts(t, "a:A:x; b:B:y; from=reports b:docs:**", map[string]string{"a:A:y": movedText})
}

func TestMirrorsOfDisjointDirectoriesKeepTheirOwnGlobs(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"disk1", "disk2"}} {
		first := fmt.Sprintf("withdraw exclude=*.tmp from=data/%s :backup/%[1]s:", names[0])
		second := fmt.Sprintf("withdraw exclude=*.log from=data/%s :backup/%[1]s:", names[1])
		requireVerdicts(t, first+"; resend "+second, map[string]string{
			first:                                 "",
			second:                                "",
			"from=other/z :backup/unrelated:":     "",
			"from=data/new :backup/new:":          withdrawnText,
			"from=data :backup:":                  withdrawnText,
			strings.Replace(first, "tmp", "x", 1): withdrawnText,
		})
	}
	f := newRecipientFixture(":other:")
	plainCopy := f.addJob("from=data/a :backup/a:", hopcopyv1.JobState_JOB_STATE_RUNNING).Job
	nextWeek := f.addJob("from=data/42 :backup/42:", hopcopyv1.JobState_JOB_STATE_RUNNING).Job
	f.addJob("withdraw exclude=S2/ from=data/41 :backup/41:", hopcopyv1.JobState_JOB_STATE_DONE)
	require.NoError(t, f.CheckLaterWithdrawals(plainCopy, true))
	require.ErrorContains(t, f.CheckLaterWithdrawals(nextWeek, true), withdrawnText)
}

func TestGlobsOfAWithdrawalDoNotBindAnEarlierDeliveryOfAnotherSource(t *testing.T) {
	const history = "from=reports a:a/docs:** b:b/docs:**; withdraw exclude=tmp/ a:a/runs:** b:b/runs:-S2/,**"
	requireVerdicts(t, history, map[string]string{
		"from=reports a:a/docs:**":      "",
		"from=reports b:b/docs:-S2/,**": "",
		"from=reports b:b/docs:**":      withdrawnText,
		"from=runs/1 a:a/docs:**":       withdrawnText,
		"from=other a:new:**":           withdrawnText,
	})
	for _, override := range []string{"resend", "resend withdraw"} {
		requireVerdicts(t, history+"; "+override+" from=reports b:b/docs:**",
			map[string]string{"exclude=tmp/ b:new:**": withdrawnText, "from=reports b:b/docs:**": ""})
	}
}

func TestEachSeriesInAParentContinuesItsOwnRecords(t *testing.T) {
	const firstWeek, exchange = ":out/a-41:** :out/b-41:-S2/,**", ":out/a-42:-S2/,** :out/b-42:**"
	requireVerdicts(t, "withdraw "+firstWeek, map[string]string{
		":out/a-42:** :out/b-42:-S2/,**": "",
		":out/a-42:**":                   "",
		":out/b-42:**":                   withdrawnText,
		":out/c-42:**":                   withdrawnText,
	})
	requireVerdicts(t, firstWeek, map[string]string{exchange: shiftedText, ":out/b-42:": missingText})
	requireVerdicts(t, ":out/a-41:**; :out/b:x", map[string]string{":out/a-42:": missingText})
	requireVerdicts(t, "withdraw :out/b-41:-S2/,**; resend :out/a-42:**", map[string]string{":out/b-42:**": withdrawnText})
}

func TestRecipientsWithEqualFiltersMayMakeTheSameEdit(t *testing.T) {
	for history, expected := range map[string]string{
		"a:A:x; b:B:x; a:A:y":               "",
		"a:A:x; b:B:x; a:A:y; a:A:y; a:A:y": "",
		"a:A:w; b:B:w; a:A:x; b:B:x; a:A:y": "",
		"a:A:w; b:B:x; a:A:y":               movedText,
		"a:A:x; a:A:w; b:B:x; a:A:y":        movedText,
		"a:A:x; a:A:y; b:B:x; a:A:y":        movedText,
		"a:A:y; b:B:x; a:A:x; a:A:y":        movedText,
	} {
		requireVerdicts(t, history, map[string]string{"b:B:y": expected})
	}
}

// This is an expected failure: see journal/bug-616-shared-edit-is-refused.md.
func TestKnownBug616SharedEditIsRefusedIfTheRecipientsChangeTheirOrder(t *testing.T) {
	requireVerdicts(t, "b:B:x; a:A:x; a:A:y", map[string]string{"b:B:y": movedText})
}

func TestOlderUnrestrictedDeliveryHidesNoRestrictionOfAPartner(t *testing.T) {
	for history, next := range map[string]string{
		"from=reports a:D:**; a:I:-S2/,**": "a:D:**",
		"from=runs/1 a:D:**; a:I:-S2/,**":  "from=runs/2 a:N:**",
		"a:D:**; from=runs/2 a:I:-S2/,**":  "a:N:**",
	} {
		requireVerdicts(t, history, map[string]string{next: "another destination and another filter"})
	}
	require.NoError(t, newRecipientFixture("from=reports a:D:**; a:I:-S2/,**").checkJob("from=reports a:D:**"))
}

func TestOutdatedFileDoesNotContinueAPartnersFormerUnrestrictedDelivery(t *testing.T) {
	const movedPartnerText = "partner a has another destination and another filter"
	const history = "a:D:**; a:I:-S2/,**"
	requireVerdicts(t, history, map[string]string{
		"a:D:**":               movedPartnerText,
		"from=runs/2 a:D/2:**": movedPartnerText,
		"a:D:-S2/,**":          "",
		"a:I:-S2/,**":          "",
		"second:D:**":          "",
	})
	requireVerdicts(t, "from=runs/41 a:D/41:**; from=runs/42 a:I/42:-S2/,**",
		map[string]string{"from=runs/43 a:D/43:**": movedPartnerText, "from=runs/43 a:I/43:-S2/,**": ""})
	require.NoError(t, newRecipientFixture("from=study1 a:D:**; from=study2 a:I:-S2/,**").checkJob("from=study1 a:D:**"))
	// Two standing deliveries of one source need two names.
	requireVerdicts(t, history+"; second:D:**; a:I:-S2/,**", map[string]string{"second:D:**": "", "a:I:-S2/,**": ""})
}

func TestLaterWithdrawalBindsAnUnfinishedJobUnlessItIsRejected(t *testing.T) {
	f := newRecipientFixture("a:A:**")
	job := f.addJob("resend a:A:**", hopcopyv1.JobState_JOB_STATE_PAUSED).Job
	withdrawal := f.addJob("withdraw a:A:-S2/,**", hopcopyv1.JobState_JOB_STATE_LISTING)
	require.ErrorContains(t, f.CheckLaterWithdrawals(job, false), withdrawnText)
	require.NoError(t, f.CheckLaterWithdrawals(job, true))

	withdrawal.Outcome = hopcopyv1.JobState_JOB_STATE_FAILED
	require.NoError(t, f.CheckLaterWithdrawals(job, false))
	require.NoError(t, f.checkJob("a:A:"))

	withdrawal.IsAdmitted = true // The limit record of a lost job has no admitted plan.
	require.ErrorContains(t, f.CheckLaterWithdrawals(job, true), withdrawnText)
	require.NoError(t, f.CheckLaterWithdrawals(withdrawal.Job, true))
}

func TestRecipientsGrowWithTheirNumberAndExpire(t *testing.T) {
	f := newRecipientFixture("withdraw a:x/A:-S2/,**")
	for range 3 * minCompactionSize {
		f.ReleaseJob(f.addJob("a:x/A:-S2/,** b:y/B:**", hopcopyv1.JobState_JOB_STATE_DONE).Job.Id)
	}
	require.LessOrEqual(t, f.entryCount, minCompactionSize)
	require.ErrorContains(t, f.checkJob("a:x/A:**"), withdrawnText)
	f.now = f.now.Add(testRetention + time.Second)
	require.NoError(t, f.checkJob("a:x/A:"))
	f.compactLists()
	require.Empty(t, f.deliveries)
}

// BenchmarkCheckAmongManyJobs has 50,000 finished and 10,000 queued jobs, each with a filter and a root of its own.
func BenchmarkCheckAmongManyJobs(b *testing.B) {
	f := newRecipientFixture("withdraw a:a/in:-S2/,**; b:b/in:x")
	for index := range 60_000 {
		state := hopcopyv1.JobState_JOB_STATE_DONE
		if index >= 50_000 {
			state = hopcopyv1.JobState_JOB_STATE_LISTING
		}
		f.addJob(fmt.Sprintf(":inbox/%d:S%[1]d/,-**", index), state)
	}
	for name, words := range map[string]string{"unchanged": "a:a/in:-S2/,**", "sibling": ":inbox/new:", "widened": "b:b/in:y"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = f.checkJob(words)
			}
		})
	}
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			f.restoreIndex()
		}
	})
}
