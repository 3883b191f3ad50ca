package proctest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"lockbox/internal/base/must"
)

// A Server is a running `lockbox admin serve`. Its Node shares the admin's home. Kill or Stop, and then Up, restart it.
type Server struct {
	*Node
	URL      string       // with no slash at its end
	CertFile string       // what a client must trust, as with SSL_CERT_FILE
	Client   *http.Client // trusts it
}

// ServeAPI starts `admin serve` in an admin's home, with some more flags.
func (n *Node) ServeAPI(flags ...string) *Server {
	w := n.world
	w.t.Helper()
	s := &Server{Node: w.Node(n.Name + "-serve-" + rand.Text()[:4])}
	host, _, _ := net.SplitHostPort(s.Addr)
	cert, key, client := SelfSigned(host)
	keyFile := w.WriteFile(s.Name+".key", key)
	s.Home, s.URL, s.CertFile, s.Client = n.Home, "https://"+s.Addr, w.WriteFile(s.Name+".crt", cert), client
	s.Serve = append([]string{"admin", "serve", "--tls-cert", s.CertFile, "--tls-key", keyFile}, flags...)
	s.Up()
	return s
}

// Token makes a token in the server's home, and returns its secret.
func (s *Server) Token(name, role string) string {
	s.world.t.Helper()
	return strings.TrimSpace(s.Run("admin", "tokens", "add", name, "--role", role))
}

// Call makes a request, and returns the answer's status and body. Headers come as names and values in turn.
func (s *Server) Call(token, method, path, body string, headers ...string) (int, string) {
	s.world.t.Helper()
	request, err := http.NewRequest(method, s.URL+path, strings.NewReader(body))
	s.world.check(err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := s.Client.Do(request)
	s.world.check(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	s.world.check(err)
	return response.StatusCode, string(answer)
}

// SelfSigned returns a certificate for an IP address and its key, in PEM, and a client that trusts it.
func SelfSigned(ip string) (cert, key string, client *http.Client) {
	private := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(ip)}, NotAfter: time.Now().AddDate(0, 0, 1), IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = rand.Text()
	cert = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))}))
	key = string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(private))}))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(cert))
	return cert, key, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}, Timeout: Patience}
}
