package oracle

import (
	"path"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// isInCompleteDirectory reports whether --complete-only lets the job deliver the key. It is yes without that flag.
// A sentinel that changes during the job may or may not count.
func (t *target) isInCompleteDirectory() certainty {
	if !t.job.IsCompleteOnly {
		return yes
	}
	result := no
	for directory := path.Dir(t.key); ; directory = path.Dir(directory) {
		for _, name := range history.Sentinels {
			switch versions := t.job.listSourceVersions(path.Join(directory, name)); {
			case len(versions) > 1:
				result = maybe
			case versions[0] != nil:
				return yes
			}
		}
		if directory == "." {
			return result
		}
	}
}
