package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/url"
)

// SocketName is the API socket's name in a home. On Windows it is a file that names a pipe.
const SocketName = "api.sock"

// ErrNotRunning reports that nothing listens on a home's API socket.
var ErrNotRunning = errors.New("the device is not running")

// Client calls one device's API. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	release   string // see ForRelease
}

// NewClient returns a client for the device in home. It connects when used.
func NewClient(home string) *Client {
	return &Client{transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dial(ctx, home)
			if err != nil {
				return nil, notRunning(home, err)
			}
			return conn, nil
		},
		DisableCompression:  true,
		MaxIdleConnsPerHost: 16,
	}}
}

func notRunning(home string, err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("%w in %s: start it with `lockbox up`, or name another home with --home", ErrNotRunning, home)
}

// Close drops the connections that the client keeps between calls.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// RoundTrip sends any request to the device, whatever its URL's host.
func (c *Client) RoundTrip(req *http.Request) (*http.Response, error) {
	if c.release != "" {
		return c.roundTripFor(req)
	}
	return c.transport.RoundTrip(req)
}

func request(ctx context.Context, method, path string, query url.Values, body io.Reader) *http.Request {
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	req := (&http.Request{
		Method: method,
		URL:    &url.URL{Scheme: "http", Host: "lockbox", Path: "/v1/" + path, RawQuery: query.Encode()},
		Header: http.Header{},
	}).WithContext(ctx)
	if body != nil {
		req.Body = io.NopCloser(body)
	}
	return req
}

// codeStopped says that the device stopped in the middle of a call.
const codeStopped = "stopped"

var errUnanswered = errors.New("the device stopped before it answered: see its log, and start it with `lockbox up`")

// send returns a successful response, whose body the caller closes. A device that restarts with new
// keys ends its calls once it listens for the next, so a question that is cut off is asked again.
func (c *Client) send(req *http.Request) (*http.Response, error) {
	resp, err := c.sendOnce(req)
	for tries := 1; tries < 3 && req.Method == http.MethodGet && wasCutOff(err); tries++ {
		c.Close()
		first := err
		if resp, err = c.sendOnce(req); errors.Is(err, ErrNotRunning) {
			return nil, first
		}
	}
	return resp, err
}

func wasCutOff(err error) bool {
	failure, _ := errors.AsType[*Error](err)
	return errors.Is(err, errUnanswered) || failure != nil && failure.Code == codeStopped
}

func (c *Client) sendOnce(req *http.Request) (*http.Response, error) {
	resp, err := c.RoundTrip(req)
	switch broken, _ := errors.AsType[*net.OpError](err); {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), broken != nil && broken.Op != "dial":
		return nil, errUnanswered
	case err != nil:
		return nil, err
	case resp.StatusCode < http.StatusMultipleChoices:
		return resp, nil
	}
	defer resp.Body.Close()
	failure := &Error{status: resp.StatusCode}
	if json.NewDecoder(resp.Body).Decode(failure) != nil || failure.Message == "" {
		failure.Message = "the device answered " + resp.Status + ": restart it if it runs another version of lockbox"
	}
	return nil, failure
}

// call sends a request and decodes its answer.
func call[T any](c *Client, req *http.Request) (answer T, err error) {
	resp, err := c.send(req)
	if err != nil {
		return answer, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return answer, fmt.Errorf("read the device's answer: %w", err)
	}
	return answer, json.Unmarshal(body, &answer)
}

func get[T any](ctx context.Context, c *Client, path string, query url.Values) (T, error) {
	return call[T](c, request(ctx, http.MethodGet, path, query, nil))
}

func post[T any](ctx context.Context, c *Client, path string, body any) (answer T, err error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return answer, err
	}
	return call[T](c, request(ctx, http.MethodPost, path, nil, bytes.NewReader(encoded)))
}
