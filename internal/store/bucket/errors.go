package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"

	"github.com/hopcopy/hopcopy/internal/store"
)

var (
	// ErrRejected means that the provider refuses a request because of the object's name, size, attributes or state.
	ErrRejected = errors.New("the bucket does not accept the request")
	// ErrThrottled is transient, and lowers the number of concurrent requests.
	ErrThrottled = errors.New("the bucket limits the request rate")
	// ErrDenied means that the credentials are invalid or lack a permission.
	ErrDenied = fmt.Errorf("%w: access denied", store.ErrUnavailable)
	// ErrConfiguration means that the bucket's configuration and the job's options exclude a request for every key.
	ErrConfiguration = fmt.Errorf("%w as configured", store.ErrUnavailable)
	// ErrRetained is the cause of an *store.ObjectError whose object may be neither replaced nor deleted.
	ErrRetained = errors.New("a retention policy or a hold protects the object")
	// ErrDeleteMarker means that the newest version of a name is a delete marker.
	ErrDeleteMarker = fmt.Errorf("%w", store.ErrNotFound)
	// ErrUnsupported means that the server does not implement the request.
	ErrUnsupported = fmt.Errorf("%w: not implemented", store.ErrUnavailable)
)

// statusClientClosedRequest is a server's or a proxy's answer to a request that it has stopped reading.
const statusClientClosedRequest = 499

// ClassifyStatus returns the sentinel error for the HTTP status of a failed request, or nil if that is transient.
func ClassifyStatus(status int) error {
	switch {
	case status == http.StatusNotFound:
		return store.ErrNotFound
	case status == http.StatusPreconditionFailed, status == http.StatusRequestedRangeNotSatisfiable:
		return store.ErrChanged
	case status == http.StatusUnauthorized:
		return ErrRevoked
	case status == http.StatusForbidden:
		return ErrDenied
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return ErrThrottled
	case status == http.StatusNotImplemented:
		return ErrUnsupported
	case status == http.StatusInsufficientStorage, status/100 == 3:
		return store.ErrUnavailable
	case status/100 == 4 && status != http.StatusRequestTimeout && status != statusClientClosedRequest:
		return ErrRejected
	default:
		return nil
	}
}

// IsRefusal reports whether the server answered that it does not allow or offer an operation.
func IsRefusal(err error) bool {
	return errors.Is(err, ErrDenied) || errors.Is(err, ErrUnsupported) || store.IsObjectError(err)
}

// convertError adds name and class, which may be nil, to the error of an SDK.
func convertError(name string, class, err error) error {
	err = sanitizedError{err}
	switch {
	case class == nil:
		return fmt.Errorf("%q: %w", name, err)
	case errors.Is(class, ErrArchived), errors.Is(class, ErrRetained):
		return &store.ObjectError{Key: name, Err: fmt.Errorf("%w: %w", class, err)}
	case errors.Is(class, ErrRejected):
		return &store.ObjectError{Key: name, Err: err}
	default:
		return fmt.Errorf("%q: %w: %w", name, class, err)
	}
}

var (
	separatorPattern = regexp.MustCompile(`\s*\n(\s|-{3,})*`)
	signaturePattern = regexp.MustCompile(`\bsig=[^&"\s]*`)
)

// sanitizedError removes the line breaks and rules with which SDKs format a response, and the signature of a URL.
type sanitizedError struct{ cause error }

func (e sanitizedError) Error() string {
	text := separatorPattern.ReplaceAllString(summarizeXMLError(e.cause.Error()), " ")
	return signaturePattern.ReplaceAllString(text, "sig=REDACTED")
}

func (e sanitizedError) Unwrap() error { return e.cause }
