package s3

import (
	"context"
	"net/url"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/plainxml"
)

// listObjects sends one ListObjectsV2 request. The SDK decodes all but the leading plain entries.
func listObjects(ctx context.Context, api *s3.Client, input *s3.ListObjectsV2Input) (bucket.ListResponse, error) {
	var plain []bucket.Description
	scratch := make([]byte, 0, 128)
	decode := func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler,
	) (middleware.DeserializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleDeserialize(ctx, input)
		if response, hasResponse := output.RawResponse.(*smithyhttp.Response); err == nil && hasResponse {
			err = plainxml.CutEntries(response.Response, "Contents", func(content []byte) bool {
				described, isPlain := parseEntry(content, scratch)
				if isPlain {
					plain = bucket.AppendListed(plain, described)
				}
				return isPlain
			})
		}
		return output, metadata, err
	}
	output, err := api.ListObjectsV2(ctx, input, s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("CutPlainEntries", decode), middleware.After)
	}))
	if err != nil {
		return bucket.ListResponse{}, err
	}
	return convertListing(plain, output)
}

// parseEntry accepts the known elements of an object that has no restored copy.
func parseEntry(content, scratch []byte) (described bucket.Description, isPlain bool) {
	described.Size = -1
	isPlain = plainxml.VisitChildren(content, func(element plainxml.Element) bool {
		text, isText := element.GetText(scratch)
		var err error
		switch string(element.Name) {
		case "Key":
			described.Name = string(text)
		case "ETag":
			described.Tag = bucket.ParseETag(new(string(text)))
		case "Size":
			var size int64
			size, err = strconv.ParseInt(string(text), 10, 64)
			described.Size = units.Bytes(size)
		case "LastModified":
			err = described.ModTime.UnmarshalText(text)
			described.Revision = bucket.ConvertModTime(&described.ModTime)
		case "StorageClass":
			setClass(&described, types.ObjectStorageClass(text))
		case "ChecksumAlgorithm", "ChecksumType", "Owner":
			return element.IsWellFormed()
		default:
			return false
		}
		return isText && err == nil
	})
	return described, isPlain
}

// convertListing appends the objects of output to those that have been removed from it.
func convertListing(objects []bucket.Description, output *s3.ListObjectsV2Output) (_ bucket.ListResponse, err error) {
	for _, listed := range output.Contents {
		described := bucket.DescribeObject(aws.ToString(listed.Key), listed.Size, listed.ETag, listed.LastModified)
		setClass(&described, listed.StorageClass)
		status := bucket.Dereference(listed.RestoreStatus)
		if described.Class == store.ClassOffline && status.RestoreExpiryDate != nil {
			described.Class = store.ClassStandard
		}
		described.IsRestoring = described.Class == store.ClassOffline && aws.ToBool(status.IsRestoreInProgress)
		objects = append(objects, described)
	}
	for i := 0; i < len(objects) && err == nil && output.EncodingType == types.EncodingTypeUrl; i++ {
		if name := objects[i].Name; strings.IndexByte(name, '%') >= 0 || strings.IndexByte(name, '+') >= 0 {
			objects[i].Name, err = url.QueryUnescape(name)
		}
	}
	return bucket.ListResponse{
		Objects: objects, NextToken: aws.ToString(output.NextContinuationToken), Token: output.ContinuationToken,
		IsListing: output.IsTruncated != nil, IsTruncated: output.IsTruncated, ObjectCount: output.KeyCount,
	}, err
}
