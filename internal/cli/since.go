package cli

import (
	"fmt"
	"time"
)

func parseSince(text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("--since is %q, expected YYYY-MM-DD or an RFC 3339 time", text)
}
