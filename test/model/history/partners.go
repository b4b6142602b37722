package history

import (
	"fmt"
	"strings"
)

const (
	maxDestinationCount = 32
	// One history in partnerSeedInterval has partners, because it takes about ten times as long.
	partnerSeedInterval = 23
)

// PartnerBuckets are further Cloud Storage buckets, which give a job up to maxDestinationCount destinations.
var PartnerBuckets = listPartnerBuckets()

func listPartnerBuckets() (names []string) {
	for index := range maxDestinationCount - 1 {
		names = append(names, fmt.Sprint("P", index+1))
	}
	return names
}

// A partner is a destination of every job of a history. rule is empty if it gets all keys.
type partner struct{ bucket, rule string }

// drawPartners adds partners with different selections. They precede the usual destinations, so the edits and faults
// of the history reach the highest bits of a mask.
func (g *generator) drawPartners() {
	totalCount := drawElement(g, 9, 17, maxDestinationCount, maxDestinationCount)
	for _, bucket := range PartnerBuckets[:totalCount-g.destinationCount] {
		key := drawElement(g, g.keys...)
		name := key[strings.LastIndex(key, "/")+1:]
		g.partners = append(g.partners, partner{bucket, drawElement(g, "", "-"+name, "-"+name, "+"+name)})
	}
}

// listPartners returns the partners' roots and their flags, for a job from sourceRoot.
func (g *generator) listPartners(sourceRoot string) (roots, flags []string) {
	_, directory, _ := strings.Cut(sourceRoot, "/")
	for _, p := range g.partners {
		root := p.bucket + "/" + directory
		roots = append(roots, root)
		if p.rule != "" {
			flags = append(flags, "--rule="+root+":"+p.rule)
		}
	}
	return roots, flags
}
