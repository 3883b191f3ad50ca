package web

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// A cannedHome has a device that gives one status, and empty lists.
type cannedHome struct {
	Home
	client *api.Client
}

func (h cannedHome) Client() *api.Client { return h.client }
func (cannedHome) Facts() HomeFacts      { return HomeFacts{} }

func homeWithStatus(t *testing.T, status api.Status) Home {
	device := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"/v1/status": status}[r.URL.Path])
	}))
	dir := t.TempDir()
	check(t, device.Listener.Close())
	device.Listener = must.Get(api.Listen(dir))
	device.Start()
	t.Cleanup(device.Close)
	client := api.NewClient(dir)
	t.Cleanup(client.Close)
	return cannedHome{client: client}
}

func TestUIListsAnAwaitedSide(t *testing.T) {
	t.Parallel()
	status := proctest.New(t).Circle("laptop")[0].Status()
	status.AwaitedSides = []api.AwaitedSide{{Path: "<p>/.git", Device: "desktop"}}
	site := UI(homeWithStatus(t, status))
	for path, wanted := range map[string][]string{
		"/":          {`<a href="conflicts">0, and 1 awaited</a>`},
		"/conflicts": {"&lt;p&gt;/.git", "Also changed on <bdi>desktop</bdi>"},
	} {
		page := httptest.NewRecorder()
		site.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		for _, want := range wanted {
			if got := page.Body.String(); !strings.Contains(got, want) || strings.Contains(got, "No conflicts") {
				t.Errorf("%s should say %q, and is %s", path, want, got)
			}
		}
	}
}
