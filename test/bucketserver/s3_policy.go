package bucketserver

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
)

// RespondWithError answers with an error document of the proxy's provider. code is a reason on Cloud Storage.
func (e *Exchange) RespondWithError(status int, code, message string) {
	e.Status, e.Header = status, http.Header{"X-Ms-Error-Code": {code}}
	e.Body = fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
	if e.proxy.Scheme == "gs" {
		e.Body = fmt.Appendf(nil, `{"error": {"code": %d, "message": %q, "errors": [{"reason": %q, "message": %[2]q}]}}`,
			status, message, code)
	}
}

// An S3Policy is a Proxy handler for a bucket whose policy has conditions on the headers of s3:PutObject. Its objects
// belong to their writers, and it keeps their ACLs and their encryption headers, which versitygw lacks.
type S3Policy struct {
	// RequiredHeaders holds the value of each header that a request must have to create an object.
	RequiredHeaders map[string]string
	// headersByPath holds the headers of the request that has last created each object or upload.
	headersByPath sync.Map
}

// SetGrant gives an object the grant of a header such as X-Amz-Grant-Read.
func (p *S3Policy) SetGrant(path, header, grantee string) {
	p.headersByPath.Store(path, http.Header{header: {grantee}})
}

// HandleExchange also rejects the combinations of headers that Amazon S3 rejects.
func (p *S3Policy) HandleExchange(e *Exchange) {
	query, header := e.Request.URL.Query(), e.Request.Header
	isPart := query.Has("uploadId")
	createsObject := e.Request.Method == http.MethodPut && !isPart ||
		e.Request.Method == http.MethodPost && query.Has("uploads")
	stored, _ := p.headersByPath.Load(e.Request.URL.Path)
	storedHeader, _ := stored.(http.Header)
	switch hasACL := header.Get("X-Amz-Acl") != ""; {
	case e.Request.Method == http.MethodGet && query.Has("acl"):
		e.Status, e.Body = http.StatusOK, formatACL(storedHeader)
		return
	case isPart && (hasACL || header.Get("X-Amz-Server-Side-Encryption") != ""):
		e.RespondWithError(http.StatusBadRequest, "InvalidArgument", "the header is not supported for this operation")
		return
	case hasACL && len(selectHeaders(header, "X-Amz-Grant-")) > 0:
		e.RespondWithError(http.StatusBadRequest, "InvalidRequest", "canned ACLs and header grants exclude each other")
		return
	}
	if createsObject {
		for name, expected := range p.RequiredHeaders {
			if header.Get(name) != expected {
				e.RespondWithError(http.StatusForbidden, "AccessDenied", "explicit deny in a resource-based policy")
				return
			}
		}
		storedHeader = header.Clone()
		p.headersByPath.Store(e.Request.URL.Path, storedHeader)
		for name := range selectHeaders(header, "X-Amz-Acl", "X-Amz-Grant-", "X-Amz-Server-Side-Encryption") {
			header.Del(name)
		}
	}
	e.ForwardRequest()
	for name, values := range selectHeaders(storedHeader, "X-Amz-Server-Side-Encryption") {
		e.Header[name] = values
	}
}

func selectHeaders(header http.Header, prefixes ...string) http.Header {
	selected := http.Header{}
	for name, values := range header {
		for _, prefix := range prefixes {
			if strings.HasPrefix(name, prefix) {
				selected[name] = values
			}
		}
	}
	return selected
}

func formatACL(header http.Header) []byte {
	formatGrant := func(id, permission string) string {
		return fmt.Sprintf("<Grant><Grantee><ID>%s</ID></Grantee><Permission>%s</Permission></Grant>", id, permission)
	}
	grants := formatGrant("writer", "FULL_CONTROL")
	if header.Get("X-Amz-Acl") == "bucket-owner-full-control" {
		grants += formatGrant("bucket-owner", "FULL_CONTROL")
	}
	for name, values := range selectHeaders(header, "X-Amz-Grant-") {
		grants += formatGrant(
			values[0],
			strings.ToUpper(strings.ReplaceAll(strings.TrimPrefix(name, "X-Amz-Grant-"), "-", "_")),
		)
	}
	return fmt.Appendf(nil, "<AccessControlPolicy><Owner><ID>writer</ID></Owner><AccessControlList>%s</AccessControlList>"+
		"</AccessControlPolicy>", grants)
}
