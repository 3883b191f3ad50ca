package adminapi

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

// A Certificate is read again from its files now and then, since they are renewed while the server runs.
type Certificate struct {
	certFile, keyFile string

	mu   sync.Mutex
	last *tls.Certificate
	read time.Time
}

// LoadCertificate reads a chain and its key, in PEM.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("read the server's certificate and key: %w", err)
	}
	return &Certificate{certFile: certFile, keyFile: keyFile, last: &pair}, nil
}

// get keeps to the last good pair while the files do not match.
func (c *Certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) > time.Second {
		if pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile); err == nil {
			c.last = &pair
		}
		c.read = time.Now()
	}
	return c.last, nil
}
