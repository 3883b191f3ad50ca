package locking

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockbox/internal/fleet/admin"
)

// A tail is what `admin events --follow` has printed, over all its runs.
type tail struct {
	o      *office
	reader *node
	mu     sync.Mutex
	events []admin.Event
}

// start goes on from the last event, until kill.
func (f *tail) start() (kill func()) {
	args := []string{"admin", "events", "--follow", "--json"}
	if len(f.events) > 0 {
		args = append(args, "--cursor", f.events[len(f.events)-1].Cursor)
	}
	cmd := f.reader.Command(f.o.t.Context(), args...)
	out, err := cmd.StdoutPipe()
	must(f.o.t, err)
	must(f.o.t, cmd.Start())
	var reading sync.WaitGroup
	reading.Go(func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var e admin.Event
			if err := json.Unmarshal(lines.Bytes(), &e); err != nil {
				f.o.t.Errorf("the feed has %q: %v", lines.Text(), err)
			}
			f.mu.Lock()
			f.events = append(f.events, e)
			f.mu.Unlock()
		}
	})
	return func() { _ = cmd.Process.Kill(); reading.Wait(); _ = cmd.Wait() }
}

func (f *tail) await(action, target, actor string) {
	f.o.t.Helper()
	f.o.Eventually(fmt.Sprint("the feed has ", action, " ", target, " by ", actor), func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !slices.ContainsFunc(f.events, func(e admin.Event) bool { return e.Action == action && e.Target == target && e.Actor == actor }) {
			return fmt.Errorf("it has %+v", f.events)
		}
		return nil
	})
}

func TestAnAuditorFollowsEventsThroughCrashesAndALostDisk(t *testing.T) {
	t.Parallel()
	const laptop = "device:ana/laptop"
	o := newOffice(t, 3)
	eve := o.Node("eve")
	o.Admin.Run("admin", "add", "eve", "--role", "auditor", "--out", o.Path("eve.key"))
	eve.Run("admin", "accept", o.Path("eve.key"))
	f := &tail{o: o, reader: eve}
	kill := f.start()
	f.await("join", laptop, "owner:ana")
	o.laptop.Run("lock")
	awaitLocked(o.World, o.laptop)
	o.laptop.Run("unlock")
	f.await("unlock", laptop, laptop)

	kill()
	o.laptop.Run("unlock", "--offline-for=2d")
	o.stop(o.Hubs...)
	o.start(o.Hubs[1:]...)
	kill = f.start()
	f.await("allowance", laptop, laptop)
	refuses(t, eve, o.Hubs[0].Addr, "admin", "events")
	o.replace(o.Hubs[0], "")
	o.start(o.Hubs[0])
	f.await("gap", "hub:"+o.Hubs[0].Addr, "hub:"+o.Hubs[0].Addr)
	o.desktop.Run("evict", "laptop", "--yes")
	f.await("evict", laptop, "owner:ana")
	kill()

	ids, actions := map[string]bool{}, map[string]int{}
	for _, e := range f.events {
		if ids[e.ID] {
			t.Errorf("told twice: %+v", e)
		}
		ids[e.ID] = true
		actions[e.Action]++
	}
	if actions["join"] != 2 || actions["unlock"] != 2 || actions["allowance"] != 1 || actions["evict"] != 1 {
		t.Errorf("the feed has %v", actions)
	}
	if text := eve.Try(nil, "admin", "events").Stdout; !strings.Contains(strings.Join(strings.Fields(text), " "), " evict "+laptop+" by owner:ana (from desktop)") {
		t.Errorf("the text is\n%s", text)
	}
	refuses(t, eve, "wrong cursor", "admin", "events", "--cursor", "yesterday")
	refuses(t, o.Admin, "another admin home's", "admin", "events", "--cursor", f.events[0].Cursor)
	o.Eventually("eve is revoked", func() error { return o.Admin.Machine.Run("admin", "revoke", "eve") })
	refuses(t, eve, "revoked", "admin", "events", "--follow")
}

func TestTheAPIGivesEventsAndTheFleetsCounts(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	server := o.Admin.ServeAPI()
	token, cursor := server.Token("siem", "auditor"), ""
	await := func(action, target string) {
		t.Helper()
		o.Eventually("the feed has "+action, func() error {
			var page admin.EventPage
			status, body := server.Call(token, "GET", "/v1/events?limit=1&wait=2"+strings.TrimSuffix("&cursor="+cursor, "&cursor="), "")
			if status != http.StatusOK || json.Unmarshal([]byte(body), &page) != nil || len(page.Events) > 1 {
				t.Fatalf("the answer is %d %s", status, body)
			} else if cursor = page.Cursor; len(page.Events) == 0 || page.Events[0].Action != action || page.Events[0].Target != target {
				return fmt.Errorf("it has %s", body)
			}
			return nil
		})
	}
	await("token.add", "token:siem")
	o.desktop.Run("unlock", "--offline-for=2d")
	o.laptop.Stop()
	o.Admin.Run("admin", "policy", "--depot-size", "0") // A deposited file would have a second copy.
	o.desktop.Save("draft", "only here")
	counts := func(want ...string) {
		t.Helper()
		o.Eventually(fmt.Sprint("the counts are ", want), func() error {
			status, body := server.Call(token, "GET", "/v1/metrics", "")
			if slices.ContainsFunc(want, func(line string) bool { return !strings.Contains(body, "\nlockbox_fleet_"+line+"\n") }) {
				return fmt.Errorf("the answer is %d %s", status, body)
			}
			return nil
		})
	}
	counts("open_evictions 0", "unsynced_devices 1", "unsealed_devices 1", "devices 2", "absent_hubs 0")
	o.stop(o.desktop, o.Hubs[0], server.Node)
	o.evict()
	server.Up()
	await("evict", "device:ana/laptop")
	counts("open_evictions 1", "unsynced_devices 1", "unsealed_devices 1", "devices 1", "absent_hubs 1")

	scim := server.Token("directory", "scim")
	for _, c := range []struct{ token, path, code string }{
		{token, "/v1/events?cursor=" + cursor[1:], "bad_cursor"},
		{token, "/v1/events?curser=" + cursor, "bad_request"},
		{token, "/v1/events?limit=10001", "bad_request"},
		{scim, "/v1/events", "wrong_role"},
		{"", "/v1/metrics", "bad_token"},
	} {
		if status, body := server.Call(c.token, "GET", c.path, ""); status/100 != 4 || !strings.Contains(body, c.code) {
			t.Errorf("%s gives %d %s, want %s", c.path, status, body, c.code)
		}
	}
}
