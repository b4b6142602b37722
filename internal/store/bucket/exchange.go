package bucket

import (
	"context"
	"net/http"
)

// RunExchange is HTTPClient for a Client whose server is in this process: it meters, guards and times one request.
// ctx comes from RunRequest. exchange returns the HTTP status of the response, or zero without one.
func (r *Requester) RunExchange(ctx context.Context, method string, exchange func() (status int, _ error)) (err error) {
	current := ctx.Value(attemptKey{}).(*attempt)
	if err := r.admitRequest((&http.Request{Method: method}).WithContext(ctx), current); err != nil {
		return err
	}
	current.watchdog.startWait()
	defer current.watchdog.endRequest()
	current.status, err = exchange()
	return err
}
