package signon

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/signon"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
	"lockbox/test/provider"
)

func TestMain(m *testing.M) { proctest.Main(m) }

const ann = "ann@example.com"

// A company has hubs, a provider, and a server in the home of an admin of its own.
type company struct {
	*proctest.World
	*proctest.Org
	t      *testing.T
	issuer string
	server *proctest.Server
}

func newCompany(t *testing.T, hubs int) *company {
	t.Parallel()
	c := &company{t: t, issuer: provider.Start(t), World: proctest.New(t)}
	c.Org = c.World.Org(hubs)
	c.insist("admin", "status")
	home := c.Node("sign-on")
	c.Admin.Run("admin", "add", "sign-on", "--role", "admin", "--out", c.Path("sign-on.key"))
	home.Run("admin", "accept", c.Path("sign-on.key"))
	c.server = home.ServeAPI(provider.Flags(c.issuer)...)
	return c
}

func (c *company) check(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *company) insist(args ...string) {
	c.Eventually("the command succeeds", func() error { return c.Admin.Machine.Run(args...) })
}

func (c *company) laptop(name string) *proctest.Node {
	n := c.Node(name)
	provider.Equip(c.t, c.World, n, name+"-user", c.server)
	return n
}

// begin runs init as far as the browser, and returns its address, and the wait for the result.
func (c *company) begin(n *proctest.Node, flags ...string) (string, func() proctest.Result) {
	result := make(chan proctest.Result, 1)
	args := append([]string{"--json", "init", "--name", n.Name, "--org", c.server.Addr}, flags...)
	go func() { result <- n.Try(nil, args...) }()
	return provider.Await(c.World, n.Name+"-user"), func() proctest.Result { return <-result }
}

func (c *company) try(n *proctest.Node, login string) proctest.Result {
	address, wait := c.begin(n)
	c.check(provider.LogIn(address, login))
	return wait()
}

func (c *company) signOn(n *proctest.Node, login string) *proctest.Node {
	c.t.Helper()
	r := c.try(n, login)
	var out struct{ Device, Phrase string }
	if r.Status != 0 || json.Unmarshal([]byte(r.Stdout), &out) != nil {
		c.t.Fatalf("%s: %+v", n.Name, r)
	}
	n.ID = out.Device
	n.UsePhrase(out.Phrase)
	return n
}

func (c *company) wantRefusal(r proctest.Result, why string) {
	if c.t.Helper(); r.Status == 0 || !strings.Contains(r.Stdout+r.Stderr, why) {
		c.t.Fatalf("got %+v, want a refusal with %q", r, why)
	}
}

