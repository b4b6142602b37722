package bucket

// A Client only translates responses. This file and download.go validate them, for all providers and within the retry
// loop, so an invalid response is a transient error. See journal/store-checks.md.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

var errInvalidResponse = errors.New("invalid response")

func rejectResponse(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errInvalidResponse, fmt.Sprintf(format, arguments...))
}

// Description is what a response says about an object. Only a validator makes a store.Version of it.
type Description struct {
	Name string
	Size units.Bytes
	// Tag is the ETag or the generation, which a precondition can name. It is empty if the server has none.
	Tag string
	// Revision grows when the attributes change: the metageneration, or the result of ConvertModTime. Zero is unknown.
	Revision int64
	ModTime  time.Time
	Class    store.StorageClass
	Archive  store.Archive
	// IsRestoring is as in store.Object.
	IsRestoring bool
	// IsDirectory marks a directory whose name may lack the final "/".
	IsDirectory bool
}

// DescribeObject converts the optional fields of an SDK whose objects have an ETag.
func DescribeObject[T ~string](name string, size *int64, etag *T, modTime *time.Time) Description {
	return Description{
		Name: name, Size: units.Bytes(*cmp.Or(size, new(int64(-1)))), Tag: ParseETag(etag),
		Revision: ConvertModTime(modTime), ModTime: Dereference(modTime),
	}
}

// ConvertModTime returns the Revision for a modification time, which headers state in whole seconds.
func ConvertModTime(modTime *time.Time) int64 { return max(0, Dereference(modTime).Unix()) }

// splitVersion returns the tag and the revision, or zero, from which version was built.
func splitVersion(version store.Version) (tag string, revision int64) {
	tag, revisionText, _ := strings.Cut(string(version), store.RevisionSeparator)
	if revisionText != "" {
		revision, _ = strconv.ParseInt(revisionText, revisionBase, 64)
	}
	return tag, revision
}

// ExtractTag returns the ETag or generation in version.
func ExtractTag(version store.Version) string {
	tag, _ := splitVersion(version)
	return tag
}

// revisionBase is large because a version crosses every link with every object.
const revisionBase = 36

type validator struct {
	isSource  bool
	lastWrite atomic.Pointer[WriteResponse]
}

// buildObject fails unless the version can detect a change. At a destination the version is the tag alone if there is
// one, because the response to a write has no revision.
func (v *validator) buildObject(described Description) (store.Object, error) {
	version := described.Tag
	if described.Revision > 0 && (v.isSource || described.Tag == "") {
		var digits [16]byte
		version = version + store.RevisionSeparator + string(strconv.AppendInt(digits[:0], described.Revision, revisionBase))
	}
	if version == "" || described.Size < 0 {
		return store.Object{}, rejectResponse("%q lacks a size, or both an ETag and a modification time", described.Name)
	}
	object := store.Object{
		Key: described.Name, Size: described.Size, Version: store.Version(version),
		ModTime: described.ModTime, Class: described.Class,
	}
	if v.isSource {
		object.Archive, object.IsRestoring = described.Archive, described.IsRestoring
	}
	if described.IsDirectory && described.Size == 0 && v.isSource {
		object.Kind = store.KindDirectory
	}
	return object, nil
}

// IsSource returns store.Options.IsSource.
func (r *Requester) IsSource() bool { return r.validator.isSource }

// SendStat sends the request of Client.StatObject.
func (r *Requester) SendStat(ctx context.Context, name string, send func(context.Context) (Description, error),
) (store.Object, error) {
	return SendRequest(ctx, r, DescribeRead(name, 0), func(ctx context.Context) (store.Object, error) {
		described, err := send(ctx)
		if err != nil {
			return store.Object{}, err
		}
		if described.Name != name {
			return store.Object{}, rejectResponse("it describes %q", described.Name)
		}
		return r.validator.buildObject(described)
	})
}

// ListResponse is one page as the server sent it. A nil field is one that the server omitted.
type ListResponse struct {
	Objects   []Description
	NextToken string
	// IsListing means that the body has the fields that even an empty listing has.
	IsListing   bool
	IsTruncated *bool
	// IsFull means that the page has the most entries that the server returns, and that only NextToken can show more.
	IsFull      bool
	ObjectCount *int32
	// Token is the server's copy of ListRequest.Token.
	Token *string
}

// AppendListed appends to the objects of a page. It reserves a full page as soon as there are more than a few.
func AppendListed(objects []Description, described Description) []Description {
	const smallPageSize, fullPageSize = 8, 1000
	if len(objects) == cap(objects) && len(objects) >= smallPageSize {
		objects = slices.Grow(objects, max(fullPageSize-len(objects), 4*len(objects)))
	}
	return append(objects, described)
}

