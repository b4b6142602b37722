// Command virtuals3 is an S3 server that generates and checks payload instead of storing it, so that one bucket of
// any size can span many machines. It shares no code with hopcopy, which makes its report an independent check.
//
// The bucket "source" holds the dataset below data/, and any other bucket starts empty. GET /BUCKET?report returns a
// Report, GET /?size the dataset's bytes, and GET /?durations a histogram of this server's request durations.
// On several machines, run one server on each with the same dataset flags, and point -index at one of them;
// only metadata goes there.
//
// It has no rate limits, authentication, server-side copy or chunked encoding, and an object's ETag never changes.
package main

import (
	"flag"
	"log"
	"net/http"
	"net/rpc"
	"time"
)

func main() {
	var data Dataset
	server := &Server{data: &data}
	listenAddress := flag.String("listen", "127.0.0.1:9000", "address to bind")
	flag.StringVar(&server.indexAddress, "index", "127.0.0.1:9000", "address of the server that holds the buckets' state")
	flag.IntVar(&data.RunCount, "runs", 1, "run directories in the dataset")
	flag.IntVar(&data.SmallPerRun, "small", 90000, "small objects per run; their mean size is 55 kB")
	flag.IntVar(&data.LargePerRun, "large", 10, "large objects per run")
	flag.Int64Var(&data.LargeSize, "large-size", 9_500_000_000, "mean size of a large object in bytes")
	flag.Uint64Var(&data.Seed, "seed", 1, "selects the sizes and the content")
	flag.DurationVar(&server.latency, "latency", 50*time.Millisecond, "delay of each request")
	flag.DurationVar(&server.listLatency, "list-latency", 150*time.Millisecond, "delay of each listing page")
	flag.Float64Var(&server.bytesPerSecond, "stream-rate", 87e6, "bytes per second of one request")
	flag.Parse()
	data.InitCipher()

	rpcServer := rpc.NewServer()
	if err := rpcServer.Register(&Index{data: &data, buckets: map[string]*bucket{}}); err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(*listenAddress, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rpc.DefaultRPCPath {
			rpcServer.ServeHTTP(w, r)
			return
		}
		server.ServeHTTP(w, r)
	})))
}
