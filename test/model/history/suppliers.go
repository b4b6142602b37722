package history

import "slices"

// One history in supplierSeedInterval adds the destination C to jobs for B, which is in its region and supplies it.
const supplierSeedInterval = 9

// drawSuppliers requires the buckets, and precedes all lines.
func (g *generator) drawSuppliers() {
	others := slices.DeleteFunc(g.buckets, func(name string) bool { return name == "B" || name == "C" })
	g.buckets = slices.Concat(others[:1], []string{"B", "C"}, others[1:])
	g.destinationCount, g.hasSuppliers = max(g.destinationCount, 2), true
	// Smaller objects cost less to send.
	g.contentSuffixes = []string{"", duplicateSuffix, duplicateSuffix, drawElement(g, duplicateSuffix, multipartSuffix)}
}

// applySuppliers returns the roots and the flags of a job. The first one omits C.
func (g *generator) applySuppliers(roots []string) (_, flags []string) {
	if !g.hasSuppliers {
		return roots, nil
	}
	isRecipient := func(root string) bool { return Path(root).GetBucket() == "C" }
	if !g.hasLine("cp ") && len(roots) > 2 {
		return slices.DeleteFunc(roots, isRecipient), nil
	}
	for _, root := range roots[1:] {
		if bucket := Path(root).GetBucket(); bucket == "B" || bucket == "C" {
			flags = append(flags, "--supplier="+root)
		}
	}
	return roots, flags
}
