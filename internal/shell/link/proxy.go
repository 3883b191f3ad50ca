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
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"

	"lockbox/internal/base/pace"
)

const (
	// proxyLead is how long a proxy has before the direct way is tried too. A laptop
	// takes its settings home, where the office's proxy is out of reach.
	proxyLead = 300 * time.Millisecond
	// connectTimeout bounds a TCP connection to a server or a proxy.
	connectTimeout = 3 * time.Second
)

var errProxyForm = errors.New("HTTPS_PROXY must look like http://user:password@host:port")

// A ProxyError says why the way through a web proxy failed.
type ProxyError struct {
	Proxy string // its host and port, never its password
	Err   error
}

func (e *ProxyError) Error() string { return fmt.Sprintf("through the proxy %s: %v", e.Proxy, e.Err) }
func (e *ProxyError) Unwrap() error { return e.Err }

// A ProxyNetwork may have a web proxy on the way to a server.
type ProxyNetwork interface {
	Network
	// Proxy returns the proxy for addr, or nil. Its error is a *ProxyError.
	Proxy(addr string) (*url.URL, error)
}

// Proxy follows HTTPS_PROXY and NO_PROXY, or without the first the settings of Windows.
func (Internet) Proxy(addr string) (*url.URL, error) {
	settings := httpproxy.FromEnvironment()
	setting := settings.HTTPSProxy
	if setting == "" {
		setting = systemProxy(addr)
	}
	if setting == "" {
		return nil, nil
	}
	settings.HTTPSProxy = "proxy" // The library drops a setting that it cannot read, so it is asked only about NO_PROXY.
	if used, err := settings.ProxyFunc()(&url.URL{Scheme: "https", Host: addr}); used == nil {
		return nil, err
	}
	return parseProxy(setting)
}

// parseProxy takes all before the last @ for the user and password, since people
// paste passwords without escaping their # or /.
func parseProxy(setting string) (*url.URL, error) {
	scheme, rest, hasScheme := strings.Cut(setting, "://")
	if !hasScheme || strings.Contains(scheme, ":") {
		scheme, rest = "http", setting
	}
	at := strings.LastIndex(rest, "@")
	proxy, err := url.Parse(scheme + "://" + rest[at+1:])
	if err != nil || proxy.Hostname() == "" {
		return nil, &ProxyError{"in HTTPS_PROXY", errProxyForm} // The setting may show a password.
	}
	if proxy.Scheme != "http" && proxy.Scheme != "https" {
		return nil, &ProxyError{proxy.Host, errProxyForm}
	}
	if at >= 0 {
		user, password, _ := strings.Cut(rest[:at], ":")
		proxy.User = url.UserPassword(unescape(user), unescape(password))
	}
	return proxy, nil
}

func unescape(s string) string {
	if plain, err := url.PathUnescape(s); err == nil {
		return plain
	}
	return s
}

// Reach connects to a server, directly and through the network's proxy if it has one.
// The first way on which prove succeeds wins: a firewall's block page answers a
// connection as readily as the server would. prove may run several times at once.
func Reach(ctx context.Context, network Network, addr string, prove Prover) (*tls.Conn, error) {
	direct := func(ctx context.Context) (*tls.Conn, error) {
		raw, err := dialBriefly(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return Prove(ctx, network, addr, raw, prove)
	}
	var proxy *url.URL
	var proxyErr error
	if n, ok := network.(ProxyNetwork); ok {
		proxy, proxyErr = n.Proxy(addr)
	}
	if proxy == nil {
		conn, err := direct(ctx)
		if err != nil && proxyErr != nil {
			err = BothWays{proxyErr, err}
		}
		return conn, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lead, endLead := context.WithCancel(ctx)
	proxied := make(chan *tls.Conn)
	go func() {
		conn, err := tunnel(ctx, network, proxy, addr, prove)
		if err == nil {
			cancel()
		} else {
			proxyErr = &ProxyError{proxy.Host, err}
		}
		endLead()
		proxied <- conn
	}()
	pace.Sleep(lead, proxyLead)
	conn, err := direct(ctx)
	if err == nil {
		cancel()
	}
	switch other := <-proxied; {
	case err != nil && other == nil:
		return nil, BothWays{proxyErr, err}
	case err != nil:
		return other, nil
	case other != nil:
		Reset(other)
	}
	return conn, nil
}

// BothWays is the error of a Reach that had a proxy to try.
type BothWays struct{ Proxied, Direct error }

func (e BothWays) Error() string   { return fmt.Sprintf("%v; and directly: %v", e.Proxied, e.Direct) }
func (e BothWays) Unwrap() []error { return []error{e.Proxied, e.Direct} }

func dialBriefly(ctx context.Context, network Network, addr string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return network.Dial(ctx, addr)
}

// tunnel asks a proxy for a connection to addr, and proves that.
func tunnel(ctx context.Context, network Network, proxy *url.URL, addr string, prove Prover) (*tls.Conn, error) {
	if err := accountOf(proxy).barred(); err != nil {
		return nil, err
	}
	at := net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), map[string]string{"http": "80", "https": "443"}[proxy.Scheme]))
	raw, err := dialBriefly(ctx, network, at)
	if err != nil {
		return nil, err
	}
	return Prove(ctx, network, at, raw, func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
		conn, err := accountOf(proxy).try(ctx, raw, func(ctx context.Context) (net.Conn, error) { return askProxy(ctx, raw, proxy, addr) })
		if err != nil {
			return nil, err
		}
		return prove(ctx, conn)
	})
}

