// Command virtuals3 is an S3 server that generates and checks payload instead of storing it, so that one bucket of
// any size can span many machines. It shares no code with hopcopy, which makes its report an independent check.
//
// The bucket "source" holds the dataset below data/, and any other bucket starts empty. GET /BUCKET?report returns a
// Report, GET /?size the dataset's bytes, and GET /?durations a histogram of this server's request durations.
// On several machines, run one server on each with the same dataset flags and the same -index. A bucket's metadata is on
// one server of that list, and the content of objects outside the dataset is spread over all of them.
//
// It has no rate limits, authentication, server-side copy or chunked encoding, and an object's ETag never changes.
package main

import (
	"flag"
	"log"
	"net/http"
	"net/rpc"
	"strings"
	"time"
)

func main() {
	var data Dataset
	server := &Server{data: &data}
	listenAddress := flag.String("listen", "127.0.0.1:9000", "address to bind")
	indexAddresses := flag.String("index", "127.0.0.1:9000", "comma-separated servers that hold the buckets' state")
	flag.IntVar(&data.RunCount, "runs", 1, "run directories in the dataset")
	flag.IntVar(&data.SmallPerRun, "small", 90000, "mean number of small objects per run")
	flag.Float64Var(&data.RunSkew, "run-skew", 0, "standard deviation of the logarithm of that number")
	flag.Int64Var(&data.SmallSize, "small-size", 55_000, "mean size of a small object in bytes")
	flag.IntVar(&data.LargePerRun, "large", 10, "large objects per run")
	flag.Int64Var(&data.LargeSize, "large-size", 9_500_000_000, "mean size of a large object in bytes")
	flag.Uint64Var(&data.Seed, "seed", 1, "selects the sizes and the content")
	flag.DurationVar(&server.latency, "latency", 50*time.Millisecond, "delay of each request")
	flag.DurationVar(&server.listLatency, "list-latency", 150*time.Millisecond, "delay of each listing page")
	flag.Float64Var(&server.bytesPerSecond, "stream-rate", 87e6, "bytes per second of one request")
	flag.Parse()
	data.Initialize()
	for address := range strings.SplitSeq(*indexAddresses, ",") {
		server.indexes = append(server.indexes, startIndexClient(address))
	}
	log.Fatal(http.ListenAndServe(*listenAddress, newHandler(server)))
}

// newHandler serves S3, and the index and contents that other servers use.
func newHandler(server *Server) http.Handler {
	rpcServer, contents := rpc.NewServer(), &contentStore{}
	if err := rpcServer.Register(&Index{data: server.data, buckets: map[string]*bucket{}}); err != nil {
		panic(err)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == rpc.DefaultRPCPath:
			rpcServer.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, contentPathPrefix):
			contents.ServeHTTP(w, r)
		default:
			server.ServeHTTP(w, r)
		}
	})
}
