package destination

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func (d *Destination) getSourcePath() string {
	sourcePath, _ := storeurl.GetDirectory(d.config.Assignment.GetSpec().GetSource().GetUrl())
	return strings.TrimSuffix(sourcePath, "/") + "/"
}

// listEnclosingRoots returns the directories above the destination.
func (d *Destination) listEnclosingRoots() (roots []otherRoot) {
	url := d.config.getLocation().GetUrl()
	for _, ancestor := range storeurl.ListAncestors(url) {
		prefix, _ := storeurl.CutLocation(ancestor, url)
		sourceRoot := strings.TrimSuffix(d.getSourcePath(), "/"+prefix)
		roots = append(roots, otherRoot{url: ancestor, sourceURL: sourceRoot, addedPrefix: prefix})
	}
	return roots
}

func (d *Destination) describeNestedRoot(prefix string) otherRoot {
	path, _ := storeurl.GetDirectory(d.config.getLocation().GetUrl())
	return otherRoot{
		url: strings.TrimSuffix(path, "/") + "/" + strings.TrimSuffix(prefix, "/"), sourceURL: d.getSourcePath() + prefix,
		removedPrefix: prefix,
	}
}

// computeSourceID returns "" if no directory above the source corresponds to root.
func (d *Destination) computeSourceID(root otherRoot) receipt.SourceID {
	if !strings.HasSuffix(d.getSourcePath(), "/"+root.addedPrefix) {
		return ""
	}
	source := proto.CloneOf(d.config.Assignment.GetSpec().GetSource())
	source.Url = root.sourceURL
	return receipt.ComputeSourceID(source)
}
