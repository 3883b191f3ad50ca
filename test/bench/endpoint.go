package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
)

// An endpoint is an HTTP API on a Unix socket.
type endpoint struct {
	ctx    context.Context
	client *http.Client
	header http.Header
}

func (s *session) endpoint(socket string, header http.Header) endpoint {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	s.atEnd(transport.CloseIdleConnections)
	return endpoint{s.ctx, &http.Client{Transport: transport}, header}
}

// call sends a request, with a file as its body if there is one. It hands a
// successful answer to read, which may be nil.
func (e endpoint) call(method, path string, body *file, read func(io.Reader) error) error {
	req, err := http.NewRequestWithContext(e.ctx, method, "http://localhost"+path, nil)
	if err != nil {
		return err
	}
	req.Header = e.header
	if body != nil && body.size > 0 {
		req.Body, req.ContentLength = io.NopCloser(body.open()), body.size
		if body.size <= smallSize { // from memory, net/http sends it with the header
			content, _ := io.ReadAll(req.Body)
			req.Body = io.NopCloser(bytes.NewReader(content))
		}
	}
	resp, err := e.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	// 202 would mean that the work is not done yet.
	if resp.StatusCode/100 != 2 || resp.StatusCode == http.StatusAccepted {
		complaint, _ := io.ReadAll(resp.Body)
		return fmt.Errorf("%s %s: %s: %s", method, path, resp.Status, tail(complaint))
	}
	if read != nil {
		if err := read(resp.Body); err != nil {
			return err
		}
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

func (e endpoint) getJSON(path string, v any) error {
	return e.call(http.MethodGet, path, nil, func(r io.Reader) error { return json.NewDecoder(r).Decode(v) })
}
