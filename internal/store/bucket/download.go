package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// agreeingReadCount is the number of equal reads from which a mismatch lies in the stored object, not in transit.
const agreeingReadCount = 5

// Download is the response to a GetRequest.
type Download struct {
	Header     http.Header
	Body       io.Reader
	Attributes store.Attributes
	// Length is -1 if it is unknown.
	Length int64
	// Tag and Revision are as in Description.
	Tag      string
	Revision int64
	// Checksum covers Body. It is never a value that a user supplied as metadata.
	Checksum ProviderChecksum
	// PresumedMD5 is the ETag of a whole object on a compatible server, if it has the form of an MD5.
	PresumedMD5 []byte
}

// ProviderChecksum is a checksum that the provider computed or verified. Its Sum is empty if there is none.
type ProviderChecksum struct {
	NewHash func() hash.Hash
	Sum     []byte
	// IsPresumed means that a compatible server may put something else in this field.
	IsPresumed bool
}

// A downloadCheck validates the attempts of one read.
type downloadCheck struct {
	request GetRequest
	// isChecked means that the content matched a checksum.
	isChecked bool
	// isPresumed describes the checksum of the last response.
	isPresumed bool
	// wrongValue is the checksum or version of the last wrongCount responses.
	wrongValue []byte
	wrongCount int
}

// newDownloadCheck returns the check of a range of object.Version, which the bucket holds under name.
func newDownloadCheck(name string, object store.Object, offset, length units.Bytes) downloadCheck {
	return downloadCheck{request: GetRequest{
		Name: name, Version: object.Version, ObjectSize: object.Size, Class: object.Class,
		Offset: offset, Length: length, IsPartial: length < object.Size,
	}}
}

// readBody passes the body to consume, which reads all of it, and fails unless the response matches the request.
func (c *downloadCheck) readBody(download Download, consume func(body io.Reader) error) error {
	if err := c.request.validateHeaders(download); errors.Is(err, store.ErrChanged) {
		// The server should have failed the precondition, so this may be the response to another request.
		if !c.recordMismatch(fmt.Append(nil, download.Tag, download.Revision)) {
			return rejectResponse("it has another version than %q", c.request.Version)
		}
		return err
	} else if err != nil {
		return err
	}
	body := download.Body
	var state hash.Hash
	if len(download.Checksum.Sum) > 0 {
		state = download.Checksum.NewHash()
		body = io.TeeReader(body, state)
	}
	if err := consume(body); err != nil {
		return err
	}
	// A longer body means that the server ignored the range or decoded the content.
	if excessCount, _ := io.ReadFull(body, make([]byte, 1)); excessCount > 0 {
		return rejectResponse("the body is longer than the requested %d bytes", int64(c.request.Length))
	}
	if state == nil {
		return nil
	}
	return c.compareChecksum(state.Sum(nil), download.Checksum)
}

// recordMismatch reports whether agreeingReadCount responses in a row had this unexpected value.
func (c *downloadCheck) recordMismatch(value []byte) bool {
	if !bytes.Equal(value, c.wrongValue) {
		c.wrongValue = value
		c.wrongCount = 0
	}
	c.wrongCount++
	return c.wrongCount >= agreeingReadCount
}

func (c *downloadCheck) compareChecksum(actual []byte, expected ProviderChecksum) error {
	c.isPresumed = expected.IsPresumed
	c.isChecked = bytes.Equal(actual, expected.Sum)
	if c.isChecked {
		return nil
	}
	if !c.recordMismatch(actual) {
		return rejectResponse("the body has checksum %x, expected %x", actual, expected.Sum)
	}
	cause := fmt.Errorf("%w: %x, expected %x", store.ErrDamaged, actual, expected.Sum)
	return &store.ObjectError{Key: c.request.Name, Err: cause}
}

func (r GetRequest) validateHeaders(download Download) error {
	if r.Version == "" {
		return nil
	}
	if err := r.validateVersion(download); err != nil {
		return err
	}
	if actual := download.Header.Get("Content-Range"); actual != "" || r.IsPartial {
		expected := fmt.Sprintf("bytes %d-%d/%d", int64(r.Offset), int64(r.Offset+r.Length-1), int64(r.ObjectSize))
		if actual != expected {
			return rejectResponse("it has the range %q, expected %q", actual, expected)
		}
	}
	if download.Length >= 0 && download.Length != int64(r.Length) {
		return rejectResponse("it has %d bytes, expected %d", download.Length, int64(r.Length))
	}
	return nil
}

func (r GetRequest) validateVersion(download Download) error {
	tag, revision := splitVersion(r.Version)
	switch {
	case tag != "" && download.Tag != "" && download.Tag != tag, revision > 0 && download.Revision > revision:
		return store.ErrChanged
	case tag != "" && download.Tag == tag:
		return nil
	case revision == 0 || download.Revision == 0:
		return rejectResponse("it does not state the version %q", r.Version)
	case download.Revision != revision:
		return store.ErrChanged
	}
	// Without a tag, a write in the second of the modification time would go unnoticed.
	if serverTime, err := http.ParseTime(download.Header.Get("Date")); err == nil && serverTime.Unix() == revision {
		return rejectResponse("the object has no ETag and was modified in the current second")
	}
	return nil
}
