package signer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// A client sends the phrase as soon as it has a signer's key.
	maxIdle, idleLife = 64, time.Minute
)

// ErrGone means that the signer to which a phrase was sealed has ended.
var ErrGone = errors.New("the process that held the phrase has ended: try again")

// A Pool has the signers that wait for their phrases. Its zero value is ready, and it is safe for concurrent use.
type Pool struct {
	mu   sync.Mutex
	idle []*process
}

// Start starts a signer with a command that calls Serve, or in this process if that is nil. It returns its key.
func (o *Pool) Start(command []string) ([]byte, error) {
	p, err := start(command)
	if err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.idle = append(o.idle, p); len(o.idle) > maxIdle {
		o.idle[0].Close()
		o.idle = o.idle[1:]
	}
	time.AfterFunc(idleLife, func() {
		if o.take(p.key) != nil {
			p.Close()
		}
	})
	return p.key, nil
}

func (o *Pool) take(key []byte) (p *process) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.IndexFunc(o.idle, func(p *process) bool { return bytes.Equal(p.key, key) }); i >= 0 {
		p = o.idle[i]
		o.idle = slices.Delete(o.idle, i, i+1)
	}
	return p
}

// Authority returns the one for a phrase, which is plain or as Seal gave it. The caller closes it.
func (o *Pool) Authority(phrase string, rand io.Reader) (Authority, error) {
	if !IsSealed(phrase) {
		return Plain(phrase, rand), nil
	}
	s, _ := parseSealed(phrase) // One that is malformed names no signer.
	p := o.take(s.reader)
	if p == nil {
		return nil, ErrGone
	}
	_ = p.requests.Encode(request{Sealed: phrase}) // The next request fails likewise.
	return p, nil
}

// Close ends the signers that are still waiting.
func (o *Pool) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.idle {
		p.Close()
	}
	o.idle = nil
}
