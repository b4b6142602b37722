package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hopcopy/hopcopy/internal/base/config"
)

const (
	variablePrefix = "HOPCOPY_"
	// settingsAnnotation lists the flags of a command that the environment and the --config file may set.
	settingsAnnotation = "settings"
)

// clientSettings apply to every command.
var clientSettings = []string{"server", "credentials", "state-dir", "prices"}

func declareSettings(command *cobra.Command, flagNames ...string) {
	command.Annotations = map[string]string{settingsAnnotation: strings.Join(flagNames, " ")}
}

func listSettings(command *cobra.Command) []string {
	return append(strings.Fields(command.Annotations[settingsAnnotation]), clientSettings...)
}

func formatVariable(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func (o *remoteOptions) addRemoteFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.serverAddresses, "server", nil,
		"`HOST:PORT` of each coordinator of a remote cluster, comma-separated ($HOPCOPY_SERVER)")
	flags.StringVar(&o.credentialsPath, "credentials", "",
		"PEM `file` from 'hopcopy cluster credentials' ($HOPCOPY_CREDENTIALS)")
	flags.StringVar(&o.configPath, "config", "",
		"`file` of settings and remotes ($HOPCOPY_CONFIG, default ~/.config/hopcopy/hopcopy.conf)")
}

// applySettings sets the flags that the command line omits from the environment, or else from the --config file.
func (o *remoteOptions) applySettings(command *cobra.Command) error {
	flags := command.Flags()
	if flags.Changed("launch") || command.Hidden {
		return nil // A launched process inherits variables that are meant for the one that started it.
	}
	isClient := command.Annotations[settingsAnnotation] == ""
	if isClient && flags.Changed("state-dir") && o.isRemote() {
		return errors.New("--server names a remote cluster and --state-dir a local one; use one of them")
	}
	return o.visitSettings(command, listSettings(command), func(name, value string) error {
		hasCluster := flags.Changed("server") || flags.Changed("state-dir")
		if flags.Changed(name) || isClient && hasCluster && (name == "server" || name == "state-dir") {
			return nil
		}
		return flags.Set(name, value)
	})
}

// visitSettings calls visit once for each of flagNames that has a value: first for those of the environment,
// and then for those that only the --config file sets.
func (o *remoteOptions) visitSettings(
	command *cobra.Command, flagNames []string, visit func(name, value string) error,
) error {
	fileValues, err := readConfigFile(o.configPath, command.Root())
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	maps.DeleteFunc(fileValues, func(variable, _ string) bool { return os.Getenv(variable) != "" })
	getFileValue := func(variable string) string { return fileValues[variable] }
	for _, getValue := range []func(string) string{os.Getenv, getFileValue} {
		for _, name := range flagNames {
			if value := getValue(formatVariable(name)); value != "" {
				if err := visit(name, value); err != nil {
					return fmt.Errorf("%s: %w", formatVariable(name), err)
				}
			}
		}
	}
	return nil
}

// checkDeploymentSettings warns of each of deploymentSettings that has a value, and rejects a region restriction.
func (o *remoteOptions) checkDeploymentSettings(command *cobra.Command) error {
	return wrapExitCode(exitUsage, o.visitSettings(command, deploymentSettings, func(name, _ string) error {
		if strings.HasPrefix(name, "allow-") || strings.HasPrefix(name, "deny-") {
			return fmt.Errorf("only 'hopcopy coordinator' applies this restriction; unset it and pass --%s to cp", name)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s is ignored, because a local or rented cluster does not apply it.\n",
			formatVariable(name))
		return nil
	}))
}

// readConfigFile rejects a name that is not a setting of any command of root.
func readConfigFile(path string, root *cobra.Command) (map[string]string, error) {
	file, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	values := file.Settings
	unknown := maps.Clone(values)
	for _, command := range root.Commands() {
		for _, name := range listSettings(command) {
			delete(unknown, formatVariable(name))
		}
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("%s has the unknown settings %q", path, slices.Sorted(maps.Keys(unknown)))
	}
	return values, nil
}

// listForeignVariables returns the environment without hopcopy's own variables.
func listForeignVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, variablePrefix) })
}
