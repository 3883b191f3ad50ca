package link

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/http/httpproxy"

	"lockbox/internal/base/pace"
)

// proxyLead is how long a proxy has before the direct way is tried too. A laptop
// takes its settings home, where the office's proxy is out of reach.
const proxyLead = 300 * time.Millisecond

type serverKey struct{}

// ToServer marks a dial as one to a server, which a web proxy may carry.
func ToServer(ctx context.Context) context.Context { return context.WithValue(ctx, serverKey{}, true) }

// Dial connects to addr. A dial that ToServer has marked follows HTTPS_PROXY and NO_PROXY.
func (n Internet) Dial(ctx context.Context, addr string) (net.Conn, error) {
	proxy, err := httpproxy.FromEnvironment().ProxyFunc()(&url.URL{Scheme: "https", Host: addr})
	if ctx.Value(serverKey{}) == nil || proxy == nil || err != nil {
		return n.TCP.Dial(ctx, addr)
	}
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lead, endLead := context.WithCancel(ctx)
	go func() {
		conn, err := n.tunnel(ctx, proxy, addr)
		if err != nil {
			endLead()
			err = fmt.Errorf("through the proxy %s: %w", proxy.Host, err)
		}
		outcomes <- outcome{conn, err}
	}()
	go func() {
		defer endLead()
		pace.Sleep(lead, proxyLead)
		conn, err := n.TCP.Dial(ctx, addr)
		outcomes <- outcome{conn, err}
	}()
	first := <-outcomes
	if first.err == nil {
		cancel()
	}
	second := <-outcomes
	switch {
	case first.err != nil && second.err != nil:
		return nil, errors.Join(first.err, second.err)
	case first.err == nil && second.err == nil:
		Reset(second.conn)
	}
	return cmp.Or(first.conn, second.conn), nil
}

// tunnel asks a proxy for a connection to addr.
func (n Internet) tunnel(ctx context.Context, proxy *url.URL, addr string) (net.Conn, error) {
	port := map[string]string{"http": "80", "https": "443"}[proxy.Scheme]
	if port == "" {
		return nil, errors.New("HTTPS_PROXY must start with http:// or https://")
	}
	raw, err := n.TCP.Dial(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	conn, keep := raw, context.AfterFunc(ctx, func() { Reset(raw) })
	if proxy.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: proxy.Hostname()})
	}
	err = connect(conn, proxy.User, addr)
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		Reset(raw)
		return nil, err
	}
	return conn, nil
}

func connect(conn net.Conn, user *url.Userinfo, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// A TLS server says nothing until it is spoken to, so the buffer takes no byte of its.
	const maxAnswer = 64 << 10
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxAnswer)), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("it answered %d %s", answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	return err
}
