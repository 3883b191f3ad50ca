package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestADeviceOfAnotherReleaseDoesNothingForACommand(t *testing.T) {
	for _, c := range []struct {
		device, command string
		served          bool
	}{{"0.2.0", "0.2.0", true}, {"(devel)", "(devel)", true}, {"v0.0.0-1+dirty", "v0.0.0-1+dirty", true}, {"0.2.0", "", true}, {"0.2.0", "0.3.0", false}, {"", "0.2.0", false}} {
		served, mux := false, http.NewServeMux()
		mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { served = true; writeJSON(w, http.StatusOK, Status{}) })
		device := httptest.NewUnstartedServer(mux) // as before there was a check
		if c.device != "" {
			device.Config.Handler = asRelease(c.device, mux)
		}
		home := t.TempDir()
		l, err := Listen(home)
		if err != nil {
			t.Fatal(err)
		}
		_ = device.Listener.Close()
		device.Listener = l
		device.Start()
		_, err = NewClient(home).ForRelease(c.command).Status(t.Context())
		if device.Close(); served != c.served || errors.Is(err, ErrOtherRelease) == c.served {
			t.Errorf("%+v: served is %v, and the error %v", c, served, err)
		}
	}
}
