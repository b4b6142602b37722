package hopcopyv1

import "strings"

// Name returns the cause as the CLI and the webhook print it, such as "work_store".
func (c WaitCause) Name() string {
	return strings.ToLower(strings.TrimPrefix(c.String(), "WAIT_CAUSE_"))
}