func (c *company) members(user string) (names []string) {
	var devices []admin.Device
	_ = json.Unmarshal([]byte(c.Admin.Try(nil, "--json", "admin", "devices", user).Stdout), &devices) // A stranger has none.
	for _, d := range devices {
		if d.State == "member" {
			names = append(names, d.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (c *company) wantMembers(user string, want ...string) {
	if c.t.Helper(); !slices.Equal(c.members(user), want) {
		c.t.Fatalf("%s has %q, want %q", user, c.members(user), want)
	}
}

// awaitEviction allows for the hub policy, under which an evicted device restarts, and so drops a call.
func (c *company) awaitEviction(n *proctest.Node) {
	c.Eventually(n.Name+" is out", func() error {
		s, err := n.Machine.Status()
		if s.Serving() {
			return fmt.Errorf("it is %s", s.State)
		}
		return err
	})
}

func TestFromHiringToLeaving(t *testing.T) {
	for _, policy := range []string{"local", "hub"} {
		t.Run(policy, func(t *testing.T) {
			c := newCompany(t, 3)
			c.Admin.Run("admin", "policy", "--unlock", policy)
			laptop, desktop := c.signOn(c.laptop("laptop"), ann), c.laptop("desktop")
			c.wantRefusal(c.try(desktop, ann+" as Ann@Example.com"), "you have a circle already, with laptop: run `lockbox invite`")
			c.wantRefusal(c.try(desktop, "Ann@Example.com"), "you have a circle already, or a namesake has")
			if listed := c.Admin.Run("admin", "devices", "--unsealed"); strings.Contains(listed, "laptop") == (policy == "hub") {
				t.Fatalf("before its first start, the unsealed devices are: %s", listed)
			}
			laptop.Up()
			desktop.Join(laptop)
			desktop.Up()
			if laptop.Put("note", "hello"); desktop.Cat("note") != "hello" || (laptop.Status().Unlock == "hub") != (policy == "hub") {
				t.Fatalf("the circle does not work: %+v", laptop.Status())
			}

			spare := c.laptop("spare")
			c.Admin.Run("admin", "evict", ann, "laptop", "--yes")
			c.wantRefusal(c.try(spare, ann), "with desktop:")
			c.Admin.Run("admin", "evict", ann, "desktop", "--yes")
			c.wantRefusal(c.try(spare, ann), "with no device left, but your owner phrase gets it back")
			c.wantRefusal(c.Admin.Try(nil, "admin", "evict", ann, "--standby", "--yes"), "add --forgo")
			c.Admin.Run("admin", "evict", ann, "--standby", "--forgo", "--yes")
			c.signOn(spare, ann).Up()
			c.wantRefusal(spare.Try(nil, "cat", "note"), "note")
			c.wantMembers(ann, "spare")

			c.Admin.Run("admin", "offboard", ann, "--yes")
			c.awaitEviction(spare)
			last := c.laptop("last")
			c.wantRefusal(c.try(last, ann), "has been offboarded")
			c.wantMembers(ann)

			c.Admin.Run("admin", "enrol", ann, "--out", c.Path("ann.enrol"))
			c.Admin.Run("admin", "enrolments", "end", ann)
			c.signOn(last, ann).Up()
			c.Admin.Run("admin", "evict", ann, "last", "--yes")
			c.awaitEviction(last)
			c.Admin.Run("admin", "audit", "--out", c.Path("audit.json"))
			c.Admin.Run("admin", "check-audit", c.Path("audit.json"))
		})
	}
}

func TestLaptopsThatSignOnAtOnce(t *testing.T) {
	c := newCompany(t, 3)
	var addresses, founders []string
	var waits []func() proctest.Result
	for i := range 4 {
		address, wait := c.begin(c.laptop(fmt.Sprint("laptop", i)))
		addresses, waits = append(addresses, address), append(waits, wait)
	}
	logins := make(chan error)
	for _, address := range addresses {
		go func() { logins <- provider.LogIn(address, ann) }()
	}
	for i, wait := range waits {
		c.check(<-logins)
		if r := wait(); r.Status == 0 {
			founders = append(founders, fmt.Sprint("laptop", i))
		} else {
			c.wantRefusal(r, "you have a circle already")
		}
	}
	if c.wantMembers(ann, founders...); len(founders) != 1 {
		t.Fatalf("%q have founded circles", founders)
	}
}

func TestHubsThatAreDownOrEmptied(t *testing.T) {
	c := newCompany(t, 3)
	c.Hubs[0].Kill()
	laptop, desktop := c.signOn(c.laptop("laptop"), ann), c.laptop("desktop")
	c.wantRefusal(c.try(desktop, ann), "you have a circle already")
	c.Hubs[1].Kill()
	c.wantRefusal(c.try(desktop, "bob@example.com"), "too few hubs answer")
	c.Hubs[2].Kill()
	c.server.Kill()
	for _, hub := range c.Hubs {
		c.check(os.RemoveAll(hub.Home))
		hub.Up()
	}
	c.insist("admin", "hubs")
	c.server.Up()
	refused := c.try(desktop, ann)
	c.Eventually("the admin's commands have refilled every hub", func() error { // One goes on without a hub that is slow.
		if !strings.Contains(refused.Stderr, "Sign-on waits until") {
			return nil
		}
		c.insist("admin", "hubs")
		refused = c.try(desktop, ann)
		return errors.New(refused.Stderr)
	})
	c.wantRefusal(refused, "the hubs may have lost that circle")
	laptop.Up()
	c.insist("admin", "devices", ann)
	c.wantRefusal(c.try(desktop, ann), "you have a circle already, with laptop")
	c.signOn(desktop, "bob@example.com")
}

func TestAHomeThatFailsLeavesNoMember(t *testing.T) {
	c := newCompany(t, 1)
	laptop := c.laptop("laptop")
	address, wait := c.begin(laptop)
	c.check(os.MkdirAll(laptop.Home+"/"+identity.JoiningFile+"/in-the-way", 0o700))
	c.check(provider.LogIn(address, ann))
	c.wantRefusal(wait(), identity.JoiningFile)
	c.signOn(c.laptop("desktop"), ann)
	c.wantMembers(ann, "desktop")
}

func TestALaptopThatDiesWhileSigningOnCanTryAgain(t *testing.T) {
	c := newCompany(t, 3)
	laptop := c.laptop("laptop")
	power, cut := context.WithCancel(t.Context())
	defer cut()
	// It loses power while the answer that founds its circle is on its way.
	relay, dead := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.server.URL))), make(chan struct{})
	relay.Transport, relay.ModifyResponse = c.server.Client.Transport, func(r *http.Response) error {
		if r.Request.URL.Path == signon.FoundPath {
			cut()
			<-dead
		}
		return nil
	}
	front := httptest.NewTLSServer(relay)
	defer front.Close()
	cmd := laptop.Command(power, "init", "--name", "first-try", "--org", front.URL)
	cmd.Env = append(cmd.Env, "SSL_CERT_FILE="+c.WriteFile("front.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}))))
	c.check(cmd.Start())
	c.check(provider.LogIn(provider.Await(c.World, "laptop-user"), ann))
	_ = cmd.Wait() // It is killed.
	close(dead)
	c.server.Kill()
	c.server.Up()
	c.wantMembers(ann, "first-try")
	c.signOn(laptop, ann)
	c.wantMembers(ann, "laptop")
}

func TestALaptopThatHasNeverStartedCanSignOnAfresh(t *testing.T) {
	for _, policy := range []string{"local", "hub"} {
		t.Run(policy, func(t *testing.T) {
			c := newCompany(t, 3)
			c.Admin.Run("admin", "policy", "--unlock", policy)
			laptop := c.signOn(c.laptop("laptop"), ann) // As if the phrase had gone unseen.
			afresh := func(name string) proctest.Result {
				address, wait := c.begin(laptop, "--new-circle", "--name", name)
				c.check(provider.LogIn(address, ann))
				return wait()
			}
			for _, name := range []string{"second", "third"} {
				if r := afresh(name); r.Status != 0 || !strings.Contains(r.Stdout, `"phrase"`) {
					t.Fatalf("got %+v", r)
				}
				c.wantMembers(ann, name)
			}
			laptop.Up()
			laptop.Save("note", "hello")
			laptop.Kill()
			c.wantRefusal(afresh("fourth"), "you have a circle already")
			c.wantMembers(ann, "third")
			if laptop.Up(); laptop.Cat("note") != "hello" {
				t.Error("the note is lost")
			}
		})
	}
}

func TestWhatTheBrowserBringsBack(t *testing.T) {
	c := newCompany(t, 1)
	laptop := c.laptop("laptop")
	for reply, why := range map[string]string{
		"error=access_denied":               "the identity provider refused the sign-on: access_denied",
		"code=made-up":                      "the identity provider gave no token",
		"code=x&iss=https://other.example/": "another identity provider",
	} {
		address, wait := c.begin(laptop)
		asked := must.Get(url.Parse(address)).Query()
		for _, state := range []string{"wrong", asked.Get("state")} {
			response := must.Get(http.Get(asked.Get("redirect_uri") + "?state=" + state + "&" + reply)) //nolint:bodyclose // It is, below.
			if response.Body.Close(); (response.StatusCode == http.StatusForbidden) != (state == "wrong") {
				t.Fatalf("the state %q got %s", state, response.Status)
			}
		}
		c.wantRefusal(wait(), why)
	}
}

func TestWrongAddressesAndSettings(t *testing.T) {
	c := newCompany(t, 1)
	laptop, plain := c.laptop("laptop"), c.Admin.ServeAPI()
	laptop.Env = append(laptop.Env, "SSL_CERT_FILE="+plain.CertFile)
	for host, why := range map[string]string{
		plain.Addr: "offers no sign-on", c.server.Addr: "does not trust the certificate", "http://" + plain.Addr: "is no sign-on address", laptop.Addr: "does not answer",
	} {
		c.wantRefusal(laptop.Try(nil, "init", "--name", "laptop", "--org", host), why)
	}
	c.wantRefusal(laptop.Try(nil, "init", "--name", "laptop", "--org", ""), "is no sign-on address")
	if _, err := os.Stat(laptop.Home); err == nil {
		t.Error("a home was made")
	}
	serve := slices.Concat(plain.Serve, []string{"--listen", "127.0.0.1:0", "--oidc-issuer", c.issuer})
	c.wantRefusal(c.Admin.Try(nil, serve...), "needs a client id")
	c.wantRefusal(c.Admin.Try(nil, append(serve, "--oidc-client", "lockbox")...), "needs the domains")

	c.server = c.Admin.ServeAPI("--oidc-issuer", c.issuer, "--oidc-client", provider.Client, "--oidc-claim", "preferred_username")
	c.signOn(c.laptop("desktop"), ann)
	c.wantMembers("ann", "desktop")
}
