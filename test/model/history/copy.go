package history

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// Policy is the value of --existing.
type Policy string

// The policies.
const (
	PolicyUpdate  Policy = "update"
	PolicyReplace Policy = "replace"
	PolicySkip    Policy = "skip"
	PolicyFail    Policy = "fail"
)

// Sentinels holds the base names that --publish-last selects.
var Sentinels = []string{"DONE", "OK"}

// A Rule has the glob "**", "/DIRECTORY/" or a base name.
type Rule struct {
	Glob      string
	IsExclude bool
}

// A Copy is one job.
type Copy struct {
	Source       Path
	Destinations []Path
	Existing     Policy
	Rules        []Rule
	// WatchedRoots holds, for a job of a watch, all destinations of that watch.
	WatchedRoots []Path
	// Filters holds the rules of each destination that has any.
	Filters                                             map[Path][]Rule
	Deletes, DeliversOnce, PublishesLast, SkipsArchived bool
	IsCompleteOnly, DeletesExcluded, RestoresArchived   bool
	AssumesCompression, ConfirmsMounts                  bool
	MinAge                                              time.Duration
	// Directories holds those of --directory, each with its final "/".
	Directories []string
	Suppliers   []string
	// ListedKeys holds the keys of --files-from.
	ListedKeys []string
	// PartnerPrefix, if set, makes the job take its destinations from a delivery file, which names each by that prefix
	// and its bucket.
	PartnerPrefix string
	// RestoreTier is "bulk" or "standard".
	RestoreTier string
	// DeniedCountries and AllowedCountries hold ISO 3166 codes.
	DeniedCountries, AllowedCountries []string
	// IsWatch means that the step runs the jobs of one poll of a watch.
	IsWatch bool
	// IsBackground means that the next cp or sleep does not wait for the job's end.
	IsBackground bool
	// MaxCostUSD is the first cap. A job that pauses is resumed with the cap that it requires.
	MaxCostUSD float64
	Events     []Event
}

// GenerousCostUSD is a cap that no history reaches.
const GenerousCostUSD = 100

func parseCopy(arguments []string) (*Copy, error) {
	c := &Copy{Filters: map[Path][]Rule{}}
	flags := pflag.NewFlagSet(string(VerbCopy), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.StringVar((*string)(&c.Existing), "existing", string(PolicyUpdate), "")
	flags.BoolVar(&c.Deletes, "delete", false, "")
	flags.BoolVar(&c.DeletesExcluded, "delete-excluded", false, "")
	flags.BoolVar(&c.DeliversOnce, "deliver-once", false, "")
	flags.BoolVar(&c.PublishesLast, "publish-last", false, "")
	flags.BoolVar(&c.IsCompleteOnly, "complete-only", false, "")
	flags.BoolVar(&c.SkipsArchived, "skip-archived", false, "")
	flags.BoolVar(&c.RestoresArchived, "restore-archived", false, "")
	flags.BoolVar(&c.AssumesCompression, "assume-compression", false, "")
	flags.DurationVar(&c.MinAge, "min-age", 0, "")
	flags.Float64Var(&c.MaxCostUSD, "max-cost", GenerousCostUSD, "")
	flags.StringArrayVar(&c.Directories, "directory", nil, "")
	flags.BoolVar(&c.ConfirmsMounts, "confirm-mounts", false, "")
	flags.StringSliceVar(&c.ListedKeys, "files-from", nil, "")
	flags.StringArrayVar(&c.Suppliers, "supplier", nil, "")
	flags.BoolVar(&c.IsBackground, "background", false, "")
	flags.StringVar(&c.PartnerPrefix, "delivery", "", "")
	flags.StringVar(&c.RestoreTier, "restore-tier", "bulk", "")
	flags.StringSliceVar(&c.DeniedCountries, "deny-countries", nil, "")
	flags.StringSliceVar(&c.AllowedCountries, "allow-countries", nil, "")
	flags.BoolVar(&c.IsWatch, "watch", false, "")
	flags.Func("rule", "", c.addRule)
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if !slices.Contains([]Policy{PolicyUpdate, PolicyReplace, PolicySkip, PolicyFail}, c.Existing) {
		return nil, fmt.Errorf("--existing is %q, which is no policy", c.Existing)
	}
	if c.DeletesExcluded && !c.Deletes {
		return nil, errors.New("--delete-excluded needs --delete")
	}
	if c.RestoreTier != "bulk" && c.RestoreTier != "standard" {
		return nil, fmt.Errorf("--restore-tier is %q, expected bulk or standard", c.RestoreTier)
	}
	if (c.IsCompleteOnly || c.IsWatch) && !c.PublishesLast {
		return nil, errors.New("--complete-only and --watch need --publish-last")
	}
	var roots []Path
	for _, argument := range flags.Args() {
		root, err := parsePath(argument)
		if err != nil || !strings.HasSuffix(argument, "/") {
			return nil, fmt.Errorf("the root is %q, expected BUCKET/ or BUCKET/DIRECTORY/", argument)
		}
		roots = append(roots, root)
	}
	if len(roots) < 2 {
		return nil, errors.New("expected a source and at least one destination")
	}
	c.Source, c.Destinations = roots[0], roots[1:]
	for _, root := range c.Destinations {
		if c.PartnerPrefix != "" && len(c.Filters[root]) == 0 { // A delivery file requires a filter.
			c.Filters[root] = []Rule{{Glob: "**"}}
		}
	}
	return c, nil
}

func parseVerification(arguments []string) (c *Copy, err error) {
	c = &Copy{}
	flags := pflag.NewFlagSet(string(VerbVerifyJob), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.Float64Var(&c.MaxCostUSD, "max-cost", GenerousCostUSD, "")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	if flags.NArg() != 1 || !strings.HasSuffix(flags.Arg(0), "/") {
		return nil, fmt.Errorf("the roots are %q, expected one BUCKET/ or BUCKET/DIRECTORY/", flags.Args())
	}
	c.Source, err = parsePath(flags.Arg(0))
	return c, err
}

// addRule parses +GLOB or -GLOB, after an optional destination and a colon.
func (c *Copy) addRule(text string) error {
	root, ruleText, isFilter := strings.Cut(text, ":")
	if !isFilter {
		ruleText = text
	}
	if len(ruleText) < 2 || ruleText[0] != '+' && ruleText[0] != '-' {
		return fmt.Errorf("the rule is %q, expected [DESTINATION:]+GLOB or [DESTINATION:]-GLOB", text)
	}
	rule := Rule{Glob: ruleText[1:], IsExclude: ruleText[0] == '-'}
	if isFilter {
		c.Filters[Path(root)] = append(c.Filters[Path(root)], rule)
	} else {
		c.Rules = append(c.Rules, rule)
	}
	return nil
}
