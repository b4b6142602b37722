package gcs

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

func (c *client) insertObject(ctx context.Context, target bucket.Target, content bucket.CheckedContent,
) (store.Version, error) {
	description := c.convertTarget(target)
	description.Crc32c = content.FormatChecksum()
	insert := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		object, err := c.sendInsert(ctx, description, precondition, content)
		return describeWrite(object, content.Checksum), err
	}
	return c.requester.SendWrite(ctx, content.DescribeWrite(target.Name), target.Precondition, insert)
}

// sendInsert is the multipart upload of Objects.Insert, which would pass the content through a pipe in pieces of 32 KiB.
// See journal/bucket-cpu.md.
func (c *client) sendInsert(
	ctx context.Context, description *storage.Object, precondition store.Version, content bucket.CheckedContent,
) (object *storage.Object, _ error) {
	encoded, err := json.Marshal(description)
	if err != nil {
		return nil, err
	}
	boundary := rand.Text()
	if !httpguts.ValidHeaderFieldValue(description.ContentType) {
		return nil, &googleapi.Error{Code: http.StatusBadRequest, Message: "the content type is no valid header value"}
	}
	prefix := fmt.Appendf(nil, "--%[1]s\r\nContent-Type: application/json\r\n\r\n%[2]s\r\n"+
		"--%[1]s\r\nContent-Type: %[3]s\r\n\r\n", boundary, encoded, description.ContentType)
	suffix := "\r\n--" + boundary + "--\r\n"
	query := url.Values{
		"uploadType":  {"multipart"},
		"alt":         {"json"},
		"prettyPrint": {"false"},
		"fields":      {string(objectFields)},
	}
	if precondition != "" {
		query.Set("ifGenerationMatch", strconv.FormatInt(parseGeneration(precondition), 10))
	}
	settings := c.requester.GetSettings(bucket.Target{})
	if settings.EncryptionKey != "" {
		query.Set("kmsKeyName", settings.EncryptionKey)
	}
	if settings.ACL != "" {
		query.Set("predefinedAcl", settings.ACL)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		googleapi.ResolveRelative(c.endpoint, "/upload/storage/v1/b/"+url.PathEscape(c.bucketName)+"/o")+"?"+query.Encode(),
		io.MultiReader(bytes.NewReader(prefix), content.NewReader(), strings.NewReader(suffix)))
	if err != nil {
		return nil, err
	}
	request.ContentLength = int64(len(prefix)+len(suffix)) + int64(content.Length)
	request.Header.Set("Content-Type", "multipart/related; boundary="+boundary)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := googleapi.CheckResponse(response); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(body, &object)
	}
	return object, err
}