// SendListing sends the request of Client.ListPage. It does not check the order of the names.
func (r *Requester) SendListing(
	ctx context.Context, request ListRequest, send func(context.Context) (ListResponse, error),
) (Page, error) {
	var isFull bool
	page, err := r.requestPage(ctx, request, func(ctx context.Context) (ListResponse, error) {
		response, err := send(ctx)
		isFull = response.IsFull
		return response, err
	})
	if err == nil && isFull && page.NextToken == "" {
		return r.requestPage(ctx, request, send) // A last page is rarely full, so its token may have been lost.
	}
	return page, err
}

func (r *Requester) requestPage(
	ctx context.Context, request ListRequest, send func(context.Context) (ListResponse, error),
) (Page, error) {
	var receivedBytes units.Bytes
	if r.payForListing != nil {
		settle, err := r.payForListing(ctx, r.maxPageBytes)
		if err != nil {
			return Page{}, err
		}
		defer func() { settle(receivedBytes) }()
	}
	return SendRequest(ctx, r, DescribeWrite(request.Prefix), func(ctx context.Context) (Page, error) {
		response, err := send(ctx)
		if err != nil {
			return Page{}, err
		}
		for i := range response.Objects {
			receivedBytes += units.Bytes(bucketusage.ListEntryBytes + len(response.Objects[i].Name))
		}
		return r.validator.buildPage(request, response)
	})
}

func (v *validator) buildPage(request ListRequest, response ListResponse) (page Page, err error) {
	switch {
	case !response.IsListing:
		return page, rejectResponse("the body is not a complete listing")
	case Dereference(response.IsTruncated) && response.NextToken == "":
		return page, rejectResponse("the listing is truncated but has no continuation token")
	case response.NextToken != "" && response.NextToken == request.Token,
		Dereference(response.Token) != "" && *response.Token != request.Token:
		return page, rejectResponse("the listing repeats another page")
	case response.ObjectCount != nil && int(*response.ObjectCount) > len(response.Objects):
		return page, rejectResponse("the listing has %d of its %d keys", len(response.Objects), *response.ObjectCount)
	}
	page = Page{Objects: make([]store.Object, len(response.Objects)), NextToken: response.NextToken}
	page.MayLackToken = v.isSource && response.IsTruncated == nil && response.NextToken == ""
	for index, described := range response.Objects {
		if !strings.HasPrefix(described.Name, request.Prefix) {
			return Page{}, rejectResponse("the listing has %q, which lacks the prefix", described.Name)
		}
		if page.Objects[index], err = v.buildObject(described); err != nil {
			return Page{}, err
		}
	}
	return page, nil
}

// WriteResponse is the server's account of what it stored.
type WriteResponse struct {
	Tag string
	// IsTagContentBased means that different content must have different tags.
	IsTagContentBased bool
	// Checksum is what the server computed, and ExpectedChecksum is the same function of the content that was sent.
	Checksum, ExpectedChecksum []byte
}

// ValidateChecksum fails unless the response proves that the server stored the content that was sent.
func (r WriteResponse) ValidateChecksum() error {
	if !bytes.Equal(r.Checksum, r.ExpectedChecksum) {
		return rejectResponse("the server stored content with checksum %q, expected \"%x\"",
			fmt.Sprintf("%x", r.Checksum), r.ExpectedChecksum)
	}
	return nil
}

func (v *validator) validateWrite(response WriteResponse) error {
	if err := response.ValidateChecksum(); err != nil {
		return err
	}
	if response.Tag == "" {
		return rejectResponse("the written object has no ETag or generation, so a change could not be detected")
	}
	if !response.IsTagContentBased {
		return nil
	}
	previous := v.lastWrite.Load()
	if previous != nil && previous.Tag == response.Tag && len(previous.Checksum) == len(response.Checksum) &&
		!bytes.Equal(previous.Checksum, response.Checksum) {
		return rejectResponse("different content has the same ETag %q, so a change could not be detected", response.Tag)
	}
	v.lastWrite.Store(&response)
	return nil
}

// SendWrite sends a write until the response is valid. If the server has stored other content,
// the next attempt has the precondition that replaces it.
func (r *Requester) SendWrite(ctx context.Context, request Request, precondition store.Version,
	send func(ctx context.Context, precondition store.Version) (WriteResponse, error),
) (store.Version, error) {
	ctx = r.addPreconditionCheck(ctx, request.Name, &precondition)
	return SendRequest(ctx, r, request, func(ctx context.Context) (store.Version, error) {
		response, err := send(ctx, precondition)
		if err != nil {
			return "", err
		}
		if err := r.validator.validateWrite(response); err != nil {
			if precondition != "" && response.Tag != "" {
				precondition = store.Version(response.Tag)
			}
			return "", err
		}
		return store.Version(response.Tag), nil
	})
}
