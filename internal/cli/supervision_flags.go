package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

// addSupervisionFlags adds the flags of a cluster's budget and webhook. The caller validates the URL, because the error
// of a flag would quote it.
func addSupervisionFlags(flags *pflag.FlagSet, supervision *machine.Supervision) {
	addParsedFlag(flags, &supervision.MonthlyBudget, "monthly-budget",
		"`USD` that all jobs together may spend in each UTC month", func(text string) (units.Money, error) {
			budget, err := units.ParseMoney(text)
			if err == nil && budget == 0 {
				err = errors.New("expected a positive amount")
			}
			return budget, err
		})
	flags.StringVar(&supervision.WebhookURL, "webhook", "",
		"`URL` that receives a POST when a job ends, pauses, waits out an outage, or will miss its deadline")
}

var supervisionFlagNames = []string{"monthly-budget", "webhook"}

// readSupervision returns the budget and the webhook that the environment or the --config file sets.
func (o *remoteOptions) readSupervision(command *cobra.Command) (supervision machine.Supervision, _ error) {
	var flags pflag.FlagSet
	addSupervisionFlags(&flags, &supervision)
	if err := o.visitSettings(command, supervisionFlagNames, flags.Set); err != nil {
		return supervision, err
	}
	return supervision, coordinator.ValidateWebhookURL(supervision.WebhookURL)
}

// saveSupervision writes the fields of supervision that are set to the --config file.
func (o *remoteOptions) saveSupervision(supervision machine.Supervision) error {
	values := map[string]string{}
	if supervision.MonthlyBudget != 0 {
		values[formatVariable("monthly-budget")] = strconv.FormatFloat(supervision.MonthlyBudget.USD(), 'f', -1, 64)
	}
	if supervision.WebhookURL != "" {
		values[formatVariable("webhook")] = supervision.WebhookURL
	}
	return config.SetValues(o.configPath, "", values)
}
