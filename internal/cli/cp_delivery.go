package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// deliveryFlags holds the flags of cp that adapt a job to its recipients.
type deliveryFlags struct {
	deliversOnce, deletesRemoved    bool
	deletesExcluded                 bool
	minAge                          time.Duration
	copiesLinks, confirmsMounts     bool
	existing, archived, restoreTier string
	filters, resendTargets          []string
}

func addDeliveryFlags(command *cobra.Command) *deliveryFlags {
	f := &deliveryFlags{}
	flags := command.Flags()
	flags.BoolVar(&f.deliversOnce, "deliver-once", false,
		"do not send an object again after its recipient has taken it away")
	flags.BoolVar(&f.deletesRemoved, "delete", false,
		"delete the unmodified copies that were delivered from this source and that it no longer has")
	flags.BoolVar(&f.deletesExcluded, "delete-excluded", false,
		"with --delete: also delete the unmodified copies that the globs or a destination's filter exclude, "+
			"and refuse later jobs that could send those keys there")
	flags.StringArrayVar(
		&f.resendTargets,
		"resend-withdrawn",
		nil,
		"once: let this `partner`, or the destination with this index, get what --delete-excluded has excluded there (repeatable)",
	)
	flags.BoolVar(&f.confirmsMounts, "confirm-mounts", false,
		"with --delete, once, if a warning asks for it: state that every file system of the source is mounted")
	addDurationFlag(flags, &f.minAge, "min-age",
		"leave objects modified within this `duration`, and their sentinels, to a later job")
	flags.StringArrayVar(&f.filters, "destination-filter", nil,
		"`INDEX=FILE`: restrict destination INDEX (from 1) by the '+ GLOB' and '- GLOB' lines of FILE (repeatable)")
	flags.BoolVarP(&f.copiesLinks, "copy-links", "L", false, "copy what symbolic links refer to, instead of the links")
	flags.StringVar(
		&f.existing,
		"existing",
		"update",
		"`update|replace|skip|fail` a key that a destination holds with other content; update replaces only this source's unmodified deliveries",
	)
	flags.StringVar(&f.archived, "archived", "fail",
		"`fail|skip|restore` a source object that is archived; restore writes to the source, and waits for hours")
	flags.StringVar(&f.restoreTier, "restore-tier", "", "`bulk|standard` speed of --archived restore (default bulk)")
	return f
}

// applyFlags requires the selection and the destinations of spec.
func (f *deliveryFlags) applyFlags(ctx context.Context, spec *hopcopyv1.JobSpec, files changeDetector) error {
	spec.Selection.DeliverOnce = f.deliversOnce
	spec.Selection.DeleteRemoved = f.deletesRemoved
	spec.Selection.DeleteExcluded = f.deletesExcluded
	spec.Selection.ConfirmMounts = f.confirmsMounts
	spec.Selection.MinAgeSeconds = f.minAge.Seconds()
	spec.Selection.CopyLinks = spec.Selection.CopyLinks || f.copiesLinks
	if err := f.applyArchivedFlags(spec.Selection); err != nil {
		return err
	}
	policy, isValid := hopcopyv1.ExistingPolicy_value["EXISTING_POLICY_"+strings.ToUpper(f.existing)]
	spec.Selection.Existing = hopcopyv1.ExistingPolicy(policy)
	if !isValid {
		return fmt.Errorf("--existing is %q, expected update, replace, skip or fail", f.existing)
	}
	for _, target := range f.resendTargets {
		if err := allowWithdrawnKeys(spec.Destinations, target); err != nil {
			return err
		}
	}
	for _, filter := range f.filters {
		if err := applyDestinationFilter(ctx, spec.Destinations, filter, files); err != nil {
			return fmt.Errorf("--destination-filter %s: %w", filter, err)
		}
	}
	return nil
}

func (f *deliveryFlags) applyArchivedFlags(selected *hopcopyv1.Selection) error {
	selected.SkipArchived = f.archived == "skip"
	switch {
	case f.archived != "fail" && f.archived != "skip" && f.archived != "restore":
		return fmt.Errorf("--archived is %q, expected fail, skip or restore", f.archived)
	case f.archived != "restore" && f.restoreTier != "":
		return errors.New("--restore-tier needs --archived restore")
	case f.archived != "restore":
	case f.restoreTier == "" || f.restoreTier == "bulk":
		selected.RestoreTier = hopcopyv1.RestoreTier_RESTORE_TIER_BULK
	case f.restoreTier == "standard":
		selected.RestoreTier = hopcopyv1.RestoreTier_RESTORE_TIER_STANDARD
	default:
		return fmt.Errorf("--restore-tier is %q, expected bulk or standard", f.restoreTier)
	}
	return nil
}

func allowWithdrawnKeys(destinations []*hopcopyv1.Location, target string) error {
	for index, destination := range destinations {
		if target == cmp.Or(destination.GetPartner(), strconv.Itoa(index+1)) {
			destination.ResendsWithdrawn = true
			return nil
		}
	}
	return fmt.Errorf("--resend-withdrawn is %q, expected a partner's name or, without --delivery, an index from 1 to %d",
		target, len(destinations))
}

func applyDestinationFilter(
	ctx context.Context,
	destinations []*hopcopyv1.Location,
	filter string,
	files changeDetector,
) error {
	numberText, path, _ := strings.Cut(filter, "=")
	number, err := strconv.Atoi(numberText)
	if err != nil || number < 1 || number > len(destinations) || path == "" {
		return fmt.Errorf("expected INDEX=FILE with an INDEX from 1 to %d", len(destinations))
	}
	destination := destinations[number-1]
	if len(destination.Rules) > 0 {
		return fmt.Errorf("destination %d already has a filter; concatenate the files", number)
	}
	files.recordFile(path)
	parsed, err := runInterruptibly(ctx, func() (*hopcopyv1.Selection, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return selection.ParseFilterFile(file)
	})
	destination.Rules = parsed.GetRules()
	return err
}
