// Command tlsbuckets serves S3, Cloud Storage and Azure Blob over HTTPS on loopback, at a low CPU cost.
// It generates payload on reads and checks it on writes, and stores none. It shares no code with hopcopy.
//
// A bucket named ROLE-COUNT-SIZE[-SUFFIX] describes a dataset of COUNT objects of about SIZE bytes below "data/".
// With the role "source" it holds all of them. Any other bucket starts empty.
// GET /BUCKET on the first address returns the bucket's Report.
package main

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// latency delays each request. streamRate limits one request, in bytes per second; zero is no limit.
var (
	latency    time.Duration
	streamRate float64
)

// throttledShare of the requests get status 503, and stalledShare wait for stallDuration. The work bucket has neither.
var throttledShare, stalledShare float64

const stallDuration = 10 * time.Second

var (
	tracesRequests bool
	startTime      = time.Now()
)

type connectionKey struct{}

// A batchedConnection reads and writes many TLS records in one system call.
type batchedConnection struct {
	net.Conn
	reader *bufio.Reader

	mutex sync.Mutex
	// batch is not nil between startBatch and flushBatch.
	batch *[]byte
}

var batchPool = sync.Pool{New: func() any { return new(make([]byte, 0, 2*blockSize)) }}

func (c *batchedConnection) Read(output []byte) (int, error) { return c.reader.Read(output) }

func (c *batchedConnection) Write(content []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(content)
	}
	*c.batch = append(*c.batch, content...)
	return len(content), nil
}

func (c *batchedConnection) startBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = batchPool.Get().(*[]byte)
}

func (c *batchedConnection) flushBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.Conn.Write(*c.batch)
	*c.batch = (*c.batch)[:0]
	batchPool.Put(c.batch)
	c.batch = nil
	return err
}

// writeBlock sends block, and any buffered headers, in one system call.
func writeBlock(w http.ResponseWriter, r *http.Request, block []byte) error {
	connection := r.Context().Value(connectionKey{}).(*batchedConnection)
	connection.startBatch()
	_, _ = w.Write(block) // flushBatch returns the socket's error.
	w.(http.Flusher).Flush()
	return connection.flushBatch()
}

type batchedListener struct{ net.Listener }

var acceptedCount atomic.Int64

func (l batchedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	acceptedCount.Add(1)
	return &batchedConnection{Conn: connection, reader: bufio.NewReaderSize(connection, 128<<10)}, err
}

func limitRate(startTime time.Time, byteCount int64) {
	if streamRate > 0 {
		time.Sleep(time.Until(startTime.Add(time.Duration(float64(byteCount) / streamRate * float64(time.Second)))))
	}
}

func createCertificate(path string) tls.Certificate {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	template.Subject.CommonName = "tlsbuckets"
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	if err == nil {
		err = os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

func handleReport(w http.ResponseWriter, r *http.Request) {
	_ = json.NewEncoder(w).Encode(getBucket(strings.TrimPrefix(r.URL.Path, "/")).buildReport())
}

func listenOn(address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	return listener
}

func main() {
	certificatePath := flag.String("certificate", "store.pem", "file to which the self-signed certificate is written")
	flag.DurationVar(&latency, "latency", 0, "delay of each request")
	flag.Float64Var(&streamRate, "stream-rate", 0, "bytes per second of one request; 0 is no limit")
	flag.BoolVar(&tracesRequests, "trace-requests", false, "print the start of every request")
	flag.Float64Var(&throttledShare, "throttled-share", 0, "share of the S3 requests that get status 503")
	flag.Float64Var(&stalledShare, "stalled-share", 0, "share of the requests that stall for 10 s")
	flag.Parse()
	if flag.NArg() != 4 {
		log.Fatalf("%d addresses, expected those of the reports (HTTP), S3, Cloud Storage and Azure", flag.NArg())
	}
	debug.SetGCPercent(400)
	config := &tls.Config{
		Certificates: []tls.Certificate{createCertificate(*certificatePath)}, DynamicRecordSizingDisabled: true,
	}
	for index, handle := range []func(*exchange) error{handleS3, handleCloudStorage, handleAzure} {
		server := &http.Server{
			ErrorLog: log.New(io.Discard, "", 0),
			ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
				return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
			},
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serveRequest(w, r, handle) }),
		}
		listener := tls.NewListener(batchedListener{listenOn(flag.Arg(1 + index))}, config)
		go func() { log.Fatal(server.Serve(listener)) }()
	}
	log.Fatal(http.Serve(listenOn(flag.Arg(0)), http.HandlerFunc(handleReport)))
}

func trimQuotes(text string) string { return strings.Trim(text, `"`) }
