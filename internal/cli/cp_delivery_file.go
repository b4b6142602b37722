package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/deliveryfile"
)

// deliveryFileFlag holds the file of --delivery, once readArguments has run.
type deliveryFileFlag struct {
	path  string
	files changeDetector
	// file is nil without the flag.
	file *deliveryfile.File
}

// addDeliveryFileFlag makes command read the file while it checks its arguments. That precedes the settings of the
// environment and the checks of required flags, so every flag works in the file as on the command line.
func addDeliveryFileFlag(command *cobra.Command, files changeDetector) *deliveryFileFlag {
	f := &deliveryFileFlag{files: files}
	command.Flags().StringVar(&f.path, "delivery", "",
		"take the source, the named partners with their filters, and any other flag from this TOML `file`")
	command.Args = f.readArguments
	return f
}

func (f *deliveryFileFlag) readArguments(command *cobra.Command, arguments []string) (err error) {
	flags := command.Flags()
	switch {
	case !flags.Changed("delivery"):
		return requireArguments(2, unlimitedArguments)(command, arguments)
	case len(arguments) > 0 || flags.Changed("destination-filter"):
		return errors.New("--delivery takes no SOURCE, DESTINATION or --destination-filter, because its file has those")
	}
	f.files.recordFile(f.path)
	f.file, err = runInterruptibly(command.Context(), func() (*deliveryfile.File, error) {
		input, err := openInput(f.path, command.InOrStdin())
		if err != nil {
			return nil, err
		}
		defer input.Close()
		return deliveryfile.Parse(input)
	})
	if err == nil {
		err = applyFileFlags(flags, f.file.Flags)
	}
	if err != nil {
		return fmt.Errorf("--delivery %s: %w", f.path, err)
	}
	return nil
}

// applyFileFlags sets the flags that the command line omits.
func applyFileFlags(flags *pflag.FlagSet, fileFlags []deliveryfile.Flag) error {
	isOverridden := map[string]bool{}
	flags.Visit(func(flag *pflag.Flag) { isOverridden[flag.Name] = true })
	if isOverridden["server"] || isOverridden["state-dir"] { // Each names the cluster.
		isOverridden["server"], isOverridden["state-dir"] = true, true
	}
	for _, fileFlag := range fileFlags {
		flag, err := lookupFileFlag(flags, fileFlag)
		for i := 0; err == nil && !isOverridden[flag.Name] && i < len(fileFlag.Values); i++ {
			err = flags.Set(flag.Name, fileFlag.Values[i])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", fileFlag.Line, err)
		}
	}
	return nil
}

// lookupFileFlag returns the flag of a key, and checks that it takes the key's type.
func lookupFileFlag(flags *pflag.FlagSet, fileFlag deliveryfile.Flag) (*pflag.Flag, error) {
	key := fileFlag.Key
	flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
	switch {
	case flag == nil || slices.Contains([]string{"delivery", "destination-filter", "help"}, flag.Name):
		return nil, fmt.Errorf("unknown key %q, expected source, partners or a flag of cp, such as max_cost", key)
	case flag.Name == "resend-withdrawn":
		return nil, fmt.Errorf("%s would also undo later withdrawals; pass --resend-withdrawn to one command instead", key)
	case strings.Contains(key, "-"):
		return nil, fmt.Errorf("unknown key %q; write %s", key, strings.ReplaceAll(key, "-", "_"))
	case fileFlag.IsBoolean && flag.NoOptDefVal == "":
		return nil, fmt.Errorf("%s needs a value other than true or false", key)
	case fileFlag.IsArray && !isRepeatable(flag):
		return nil, fmt.Errorf("%s takes one value, not an array", key)
	}
	return flag, nil
}

// isRepeatable relies on the help text for a flag that is a function, whose type does not tell.
func isRepeatable(flag *pflag.Flag) bool {
	return flag.Value.Type() == "stringSlice" || flag.Value.Type() == "stringArray" ||
		strings.Contains(flag.Usage, "repeatable")
}

// listLocations returns the source and the destinations, as the arguments of cp would name them.
func (f *deliveryFileFlag) listLocations(arguments []string) []string {
	if f.file == nil {
		return arguments
	}
	locations := []string{f.file.Source}
	for _, partner := range f.file.Partners {
		locations = append(locations, partner.Destination)
	}
	return locations
}

// applyPartners requires the destinations that listLocations has named.
func (f *deliveryFileFlag) applyPartners(spec *hopcopyv1.JobSpec) {
	for index := 0; f.file != nil && index < len(f.file.Partners); index++ {
		partner := f.file.Partners[index]
		spec.Destinations[index].Partner, spec.Destinations[index].Rules = partner.Name, partner.Rules
		spec.Destinations[index].Supplies = partner.Supplies
	}
}
