package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
)

func TestVerifyNamesUnsoundUnitsAndFails(t *testing.T) {
	home := t.TempDir()
	device := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"checked": 3, "unsound_units": ["p/.git"]}`)
	}))
	_ = device.Listener.Close()
	device.Listener = must.Get(api.Listen(home))
	device.Start()
	defer device.Close()
	client := api.NewClient(home)
	defer client.Close()

	for want, json := range map[string]bool{"Not as its last writer had it: p/.git\n": false, `"unsound_units"`: true} {
		var out strings.Builder
		err := verifyCmd{}.Run(t.Context(), &env{stdout: &out, stderr: io.Discard, json: json}, client)
		if err == nil || !strings.HasPrefix(err.Error(), "1 unit may not be whole") || !strings.Contains(out.String(), want) {
			t.Errorf("it prints %q, and ends with %v", &out, err)
		}
	}
}
