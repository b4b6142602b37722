package ownership

import "github.com/hopcopy/hopcopy/internal/store/storeurl"

// A mapping is a source and a destination without the directory names in which both end. The copies of runs to inbox,
// of runs/41 to inbox/41 and of runs/42 to inbox/42 have one mapping, and so count as deliveries to one partner.
type mapping struct{ sourceURL, destinationURL string }

func findMapping(sourceURL, destinationURL string) mapping {
	for _, sourceRoot := range storeurl.ListAncestors(sourceURL) {
		for _, destinationRoot := range storeurl.ListAncestors(destinationURL) {
			if m := (mapping{sourceRoot, destinationRoot}); m.containsCopy(sourceURL, destinationURL) {
				return m
			}
		}
	}
	return mapping{sourceURL, destinationURL}
}

func (m mapping) containsCopy(sourceURL, destinationURL string) bool {
	destinationPrefix, isInside := storeurl.CutLocation(m.destinationURL, destinationURL)
	if !isInside {
		return false
	}
	sourcePrefix, isInside := storeurl.CutLocation(m.sourceURL, sourceURL)
	return isInside && sourcePrefix == destinationPrefix
}
