package locking

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/strongdm/scimsdk/scimsdk"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// directoryClient goes by way of a proxy, since the library cannot be told to trust a certificate.
func directoryClient(t *testing.T, server *proctest.Server, token string) *scimsdk.UserModule {
	target, err := url.Parse(server.URL)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = server.Client.Transport
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	return scimsdk.NewClient(token, &scimsdk.ClientOptions{APIUrl: front.URL + "/scim/v2"}).Users()
}

// provision tells a server of ana, and returns her id and a way to switch her on and off.
func (o *office) provision(users *scimsdk.UserModule) (id string, setActive func(bool)) {
	ana, err := users.Create(o.t.Context(), scimsdk.CreateUser{UserName: "Ana", GivenName: "Ana", FamilyName: "Example", Active: true})
	must(o.t, err)
	return ana.ID, func(active bool) {
		o.t.Helper()
		_, err := users.Update(o.t.Context(), ana.ID, scimsdk.UpdateUser{Active: active})
		must(o.t, err)
	}
}

func (o *office) awaitSuspension(state string) {
	o.t.Helper()
	o.Eventually("ana is listed as "+state, func() error {
		var list []admin.Suspension
		r := o.Admin.Try(nil, "admin", "suspended", "--all", "--json")
		if _ = json.Unmarshal([]byte(r.Stdout), &list); len(list) != 1 || list[0].State != state {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func TestADirectorysMistakeLosesNothing(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	server := o.Admin.ServeAPI()
	id, setActive := o.provision(directoryClient(t, server, server.Token("okta", "scim")))
	for why, token := range map[string]string{"tokens add": "lbx_wrong", "role": server.Token("siem", "auditor")} {
		if _, err := directoryClient(t, server, token).Delete(t.Context(), id); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("a deletion that should be refused with %q gives %v", why, err)
		}
	}
	refuses(t, o.Admin, "not suspended", "admin", "reinstate", "ana")

	o.stop(o.desktop, o.Hubs[0])
	o.laptop.Save("unsynced", "only here")
	o.laptop.Run("unlock", "--offline-for", "7d")
	o.laptop.Run("lock")
	setActive(false)
	refuses(t, o.laptop, "suspended your account", "unlock")
	if until := o.laptop.Status().OfflineUntil; !until.IsZero() {
		t.Errorf("the laptop unlocks offline until %v", until)
	}
	if l := o.lock(time.Now()); l.LastRefused.IsZero() {
		t.Errorf("the refusal is not on record: %+v", l)
	}
	o.awaitSuspension(admin.SuspensionWaiting)
	setActive(true)
	o.laptop.Run("unlock")

	setActive(false)
	o.laptop.Stop()
	o.laptop.Up()
	o.laptop.Await("says why it is locked", func(s api.Status) bool { return strings.Contains(s.Verdict, "suspended your account") })
	server.Kill()
	o.Admin.Run("admin", "reinstate", "--since", "1h", "--yes")
	awaitAcrossLock(o.World, o.laptop, "unlocks by itself", func(s api.Status) bool { return s.State == "member" })
	o.Eventually("the unsynced file is there", func() error {
		if r := o.laptop.Try(nil, "cat", "unsynced"); r.Stdout != "only here" { // It restarts once, with new keys.
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func TestADeletedUserIsOffboardedThoughTheServerIsKilledAndAHubIsDown(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	server := o.Admin.ServeAPI("--offboard-after", "3s")
	users := directoryClient(t, server, server.Token("okta", "scim"))
	o.provision(users)
	found := users.List(t.Context(), &scimsdk.PaginationOptions{Filter: `userName eq "ana"`})
	if !found.Next() {
		t.Fatalf("ana is not found: %v", found.Err())
	}
	thief := o.steal()
	o.stop(o.Hubs[1])
	_, err := users.Delete(t.Context(), found.Value().ID)
	must(t, err)
	server.Kill()
	server.Up()
	o.awaitSuspension(admin.SuspensionOffboarded)
	awaitLocked(o.World, o.desktop)
	refuses(t, o.Admin, "too late", "admin", "reinstate", "ana")
	o.opensNothing(thief)
}

func TestASuspensionOutlastsItsServerAndTheRootKey(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(1), t: t}
	o.Admin.Run("admin", "enrol", "ana", "--out", w.Path("ana"))
	first := o.Admin.ServeAPI()
	second, token := o.Admin.ServeAPI(), first.Token("okta", "scim")
	create := func(s *proctest.Server) string {
		var ana struct{ ID string }
		status, body := s.Call(token, http.MethodPost, "/scim/v2/Users", `{"userName": "Ana", "externalId": "1"}`)
		if json.Unmarshal([]byte(body), &ana) != nil || status != http.StatusCreated {
			t.Fatalf("got %d %s", status, body)
		}
		return ana.ID
	}
	id := create(first)
	users := directoryClient(t, second, token)
	if _, err := users.Delete(t.Context(), id); err == nil || !strings.Contains(err.Error(), "another") {
		t.Fatalf("a second server of the home gives %v", err)
	}
	first.Kill()
	_, err := users.Delete(t.Context(), id)
	must(t, err)
	second.Stop()

	o.Admin.Run("admin", "root", "rotate", "--yes")
	o.awaitSuspension(admin.SuspensionWaiting)
	second.Up()
	create(second)
	if listed := o.Admin.Run("admin", "suspended", "--json"); strings.TrimSpace(listed) != "[]" {
		t.Errorf("the suspended are %s", listed)
	}
}

func TestADeviceOfTheLastReleaseIsSuspendedAndReinstated(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(3), t: t}
	server := o.Admin.ServeAPI()
	_, setActive := o.provision(directoryClient(t, server, server.Token("okta", "scim")))
	w.Binary = released
	o.hire()
	o.policy("hub", o.laptop, o.desktop)
	o.awaitPieces(3)
	o.awaitSeal(admin.Sealed)

	o.laptop.Run("unlock", "--offline-for", "7d")
	o.laptop.Run("lock")
	setActive(false)
	refuses(t, o.laptop, "", "unlock")
	refuses(t, o.laptop, "suspended your account", "unlock")
	setActive(true)
	o.Eventually("the laptop unlocks", func() error { return o.laptop.Machine.Run("unlock") })
	read := o.laptop.Try(nil, "cat", "plans")
	if strings.Contains(read.Stderr, "stopped before it answered") { // That release restarts once, with new keys.
		read.Stdout = o.laptop.Cat("plans")
	}
	if read.Stdout != o.secret {
		t.Errorf("reading gives %+v", read)
	}
}

func TestReinstatingOneNameReinstatesThePerson(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	server := o.Admin.ServeAPI()
	users := directoryClient(t, server, server.Token("okta", "scim"))
	id, setActive := o.provision(users)
	_, err := users.Replace(t.Context(), id, scimsdk.ReplaceUser{UserName: "ana.new", GivenName: "Ana", FamilyName: "New", Active: true})
	must(t, err)
	setActive(false)
	server.Kill()
	o.Admin.Run("admin", "reinstate", "ana.new")
	var list []admin.Suspension
	if o.Admin.JSON(&list, "admin", "suspended", "--all"); len(list) != 0 {
		t.Errorf("still suspended: %+v", list)
	}
}

func TestReinstatingWithTheServerDownCoversAFreedName(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 1)
	server := o.Admin.ServeAPI()
	users := directoryClient(t, server, server.Token("okta", "scim"))
	u, err := users.Create(t.Context(), scimsdk.CreateUser{UserName: "smith", GivenName: "Jo", FamilyName: "Smith", Active: true})
	must(t, err)
	for _, active := range []bool{true, false} {
		_, err = users.Replace(t.Context(), u.ID, scimsdk.ReplaceUser{UserName: "jones", GivenName: "Jo", FamilyName: "Jones", Active: active})
		must(t, err)
	}
	server.Kill()
	var list []admin.Suspension
	if o.Admin.JSON(&list, "admin", "suspended", "--all"); len(list) != 2 {
		t.Fatalf("suspended: %+v", list)
	}
	o.Admin.Run("admin", "reinstate", "jones")
	if o.Admin.JSON(&list, "admin", "suspended", "--all"); len(list) != 0 {
		t.Errorf("still suspended: %+v", list)
	}
}

func TestAnOffboardingEndsAnUnusedRelease(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	thief := o.steal()
	o.laptop.Stop()
	o.evict()
	o.Eventually("the laptop is released", func() error {
		refuses(t, thief, "", "export", o.Path("early"))
		return o.Admin.Machine.Run("admin", "release", "ana", "laptop", "--yes")
	})
	o.Admin.Run("admin", "offboard", "ana", "--yes")
	o.opensNothing(thief)
	o.Admin.Run("admin", "release", "ana", "laptop", "--yes")
	if said := o.Admin.Run("admin", "offboard", "ana", "--yes", "--json"); !strings.Contains(said, "ends that release") {
		t.Errorf("no warning in %s", said)
	}
	o.opensNothing(thief)
	o.Admin.Run("admin", "release", "ana", "laptop", "--yes")
	thief.Run("export", o.Path("returned"))
}
