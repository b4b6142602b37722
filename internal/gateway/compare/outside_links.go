package compare

import (
	"context"
	"path"
	"path/filepath"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const maxLinkWarningCount = 3

// reportOutsideLinks warns of the first symbolic links whose targets are absolute or leave the source.
func (c *Config) reportOutsideLinks(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		warningCount := 0
		return batches(ctx, func(entries []manifest.Entry) error {
			for i := 0; i < len(entries) && warningCount < maxLinkWarningCount; i++ {
				link := &entries[i]
				if link.Kind != store.KindSymlink || isAwaitingSentinel(link) {
					continue
				}
				content := make([]byte, link.Size)
				_, err := c.Source.ReadRange(ctx, link.Object, 0, content) // The transfer reports any error.
				target := string(content)
				if err == nil && (path.IsAbs(target) || !filepath.IsLocal(path.Join(path.Dir(link.Key), target))) {
					warningCount++
					c.warnOnce(link.Key, "symbolic link %q leads outside the copy, to %q; --copy-links copies its content",
						link.Key, target)
				}
			}
			return emit(entries)
		})
	}
}
