package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// DirectoryBucket is a real directory, which can only be a source. Its files have no labels, and their times are not
// virtual, so its jobs take neither --min-age nor --publish-last.
const DirectoryBucket = "D"

var directoryFlagChoices = []flagChoice{
	{0.2, []string{"--existing=replace", "--existing=skip"}},
	{0.85, []string{"--delete", "--delete", "--delete", "--delete --confirm-mounts", deleteExcluded}},
	{0.15, []string{"--deliver-once"}},
	{0.25, []string{"--rule=-/run1/", "--rule=+a"}},
}

// GenerateDirectory returns a history of jobs from DirectoryBucket, whose destinations lose their records of its mounts.
func GenerateDirectory(seed uint64) string {
	g := &generator{
		Rand: rand.New(rand.NewPCG(seed, 800)), contentsByPath: map[string]string{}, flagChoices: directoryFlagChoices,
		flags: make([]string, len(directoryFlagChoices)), redrawProbability: 1, contentSuffixes: []string{""},
	}
	g.buckets = append([]string{DirectoryBucket}, drawSubset(g, Buckets, 2)...)
	g.destinationCount, g.faultProbability = drawElement(g, 1, 2), drawElement(g, 0, 0.4)
	g.keys = drawSubset(g, keys, 6)
	g.addLine("latency", fmt.Sprint(g.IntN(1000)))
	for _, key := range g.keys {
		g.addLine(g.drawPut(DirectoryBucket + "/" + key))
	}
	for jobIndex := range 3 + g.IntN(3) {
		if jobIndex > 0 {
			g.addLine("remove", DirectoryBucket+"/"+drawElement(g, g.keys...))
			g.addLine(g.drawEdit())
		}
		if jobIndex > 0 && g.drawBool(0.4) {
			g.addLine(string(VerbLoseMounts), g.drawDestination()+"/")
		}
		g.addCopy()
	}
	hasLabel := func(line string) bool { return strings.Contains(line, string(VerbRelabel)) }
	return strings.Join(slices.DeleteFunc(g.lines, hasLabel), "\n") + "\n"
}
