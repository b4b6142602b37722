package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
)

func newDataset() *Dataset {
	data := &Dataset{
		RunCount:    5,
		SmallPerRun: 2000,
		LargePerRun: 1,
		SmallSize:   200,
		LargeSize:   4096,
		RunSkew:     1.5,
		Seed:        3,
	}
	data.Initialize()
	return data
}

// A testClient sends each request to the next of three servers that share their state.
type testClient struct {
	t            *testing.T
	servers      []*httptest.Server
	requestCount int
}

func startServers(t *testing.T, data *Dataset) *testClient {
	client, indexes := &testClient{t: t}, []*indexClient{}
	for range 3 {
		server := httptest.NewUnstartedServer(nil)
		t.Cleanup(server.Close)
		client.servers = append(client.servers, server)
		indexes = append(indexes, startIndexClient(server.Listener.Addr().String()))
	}
	for _, server := range client.servers {
		server.Config.Handler = newHandler(&Server{data: data, indexes: indexes, bytesPerSecond: math.Inf(1)})
		server.Start()
	}
	return client
}

func (c *testClient) send(method, path string, body []byte, header http.Header, expectedStatus int) []byte {
	c.t.Helper()
	c.requestCount++
	address := c.servers[c.requestCount%len(c.servers)].URL + path
	request, err := http.NewRequestWithContext(c.t.Context(), method, address, bytes.NewReader(body))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("%s %s: status %d, error %v; expected %d", method, path, response.StatusCode, err, expectedStatus)
	}
	return content
}

func TestKeysAscendAndParse(t *testing.T) {
	data := newDataset()
	if count := data.CountObjects(); count != 10_005 {
		t.Fatalf("CountObjects() = %d, expected 10005", count)
	}
	for index := range data.CountObjects() {
		key := data.FormatKey(index)
		if data.FindObject(key) != index || data.SearchKey(key) != index || data.FindObject(key+"x") != -1 {
			t.Fatalf("key %q does not resolve to index %d alone", key, index)
		}
	}
}

func TestReportCountsWrongWrites(t *testing.T) {
	data := newDataset()
	client := startServers(t, data)
	content := client.send("GET", "/source/"+data.FormatKey(0), nil, nil, 200)
	client.send("PUT", "/west/"+data.FormatKey(0), content, nil, 200)
	client.send("PUT", "/west/"+data.FormatKey(0), content, http.Header{"If-None-Match": {"*"}}, 412)
	client.send("PUT", "/west/"+data.FormatKey(0), content, http.Header{"If-Match": {`"other"`}}, 412)
	client.send("PUT", "/west/"+data.FormatKey(0), content, http.Header{"If-Match": {data.FormatETag(0)}}, 200)
	client.send("PUT", "/west/"+data.FormatKey(1), make([]byte, data.ComputeSize(1)), nil, 200)
	truncated := client.send("GET", "/source/"+data.FormatKey(2), nil, http.Header{"Range": {"bytes=0-0"}}, 206)
	client.send("PUT", "/west/"+data.FormatKey(2), truncated, nil, 200)
	client.send("PUT", "/west/data/.hopcopy/complete.json", []byte("{}"), nil, 200)
	var report Report
	if err := json.Unmarshal(client.send("GET", "/west?report", nil, nil, 200), &report); err != nil {
		t.Fatal(err)
	}
	if report.PresentObjects != 3 || report.RewrittenObjects != 1 || report.CorruptObjects != 2 ||
		report.EarlyMarkers != 1 {
		t.Errorf("report %+v; expected 3 present, 1 rewritten and 2 corrupt objects, and 1 early marker", report)
	}
}

func TestListingMergesStoredAndGeneratedKeys(t *testing.T) {
	data := newDataset()
	client := startServers(t, data)
	expected := []string{"data/.hopcopy/a&b", data.FormatKey(7), data.FormatKey(7) + "x", data.FormatKey(9000), "data/z"}
	for _, key := range expected {
		client.send("PUT", "/west/"+key, []byte(key), nil, 200)
	}
	if content := client.send(
		"GET",
		"/west/data/z",
		nil,
		http.Header{"Range": {"bytes=1-3"}},
		206,
	); string(
		content,
	) != "ata" {
		t.Errorf("range %q, expected \"ata\"", content)
	}
	var keys []string
	for token, isTruncated := "", true; isTruncated; {
		var page struct {
			Keys                  []string `xml:"Contents>Key"`
			IsTruncated           bool
			NextContinuationToken string
		}
		path := "/west?list-type=2&prefix=data/&max-keys=2&continuation-token=" + url.QueryEscape(token)
		if err := xml.Unmarshal(client.send("GET", path, nil, nil, 200), &page); err != nil {
			t.Fatal(err)
		}
		keys, token, isTruncated = append(keys, page.Keys...), page.NextContinuationToken, page.IsTruncated
	}
	if !slices.Equal(keys, expected) {
		t.Errorf("keys %q, expected %q", keys, expected)
	}
}
