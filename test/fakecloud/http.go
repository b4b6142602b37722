package fakecloud

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

type object = map[string]any

// A request has its JSON body decoded.
type request struct {
	*http.Request
	body any
}

// A handler returns a status, and a string of XML or else a value to encode as JSON.
type handler func(request) (status int, response any)

// getField follows a dotted path through a JSON value, taking the first element of each array on the way.
func getField(value any, path string) any {
	for name := range strings.SplitSeq(path, ".") {
		if elements, _ := value.([]any); len(elements) > 0 {
			value = elements[0]
		}
		fields, _ := value.(object)
		value = fields[name]
	}
	return value
}

// getText is getField as text, without an array's brackets. It is empty for a missing field.
func getText(value any, path string) string {
	switch field := getField(value, path).(type) {
	case nil:
		return ""
	case []any:
		return fmt.Sprint(field...)
	default:
		return fmt.Sprint(field)
	}
}

func decodeBase64(encoded string) string {
	decoded, _ := base64.StdEncoding.DecodeString(encoded)
	return string(decoded)
}

func (c *Cloud) buildHandler() http.Handler {
	mux := http.NewServeMux()
	issueToken := func(token string) handler {
		return func(request) (int, any) {
			return http.StatusOK, object{"access_token": token, "token_type": "Bearer", "expires_in": 3600}
		}
	}
	describeTenant := func(request) (int, any) {
		tenant := c.origin + "/tenant"
		return http.StatusOK, object{
			"token_endpoint": tenant + "/token", "authorization_endpoint": tenant, "issuer": tenant + "/v2.0",
		}
	}
	// The keys are the required prefixes of the Authorization header.
	for authorization, routes := range map[string]map[string]handler{
		"AWS4-HMAC-SHA256 Credential=" + awsKeyID + "/": awsAPI{c}.listRoutes(),
		"Bearer " + googleToken:                         gcpAPI{c}.listRoutes(),
		"Bearer " + azureToken:                          azureAPI{c}.listRoutes(),
		"Bearer " + linodeToken:                         akamaiAPI{c}.listRoutes(),
		"": {
			"POST /google/token": issueToken(googleToken), "POST /tenant/token": issueToken(azureToken),
			"GET /tenant/v2.0/.well-known/openid-configuration": describeTenant,
		},
	} {
		for pattern, serve := range routes {
			mux.Handle(pattern, c.wrapHandler(authorization, serve))
		}
	}
	return mux
}

func (c *Cloud) wrapHandler(authorization string, serve handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, received *http.Request) {
		body, err := io.ReadAll(received.Body)
		if err != nil {
			panic(http.ErrAbortHandler) // The client died during the request, which a provider does not execute.
		}
		received.Body = io.NopCloser(bytes.NewReader(body))
		decoded := request{Request: received}
		_ = received.ParseForm()
		_ = json.NewDecoder(received.Body).Decode(&decoded.body)
		if !strings.HasPrefix(received.Header.Get("Authorization"), authorization) {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		c.requestGate.RLock()
		defer c.requestGate.RUnlock()
		if c.config.InterceptRequest != nil {
			if status := c.config.InterceptRequest(received); status != 0 {
				writer.WriteHeader(status)
				return
			}
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		status, response := serve(decoded)
		if text, isXML := response.(string); isXML {
			writer.WriteHeader(status)
			fmt.Fprintf(writer, "<Response>%s</Response>", text)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(response)
	}
}
