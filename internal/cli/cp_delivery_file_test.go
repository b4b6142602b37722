package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/deliveryfile"
)

// readDeliveryFile returns the cp command after it has read a file that starts with flagLines.
func readDeliveryFile(t *testing.T, flagLines string, arguments ...string) (*cobra.Command, error) {
	command, _, err := newRootCommand(&globalOptions{}).Find([]string{"cp"})
	require.NoError(t, err)
	command.SetContext(t.Context())
	command.SetIn(
		strings.NewReader(flagLines + "\nsource = 'a=/a'\npartners.b = {destination = 'b=/b', filter = ['+ **']}"),
	)
	require.NoError(t, command.ParseFlags(append(arguments, "--delivery", "-")))
	return command, command.ValidateArgs(command.Flags().Args())
}

func TestCommandLineOverridesTheDeliveryFile(t *testing.T) {
	command, err := readDeliveryFile(t,
		"max_cost = 300\npublish_last = ['a', 'b']\ndeny_region = ['x']\ndelete = true\ndeliver_once = true\nserver = 'h:1'",
		"--deny-region", "y", "--delete=false", "--state-dir", "local")
	require.NoError(t, err)
	for name, expected := range map[string]string{
		"max-cost": "$300.00", "publish-last": "[a,b]", "deny-region": "[y]", "delete": "false", "deliver-once": "true",
		"server": "[]",
	} {
		require.Equal(t, expected, command.Flags().Lookup(name).Value.String(), name)
	}
}

func TestDeliveryFileRejectsWhatNoFlagTakes(t *testing.T) {
	for flagLines, expected := range map[string]string{
		"\nmax_costs = 3":            `line 2: unknown key "max_costs"`,
		"max-cost = 3":               "write max_cost",
		"max_cost = [3, 4]":          "line 1: max_cost takes one value",
		"max_cost = 'much'":          `line 1: invalid argument "much"`,
		"publish_last = true":        "line 1: publish_last needs a value",
		"destination_filter = '1=f'": "line 1: unknown key",
	} {
		_, err := readDeliveryFile(t, flagLines)
		require.ErrorContains(t, err, expected)
	}
	_, err := readDeliveryFile(t, "", "a=/a", "b=/b")
	require.ErrorContains(t, err, "--delivery takes no SOURCE")
}

func TestEveryFlagOfCopyHasAKeyInTheDeliveryFile(t *testing.T) {
	command, err := readDeliveryFile(t, "")
	require.NoError(t, err)
	var rejected []string
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		key := strings.ReplaceAll(flag.Name, "-", "_")
		if _, err := lookupFileFlag(command.Flags(), deliveryfile.Flag{Key: key}); err != nil {
			rejected = append(rejected, flag.Name)
		}
	})
	require.Equal(t, []string{"delivery", "destination-filter", "resend-withdrawn"}, rejected)
}
