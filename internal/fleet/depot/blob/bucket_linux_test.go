package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"lockbox/internal/base/must"
	"lockbox/test/weed"
)

func open(name, prefix string, env map[string]string) Store {
	return must.Get(Bucket(name, prefix, func(key string) string { return env[key] }))
}

// gateway returns a way to a store that serves only one host, and only under one path.
func gateway(t *testing.T, store, host, path string) http.RoundTripper {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(store)))
	mux := http.NewServeMux()
	mux.HandleFunc(host+path+"/", func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("X-Forwarded-Prefix", path)
		http.StripPrefix(path, proxy).ServeHTTP(w, r)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}}
}

func TestBucket(t *testing.T) {
	t.Parallel()
	env := weed.Start(t).Env
	testStore(t, open(weed.Bucket, "fleet/hub", env), open(weed.Bucket, "fleet/hub2", env))
	for name, test := range map[string]struct{ endpoint, style, host, path string }{
		"virtual-hosted": {"http://" + weed.Domain, "virtual", weed.Bucket + "." + weed.Domain, ""},
		"under-a-path":   {"http://gate.invalid/storage/v1/s3/", "", "gate.invalid", "/storage/v1/s3"},
	} {
		t.Run(name, func(t *testing.T) {
			env := maps.Clone(env)
			gate := gateway(t, env["AWS_ENDPOINT_URL"], test.host, test.path)
			env["AWS_ENDPOINT_URL"], env["AWS_S3_ADDRESSING_STYLE"], env["AWS_REGION"] = test.endpoint, test.style, ""
			client := minio.Core{Client: must.Get(newClient(func(key string) string { return env[key] }, gate))}
			testStore(t, &bucket{client, weed.Bucket, name + "/a/"}, &bucket{client, weed.Bucket, name + "/b/"})
		})
	}
	testAbsent(t, open("another", "hub", env))
	env = maps.Clone(env)
	env["AWS_SECRET_ACCESS_KEY"] = "wrong"
	testAbsent(t, open(weed.Bucket, "fleet/hub", env))
}

func TestABucketThatFailsHasLostNothing(t *testing.T) {
	for name, fault := range map[string]func(http.ResponseWriter, context.CancelFunc){
		"full":               func(w http.ResponseWriter, _ context.CancelFunc) { w.WriteHeader(http.StatusInsufficientStorage) },
		"a proxy's bare 404": func(w http.ResponseWriter, _ context.CancelFunc) { w.WriteHeader(http.StatusNotFound) },
		"too slow": func(_ http.ResponseWriter, giveUp context.CancelFunc) {
			giveUp()
			panic(http.ErrAbortHandler)
		},
	} {
		for call, try := range map[string]func(context.Context, Store) error{
			"put": func(ctx context.Context, s Store) error {
				return s.Put(ctx, "a", io.NewSectionReader(strings.NewReader("x"), 0, 1))
			},
			"read": func(ctx context.Context, s Store) error { return s.Read(ctx, "a", make([]byte, 1), 0) },
			"list": func(ctx context.Context, s Store) error { _, err := s.List(ctx); return err },
		} {
			ctx, giveUp := context.WithCancel(t.Context())
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fault(w, giveUp) }))
			env := map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
			if err := try(ctx, open("bucket", "hub", env)); err == nil || errors.Is(err, ErrLost) {
				t.Errorf("%s: %s gives %v", name, call, err)
			}
			server.Close()
			giveUp()
		}
	}
}

func serveBucket(t *testing.T, answer http.HandlerFunc) Store {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	return open("bucket", "hub", map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"})
}

func TestAnUploadThatIsAcceptedAndNotStoredFails(t *testing.T) {
	s := serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
		switch _, _ = io.Copy(io.Discard, r.Body); {
		case r.Method == http.MethodPut:
			_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
		case r.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
	if err := put(t, s, "a", []byte("data")); err == nil || errors.Is(err, ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestAnAnswerThatIgnoresItsRangeIsNoDamage(t *testing.T) {
	s := serveBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 09:00:00 GMT")
		_, _ = io.WriteString(w, "data")
	})
	if err := s.Read(t.Context(), "a", make([]byte, 2), 2); err == nil || errors.Is(err, ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestARangeThatIsGivenInPartIsAskedForAgain(t *testing.T) {
	const object = "0123456789"
	for _, total := range []string{"10", "*"} {
		s := serveBucket(t, func(w http.ResponseWriter, r *http.Request) {
			var from, to int
			must.Get(fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to))
			if from >= len(object) {
				w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
				_, _ = io.WriteString(w, "<Error><Code>InvalidRange</Code></Error>")
				return
			}
			to = min(to, from+2, len(object)-1)
			w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 09:00:00 GMT")
			w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", from, to, total))
			w.WriteHeader(http.StatusPartialContent)
			_, _ = io.WriteString(w, object[from:to+1])
		})
		got, filled := make([]byte, 11), 0
		err := s.Read(WithProgress(t.Context(), func(n int) { filled = n }), "a", got, 1)
		if err != nil || string(got) != "123456789\x00\x00" || filled != 9 {
			t.Errorf("got %q, with progress to %d: %v", got, filled, err)
		}
	}
}
