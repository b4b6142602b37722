package history

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// deliveryFileProbability applies to each history, and countryListProbability to each job.
const deliveryFileProbability, countryListProbability = 0.2, 0.08

// RelayCountry has only the relay, which is the only way to the buckets of RelayedCountry.
const (
	RelayCountry   = "IE"
	RelayedCountry = "AU"
)

// drawLaterOptions returns the partner names, the restore tier and the country list of the command of words.
func (g *generator) drawLaterOptions(words []string) (options []string) {
	if g.optionRand == nil {
		return nil
	}
	drawOption := func(choices ...string) { options = append(options, choices[g.optionRand.IntN(len(choices))]) }
	if g.hasDeliveryFile {
		drawOption("--delivery=lab", "--delivery=lab", "--delivery=lab", "--delivery=lab", "--delivery=renamed", "")
	}
	if slices.Contains(words, "--restore-archived") {
		drawOption("--restore-tier=standard", "")
	}
	if g.optionRand.Float64() < countryListProbability {
		drawOption("--deny-countries="+RelayCountry, "--deny-countries=JP", "--allow-countries=US", "--allow-countries=EU")
	}
	return options
}

// GenerateWatch returns the history of Generate, in which most jobs are replaced by a poll of a watch. The jobs of a poll
// keep only the faults, because the model has no outcome for a directory that loses its sentinel after the poll.
func GenerateWatch(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 900))
	var lines []string
	isWatch := false
	for line := range strings.Lines(Generate(seed)) {
		switch words := strings.Fields(line); {
		case words[0] == "at":
			isFault := func(actions []string) bool { return slices.Contains(actions, strings.Join(words[3:], " ")) }
			if isWatch && !slices.ContainsFunc(faults, isFault) {
				continue
			}
		case words[0] == string(VerbCopy) && !strings.Contains(line, "--files-from") && random.Float64() < 0.7:
			line, isWatch = strings.TrimSpace(line)+" --publish-last --watch\n", true
		default:
			isWatch = false
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "")
}
