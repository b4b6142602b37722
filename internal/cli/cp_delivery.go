package cli

import (
	"context"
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
	deliversOnce, deletesRemoved bool
	deletesExcluded              bool
	minAge                       time.Duration
	copiesLinks, confirmsMounts  bool
	existing, archived           string
	filters                      []string
}

func addDeliveryFlags(command *cobra.Command) *deliveryFlags {
	f := &deliveryFlags{}
	flags := command.Flags()
	flags.BoolVar(&f.deliversOnce, "deliver-once", false,
		"do not send an object again after its recipient has taken it away")
	flags.BoolVar(&f.deletesRemoved, "delete", false,
		"delete the unmodified copies that were delivered from this source and that it no longer has")
	flags.BoolVar(&f.deletesExcluded, "delete-excluded", false,
		"with --delete: also delete the unmodified copies that the globs or a destination's filter exclude")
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
	flags.StringVar(&f.archived, "archived", "fail", "`fail|skip` a source object that is archived")
	return f
}

// applyFlags requires the selection and the destinations of spec.
func (f *deliveryFlags) applyFlags(ctx context.Context, spec *hopcopyv1.JobSpec) error {
	spec.Selection.DeliverOnce = f.deliversOnce
	spec.Selection.DeleteRemoved = f.deletesRemoved
	spec.Selection.DeleteExcluded = f.deletesExcluded
	spec.Selection.ConfirmMounts = f.confirmsMounts
	spec.Selection.MinAgeSeconds = f.minAge.Seconds()
	spec.Selection.CopyLinks = spec.Selection.CopyLinks || f.copiesLinks
	spec.Selection.SkipArchived = f.archived == "skip"
	if f.archived != "skip" && f.archived != "fail" {
		return fmt.Errorf("--archived is %q, expected fail or skip", f.archived)
	}
	policy, isValid := hopcopyv1.ExistingPolicy_value["EXISTING_POLICY_"+strings.ToUpper(f.existing)]
	spec.Selection.Existing = hopcopyv1.ExistingPolicy(policy)
	if !isValid {
		return fmt.Errorf("--existing is %q, expected update, replace, skip or fail", f.existing)
	}
	for _, filter := range f.filters {
		if err := applyDestinationFilter(ctx, spec.Destinations, filter); err != nil {
			return fmt.Errorf("--destination-filter %s: %w", filter, err)
		}
	}
	return nil
}

func applyDestinationFilter(ctx context.Context, destinations []*hopcopyv1.Location, filter string) error {
	numberText, path, _ := strings.Cut(filter, "=")
	number, err := strconv.Atoi(numberText)
	if err != nil || number < 1 || number > len(destinations) || path == "" {
		return fmt.Errorf("expected INDEX=FILE with an INDEX from 1 to %d", len(destinations))
	}
	destination := destinations[number-1]
	if len(destination.Rules) > 0 {
		return fmt.Errorf("destination %d already has a filter; concatenate the files", number)
	}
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
