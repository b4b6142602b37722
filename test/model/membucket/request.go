package membucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// Operation is the kind of a request.
type Operation int

// The operations. OperationPublish is a plain write or the completion of an upload.
// OperationUpload is any other request of an upload.
const (
	OperationStat Operation = iota
	OperationList
	OperationRead
	OperationRestore
	OperationUpload
	OperationPublish
	OperationChangeVersion
	OperationDelete
)

// A Request is one attempt of a call.
type Request struct {
	// Caller is the argument of WithService.
	Caller    any
	Bucket    *Bucket
	Operation Operation
	// Name is the prefix of a listing.
	Name  string
	Usage store.Usage
	// IsRetry means that an earlier attempt of the same call has failed.
	IsRetry bool
	// IsLate is set by an Interceptor that applies the request after the client has given up.
	IsLate bool
	// LastGeneration is that of the newest object when the request was sent.
	LastGeneration int64
}

// An Interceptor returns the error that the client sees. It may call apply after it has returned, but only once.
type Interceptor func(ctx context.Context, request *Request, apply func() error) error

// A StatusError is a response with that HTTP status.
type StatusError int

func (e StatusError) Error() string { return fmt.Sprint("status ", int(e)) }

func classifyError(err error) error {
	if status, hasResponse := errors.AsType[StatusError](err); hasResponse {
		return bucket.ClassifyStatus(int(status))
	}
	for _, class := range []error{bucket.ErrArchived, store.ErrIncomplete} {
		if errors.Is(err, class) {
			return class
		}
	}
	return nil
}

// A call holds what the attempts of one request share.
type call struct {
	client    *client
	operation Operation
	billed    bucket.Request
	isRetry   bool
}

// sendAttempt runs serve at the server. ctx comes from bucket.Requester.RunRequest.
func sendAttempt[T any](ctx context.Context, c *call, serve func(*Request) (T, error)) (response T, _ error) {
	request := &Request{
		Caller: c.client.caller, Bucket: c.client.bucket, Operation: c.operation, Name: c.billed.Name,
		Usage: c.billed.Usage, IsRetry: c.isRetry,
	}
	c.isRetry = true
	method := http.MethodPost
	switch c.operation {
	case OperationStat, OperationList, OperationRead:
		method = http.MethodGet
	case OperationDelete:
		method = http.MethodDelete
	}
	service := request.Bucket.service
	var served T
	err := c.client.requester.RunExchange(ctx, method, func() (int, error) {
		service.RunLocked(func() { request.LastGeneration = service.lastGeneration })
		err := service.Intercept(ctx, request, func() (err error) {
			service.RunLocked(func() { served, err = serve(request) })
			return err
		})
		if err == nil {
			return http.StatusOK, nil
		}
		status, _ := errors.AsType[StatusError](err)
		return int(status), err
	})
	if err != nil {
		return response, err
	}
	return served, nil
}

// sendRequest is sendAttempt with retries.
func sendRequest[T any](
	ctx context.Context, c *client, operation Operation, billed bucket.Request, serve func(*Request) (T, error),
) (T, error) {
	attempts := &call{client: c, operation: operation, billed: billed}
	return bucket.SendRequest(ctx, c.requester, billed, func(ctx context.Context) (T, error) {
		return sendAttempt(ctx, attempts, serve)
	})
}
