package outside

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/test/trace"
)

// bucketAddr is where each hub finds the bucket, in its own network namespace.
const bucketAddr = "127.0.0.1:8333"

// The faults of a bucket.
const (
	slowBucket   = "slow bucket"
	fullBucket   = "full bucket"
	silentBucket = "silent bucket"
	brokenBucket = "broken bucket"
)

var bucketFaults = []string{slowBucket, fullBucket, silentBucket, brokenBucket}

// A bucket stands between the hubs and a SeaweedFS. It keeps all that it is sent, and can be made to fail.
type bucket struct {
	name  string
	env   []string
	store http.Handler
	fault atomic.Value // a string
	sent  sync.Map     // bodies by path
}

func (r *run) startBucket() {
	name, env := r.startWeed()
	target, err := url.Parse(env["AWS_ENDPOINT_URL"])
	r.check(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Hubs are killed in the middle of requests.
	r.bucket = &bucket{name: name, store: proxy}
	env["AWS_ENDPOINT_URL"] = "http://" + bucketAddr
	for key, value := range env {
		r.bucket.env = append(r.bucket.env, key+"="+value)
	}
	server := &http.Server{Handler: r.bucket, ReadHeaderTimeout: time.Minute}
	r.t.Cleanup(func() { _ = server.Close() })
	for _, hub := range r.hubs {
		r.check(hub.InNetwork(func() error {
			l, err := net.Listen("tcp", bucketAddr)
			if err == nil {
				go func() { _ = server.Serve(l) }() // It ends with the run.
			}
			return err
		}))
	}
}

// useBucket takes effect at a hub's next start.
func (r *run) useBucket(hub *machine) {
	if r.bucket != nil && hub.Program == r.Binary {
		hub.Env, hub.flags = slices.Concat(hub.Env, r.bucket.env), []string{"--depot", "s3://" + r.bucket.name + "/fleet"}
	}
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return
	} else if len(body) > 0 {
		b.sent.Store(req.URL.Path, body)
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	switch fault := b.fault.Load(); {
	case fault == slowBucket:
		time.Sleep(2 * time.Second)
	case fault == fullBucket && req.Method == http.MethodPut:
		http.Error(w, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusInsufficientStorage)
		return
	case fault == silentBucket:
		<-req.Context().Done()
		return
	case fault == brokenBucket:
		panic(http.ErrAbortHandler)
	}
	b.store.ServeHTTP(w, req)
}

// read visits every object that was ever sent. The bucket may be nil.
func (b *bucket) read(visit func(name string, data []byte)) {
	if b != nil {
		for name, data := range b.sent.Range {
			visit(name.(string), data.([]byte))
		}
	}
}

// spoilBucket has the bucket fail in one of some ways, in place of any fault of the network.
func (r *run) spoilBucket(kinds ...string) {
	r.restore(nil)
	kind := pick(r.rng, kinds)
	r.hamper(trace.Outage{Kind: kind, Nodes: r.trace.Hubs, Others: r.trace.Hubs}, nil,
		func() { r.bucket.fault.Store(kind) }, func() { r.bucket.fault.Store("") })
}

// strandInBucket restarts the hubs, which then move all that they hold to the bucket, and has that fail for a while.
func (r *run) strandInBucket() {
	const while = 20 * time.Second
	if r.bucket == nil {
		r.t.Fatalf("the hubs have no bucket: add --bucket")
	}
	r.restoreHubs()
	r.restartHubs()
	time.Sleep(longerThanARefill)
	r.spoilBucket(silentBucket, brokenBucket)
	if m := r.awake(); m != nil {
		r.end(r.kill(m))
		r.awaitDeposit()
	}
	time.AfterFunc(while, func() { r.bucket.fault.Store("") })
}
