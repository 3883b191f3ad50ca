package link

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/test/bubble"
)

// A firm has a proxy that takes a second to answer, and counts the passwords that it refuses.
type firm struct {
	Network
	setting, status string
	direct, refuses atomic.Bool
	wrong           atomic.Int32
}

func newFirm() *firm {
	o := &firm{setting: "ann:" + rand.Text() + "@proxy:3128", status: "407"}
	o.refuses.Store(true)
	return o
}

func (o *firm) Proxy(string) (*url.URL, error) { return parseProxy(o.setting) }

func (o *firm) Dial(_ context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	if addr != "proxy:3128" {
		if !o.direct.Load() {
			return nil, errors.New("blocked")
		}
		return near, nil
	}
	go func() {
		if _, err := http.ReadRequest(bufio.NewReader(far)); err != nil {
			return
		}
		answer := "HTTP/1.1 200 OK\r\n\r\n"
		if o.refuses.Load() {
			o.wrong.Add(1)
			answer = "HTTP/1.1 " + o.status + " Who\r\nProxy-Authenticate: Basic\r\n\r\n"
		}
		time.Sleep(time.Second)
		_, _ = io.WriteString(far, answer)
	}()
	return near, nil
}

// call tries five hubs at once, every ten seconds, and returns the last errors.
func (o *firm) call(length time.Duration) error {
	errs := make([]error, 5)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(10 * time.Second) {
		var all sync.WaitGroup
		for i := range errs {
			all.Go(func() {
				_, errs[i] = Reach(context.Background(), o, "hub:7000", func(_ context.Context, raw net.Conn) (*tls.Conn, error) {
					return tls.Client(raw, &tls.Config{}), nil
				})
			})
		}
		all.Wait()
	}
	return errors.Join(errs...)
}

func TestARefusedProxyPasswordIsSeldomTriedAgain(t *testing.T) {
	for _, direct := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			o := newFirm()
			o.direct.Store(direct)
			err := o.call(8 * time.Hour)
			if direct != (err == nil) || !direct && !strings.Contains(err.Error(), "refuses the user and password") {
				t.Errorf("with a direct way %v: got %v", direct, err)
			}
			if tries := o.wrong.Load(); tries != 3 {
				t.Errorf("with a direct way %v, a working day had %d tries", direct, tries)
			}
		})
	}
}

func TestAPasswordThatHasBeenChangedIsNotTriedByAWholeBurst(t *testing.T) {
	for _, status := range []string{"407", "401"} {
		bubble.Test(t, func(t *testing.T) {
			o := newFirm()
			o.status = status
			o.refuses.Store(false)
			if err := o.call(time.Second); err != nil {
				t.Fatal(err)
			}
			o.refuses.Store(true)
			if o.call(time.Minute) == nil || o.wrong.Load() > 2 {
				t.Errorf("with %s it was tried %d times", status, o.wrong.Load())
			}
		})
	}
}

func TestAProxyIsUsedAgainAfterItsOutageOrWithANewPassword(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newFirm()
		for range 3 {
			if o.refuses.Store(true); o.call(time.Minute) == nil {
				t.Fatal("a refusal let a connection through")
			}
			o.refuses.Store(false)
			if err := o.call(2 * time.Minute); err != nil {
				t.Fatal(err)
			}
		}
		o.refuses.Store(true)
		_ = o.call(2 * time.Hour)
		o.setting = newFirm().setting
		o.refuses.Store(false)
		if err := o.call(time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAWebClientDoesNotRepeatARefusedPassword(t *testing.T) {
	var wrong atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		wrong.Add(1)
		w.WriteHeader(http.StatusProxyAuthRequired)
	}))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", `http://CORP\ann:#/`+rand.Text()+"@"+proxy.Listener.Addr().String())
	t.Setenv("NO_PROXY", "none.invalid")
	transport := &http.Transport{}
	UseProxy(transport)
	for range 5 {
		if _, err := (&http.Client{Transport: transport}).Get("https://bucket.invalid"); err == nil || !strings.Contains(err.Error(), "407") { //nolint:bodyclose // There is none.
			t.Fatalf("got %v", err)
		}
	}
	if wrong.Load() != 1 {
		t.Errorf("it was tried %d times", wrong.Load())
	}
}
