// Package provider runs npm's oidc-provider on loopback, for tests of sign-on.
package provider

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/proctest"
)

const (
	// Client is the id under which the provider knows Lockbox. It also knows one called "other".
	Client = "lockbox"
	// Secret is what two more clients must give: "basic" in a header, and "post" in the form.
	Secret = "s3cret~/+"
)

// Start returns the address of a provider that ends with the test.
func Start(t testing.TB) (issuer string) {
	_, source, _, _ := runtime.Caller(0)
	cmd := exec.CommandContext(t.Context(), "node", "provider.js")
	cmd.Dir = filepath.Dir(source)
	if _, err := os.Stat(filepath.Join(cmd.Dir, "node_modules", "oidc-provider")); err != nil || cmd.Err != nil {
		t.Skip("Node.js or oidc-provider is not installed: test/run installs them")
	}
	var log strings.Builder
	cmd.Stderr = &log
	must.Get(cmd.StdinPipe())
	output := must.Get(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() {
			t.Logf("the provider logged:\n%s", &log)
		}
	})
	defer time.AfterFunc(proctest.Patience, func() { _ = cmd.Process.Kill() }).Stop()
	for lines := bufio.NewScanner(output); !strings.HasPrefix(issuer, "http://"); issuer = lines.Text() {
		if !lines.Scan() {
			t.Fatal("the provider did not start")
		}
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return issuer
}

// Flags returns those with which `admin serve` uses a provider.
func Flags(issuer string) []string {
	return []string{"--oidc-issuer", issuer, "--oidc-client", Client, "--oidc-domain", "example.com"}
}

var form = regexp.MustCompile(`(?s)action="([^"]+)".*name="prompt" value="(\w+)"`)

// LogIn does what a person does in a browser: it fills in the provider's forms, and follows its redirects.
func LogIn(address, login string) error {
	browser := &http.Client{Jar: must.Get(cookiejar.New(nil))}
	response, err := browser.Get(address)
	for err == nil {
		page, _ := io.ReadAll(response.Body) // A short page has no form.
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, page)
		}
		fields := form.FindStringSubmatch(string(page))
		if fields == nil {
			break
		}
		response, err = browser.PostForm(fields[1], url.Values{"prompt": {fields[2]}, "login": {login}, "password": {"any"}})
	}
	return err
}
