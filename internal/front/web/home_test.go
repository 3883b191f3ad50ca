package web

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"lockbox/test/proctest"
)

func TestAPrintedAddressGivesNothingThatOutlastsIt(t *testing.T) {
	t.Parallel()
	laptop := proctest.New(t).Circle("laptop")[0]
	key, url := strings.TrimSpace(laptop.Run("recovery-key")), serve(t, laptop, "ui")
	for _, form := range []string{"backup", "ready", "join", "start"} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+form, strings.NewReader("folder=elsewhere"))
		check(t, err)
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		req.Header.Set("Origin", "http://"+req.Host)
		resp, err := (&http.Client{Timeout: proctest.Patience}).Do(req)
		check(t, err)
		body, err := io.ReadAll(resp.Body)
		resp.Body.Close()
		check(t, err)
		if page := string(body); strings.Contains(page, key) || !strings.Contains(page, "only the launcher") {
			t.Errorf("%s is not refused: %s", form, page)
		}
	}
}
