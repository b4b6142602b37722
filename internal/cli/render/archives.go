package render

import (
	"fmt"
	"io"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/restore"
)

// archivesDocument describes the source objects that a job needs and cannot read yet.
type archivesDocument struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Restores has the job's own quote, or one for each tier if it has none.
	Restores []restoreDocument `json:"restores"`
}

type restoreDocument struct {
	Tier        string  `json:"restore_tier"`
	Objects     int64   `json:"objects"`
	Bytes       int64   `json:"bytes"`
	FeeUSD      float64 `json:"fee_usd"`
	WaitSeconds float64 `json:"wait_seconds"`
	Days        int32   `json:"days"`
	WaitUSD     float64 `json:"wait_usd,omitempty"`
}

// listRestorePlans returns the quotes of archivesDocument.Restores, with their tiers.
func listRestorePlans(job *hopcopyv1.Job) (tiers []hopcopyv1.RestoreTier, plans []*hopcopyv1.RestorePlan) {
	if plan := job.GetRestorePlan(); plan != nil {
		return append(tiers, job.GetSpec().GetSelection().GetRestoreTier()), append(plans, plan)
	}
	offline := slices.DeleteFunc(
		slices.Clone(job.GetArchives()),
		func(v *hopcopyv1.ArchiveVolume) bool { return !v.IsOffline() },
	)
	if len(offline) == 0 {
		return nil, nil
	}
	tiers = []hopcopyv1.RestoreTier{hopcopyv1.RestoreTier_RESTORE_TIER_BULK, hopcopyv1.RestoreTier_RESTORE_TIER_STANDARD}
	for _, tier := range tiers {
		needs := restore.Needs{Volumes: offline, Tier: tier, SourceFees: job.GetSpec().GetSource().GetFees()}
		plans = append(plans, needs.BuildPlan(restore.MinDays))
	}
	return tiers, plans
}

func buildArchivesDocument(job *hopcopyv1.Job) *archivesDocument {
	tiers, plans := listRestorePlans(job)
	if len(plans) == 0 {
		return nil
	}
	document := &archivesDocument{}
	document.Objects, document.Bytes = hopcopyv1.SumOfflineVolumes(job.GetArchives())
	for i, plan := range plans {
		document.Restores = append(document.Restores, restoreDocument{
			Tier: tiers[i].Name(), Objects: plan.Objects, Bytes: plan.Bytes, FeeUSD: units.Money(plan.FeeNanodollars).USD(),
			WaitSeconds: plan.WaitSeconds, Days: plan.Days, WaitUSD: restore.SumWaitCost(plan).USD(),
		})
	}
	return document
}

func printArchives(output io.Writer, job *hopcopyv1.Job) {
	tiers, plans := listRestorePlans(job)
	if len(plans) == 0 {
		return
	}
	if objectCount, byteCount := hopcopyv1.SumOfflineVolumes(job.GetArchives()); objectCount > 0 {
		fmt.Fprintf(output, "Archived\t%s (%v) cannot be read without a restore\n",
			FormatObjectCount(objectCount), units.Bytes(byteCount))
	} else {
		fmt.Fprintln(output, "Archived\tno object awaits a restore")
	}
	for i, plan := range plans {
		fmt.Fprintf(output, "  %s restore\t%s (%v): up to %v in fees and %s of waiting, with copies for %d d; ",
			tiers[i].Name(), FormatObjectCount(plan.Objects), units.Bytes(plan.Bytes), units.Money(plan.FeeNanodollars),
			FormatSeconds(plan.WaitSeconds), plan.Days)
		if job.GetRestorePlan() == nil {
			fmt.Fprintf(output, "'--archived restore --restore-tier %s --dry-run' adds their transfer\n", tiers[i].Name())
		} else {
			fmt.Fprintf(output, "the quote includes both, and %v for the wait with its %d listings\n",
				restore.SumWaitCost(plan), plan.CheckCount)
		}
	}
}