// askProxy closes raw if it fails.
func askProxy(ctx context.Context, raw net.Conn, proxy *url.URL, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, keep := raw, context.AfterFunc(ctx, func() { Reset(raw) })
	if proxy.Scheme == "https" {
		conn = tls.Client(raw, &tls.Config{ServerName: proxy.Hostname()})
	}
	err := connect(conn, proxy, addr)
	if !keep() {
		err = fmt.Errorf("it did not answer: %w", ctx.Err())
	}
	if err != nil {
		Reset(raw)
		return nil, err
	}
	return conn, nil
}

func connect(conn net.Conn, proxy *url.URL, addr string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user := proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	// A TLS server says nothing until it is spoken to, so the buffer takes no byte of its.
	const maxAnswer = 64 << 10
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxAnswer)), request) //nolint:bodyclose // the body is the tunnel
	if err != nil {
		return err
	}
	return judge(proxy, answer)
}

// judge returns the error in a proxy's answer to CONNECT, and notes what it says of the password.
func judge(proxy *url.URL, answer *http.Response) error {
	switch code := answer.StatusCode; {
	case code/100 == 2:
		accountOf(proxy).accept()
		return nil
	case code == http.StatusProxyAuthRequired:
		return accountOf(proxy).refuse(refusal(answer.Header.Values("Proxy-Authenticate"), proxy.User != nil))
	case code == http.StatusUnauthorized && proxy.User != nil: // as tinyproxy says it
		return accountOf(proxy).refuse(errors.New("it refuses the user and password in HTTPS_PROXY (401)"))
	}
	return fmt.Errorf("it answered %d %s", answer.StatusCode, http.StatusText(answer.StatusCode))
}

// In a challenge (RFC 9110, section 11.3) a scheme is a word that starts an element, and is no parameter's name.
var (
	quotedText = regexp.MustCompile(`"(\\.|[^"\\])*"`)
	schemeName = regexp.MustCompile(`^\s*([\w-]{1,32})(\s*$|\s+[^=\s])`)
)

// refusal explains an answer of 407.
func refusal(challenges []string, gavePassword bool) error {
	var schemes []string
	for element := range strings.SplitSeq(quotedText.ReplaceAllString(strings.Join(challenges, ","), ""), ",") {
		if match := schemeName.FindStringSubmatch(element); match != nil {
			schemes = append(schemes, match[1])
		}
	}
	isBasic := func(scheme string) bool { return strings.EqualFold(scheme, "Basic") }
	switch {
	case len(schemes) > 0 && !slices.ContainsFunc(schemes, isBasic):
		return fmt.Errorf("it wants %s authentication, and Lockbox speaks only Basic (407)", strings.Join(schemes, " or "))
	case !gavePassword:
		return errors.New("it wants a user and password, and HTTPS_PROXY has none (407)")
	}
	return errors.New("it refuses the user and password in HTTPS_PROXY (407)")
}
