package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

var (
	rangeKeys = []string{
		"run1/DONE", "run1/a", "run1/lane/DONE", "run1/lane/a", "run2/DONE", "run2/a", "run3/a", "run3/b", "run4/a", "z",
	}
	// ranges holds the flags of the jobs of one group, which draws each at most once. The empty one is the whole root.
	ranges = []string{
		"--directory=run1/", "--directory=run2/", "--directory=run3/", "--directory=run4/", "--directory=run1/lane/",
		"--directory=run2/ --directory=run4/", "", nestedRange,
	}
)

// nestedRange stands for a job whose roots are the subdirectory run3.
const nestedRange = "nested"

// GenerateConcurrent returns a history of groups of jobs that are submitted while the earlier ones run.
func GenerateConcurrent(seed uint64) string {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), contentsByPath: map[string]string{}, keys: rangeKeys}
	g.buckets = drawSubset(g, Buckets, len(Buckets))
	g.destinationCount = drawElement(g, 1, 1, 2)
	g.contentSuffixes = []string{"", "", "", drawElement(g, "", "", "", duplicateSuffix, multipartSuffix)}
	g.faultProbability = drawElement(g, 0, 0.3, 0.5)
	// A destination refuses a change of its filter, which depends on the order in which jobs claim it.
	g.flagChoices = slices.DeleteFunc(slices.Clone(flagChoices),
		func(choice flagChoice) bool { return strings.Contains(choice.alternatives[0], "DESTINATION") })
	for _, choice := range g.flagChoices {
		g.flags = append(g.flags, g.drawFlag(choice))
	}
	if g.drawBool(0.2) {
		g.flags = append(g.flags, "--rule=DESTINATION:-/run2/")
	}
	g.addLine("latency", fmt.Sprint(g.IntN(1000)))
	if g.drawBool(0.25) {
		g.addLine("shards 1")
	}
	for _, key := range g.keys {
		g.addLine(g.drawPut(g.buckets[0] + "/" + key))
	}
	for groupIndex := range 2 + g.IntN(3) {
		for range min(groupIndex, 1) * (2 + g.IntN(6)) {
			if g.drawBool(0.5) {
				g.addLine(g.drawPut(g.buckets[0] + "/" + drawElement(g, g.keys...)))
			} else {
				g.addStep()
			}
		}
		g.addGroup()
	}
	return strings.Join(g.lines, "\n") + "\n"
}

func (g *generator) addGroup() {
	drawn := drawSubset(g, ranges, 2+g.IntN(4))
	for index, flags := range drawn {
		directory := "/"
		if flags == nestedRange {
			directory, flags = "/run3/", ""
		}
		words := []string{"cp"}
		for _, bucket := range g.buckets[:1+g.destinationCount] {
			words = append(words, bucket+directory)
		}
		lastRoot := words[len(words)-1]
		for _, flag := range g.flags {
			// A job for the root that excludes run3 would delegate it, instead of waiting.
			if !strings.HasPrefix(flag, "--rule=+") {
				words = append(words, strings.ReplaceAll(flag, "DESTINATION", lastRoot))
			}
		}
		if words = append(words, flags); index < len(drawn)-1 {
			words = append(words, "--background")
		}
		g.addLine(words...)
		for eventCount := 0; eventCount < 2 && g.drawBool(g.faultProbability); eventCount++ {
			g.addEvents()
		}
		if index < len(drawn)-1 && g.drawBool(0.6) {
			g.addLine("sleep", fmt.Sprint(g.IntN(1500), "ms"))
		}
	}
}
