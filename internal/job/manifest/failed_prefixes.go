package manifest

import (
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// FailedPrefixes holds the failed keys that a listing has not passed as directories, the lowest last.
// The listing says nothing about the keys below them.
type FailedPrefixes [][]byte

// AddEntry records the next entry in key order.
func (p *FailedPrefixes) AddEntry(entry *Entry) {
	if !p.CoverKey(entry.Key) && entry.HasReason(decision.SourceFailure) {
		*p = append(*p, []byte(strings.TrimSuffix(entry.Key, "/")+"/"))
	}
}

// CoverKey reports whether key is below a failed key. The keys of successive calls ascend.
func (p *FailedPrefixes) CoverKey(key string) bool {
	for ; len(*p) > 0; *p = (*p)[:len(*p)-1] {
		lowest := string((*p)[len(*p)-1])
		if isCovered := strings.HasPrefix(key, lowest); isCovered || key < lowest {
			return isCovered
		}
	}
	return false
}
