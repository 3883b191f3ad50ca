package signon

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
	"lockbox/test/provider"
)

// A pilot is a company that also has a directory. It logs what it sends and gets.
type pilot struct {
	*company
	token string
}

// scim returns a status of 0 if the server does not answer.
func (p pilot) scim(method, id, body string) (status int, newID string) {
	request := must.Get(http.NewRequest(method, p.server.URL+"/scim/v2/Users/"+id, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := p.server.Client.Do(request)
	if err != nil {
		p.t.Logf("%s %s %s: %v", method, id, body, err)
		return 0, ""
	}
	defer response.Body.Close()
	var answer struct{ ID, Detail string }
	data, _ := io.ReadAll(response.Body) // The status is what counts.
	_ = json.Unmarshal(data, &answer)
	p.t.Logf("%s %s %s: %d %s", method, id, body, response.StatusCode, answer.Detail)
	return response.StatusCode, answer.ID
}

// send repeats a request that fails for now, as a directory does.
func (p pilot) send(want int, method, id, body string) string {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if status, id := p.scim(method, id, body); status == want {
			return id
		} else if status != 0 && status != http.StatusServiceUnavailable || time.Since(began) > proctest.Patience {
			p.t.Errorf("%s %s: got %d, want %d", method, body, status, want)
			return ""
		}
	}
}

func person(name, externalID string, active bool) string {
	return fmt.Sprintf(`{"userName": %q, "externalId": %q, "active": %v}`, name, externalID, active)
}

func (p pilot) record(n *proctest.Node, what string, r proctest.Result) (succeeded bool) {
	lines := strings.Split(strings.TrimSpace(r.Stderr), "\n")
	if r.Status == 0 {
		lines, r.Stdout = []string{""}, "" // It has an owner phrase.
	}
	p.t.Logf("%s %s: %d %s %s", n.Name, what, r.Status, lines[len(lines)-1], r.Stdout)
	return r.Status == 0
}

func (p pilot) unlocks(n *proctest.Node) {
	p.Eventually(n.Name+" unlocks, and has its file", func() error {
		p.record(n, "unlock", n.Try(nil, "unlock"))
		if r := n.Try(nil, "cat", "note"); r.Stdout != n.Name {
			return fmt.Errorf("%+v", r)
		}
		return n.Machine.Run("lock")
	})
}

func (p pilot) hire(name string) (id string, laptop *proctest.Node) {
	id = p.send(http.StatusCreated, http.MethodPost, "", person(name+"@example.com", name, true))
	laptop = p.signOn(p.laptop(name), name+"@example.com")
	laptop.Up()
	laptop.Save("note", name)
	laptop.Run("lock")
	return id, laptop
}

func (p pilot) backUp(n *proctest.Node) (restore func()) {
	n.Kill()
	p.check(exec.Command("cp", "-a", n.Home, n.Home+".old").Run())
	n.Up()
	return func() {
		n.Kill()
		p.check(os.RemoveAll(n.Home))
		p.check(os.Rename(n.Home+".old", n.Home))
		n.Up()
	}
}

func (p pilot) empty(hubs ...*proctest.Node) {
	for _, hub := range hubs {
		hub.Kill()
		p.check(os.RemoveAll(hub.Home))
	}
	for _, hub := range hubs {
		hub.Up()
	}
}

func newPilot(t *testing.T, sites, policy string) pilot {
	c := newCompany(t, len(sites))
	for i, hub := range c.Hubs {
		c.insist("admin", "hubs", "site", hub.Addr, sites[i:i+1])
	}
	c.Admin.Run("admin", "policy", "--unlock", policy)
	return pilot{c, c.server.Token("okta", "scim")}
}

// In each round, as a fault strikes, one person leaves, one comes back, and a third signs on at two laptops.
func TestAPilotAmongFaults(t *testing.T) {
	p := newPilot(t, "aabc", "hub")
	var ids [2]string
	var laptops [2]*proctest.Node
	for i, name := range []string{"ann", "bob"} {
		ids[i], laptops[i] = p.hire(name)
	}
	hubs, nothing := p.Hubs, func() {}
	for round, fault := range []struct {
		name     string
		do, undo func()
	}{
		{"a site is killed", func() { hubs[0].Kill(); hubs[1].Kill() }, func() { hubs[0].Up(); hubs[1].Up() }},
		{"a hub is frozen", hubs[2].Pause, hubs[2].Resume},
		{"the server is killed", func() { p.server.Kill(); p.server.Up() }, nothing},
		{"a hub is emptied", func() { p.empty(hubs[3]) }, nothing},
		{"the server is frozen", func() { p.server.Pause(); time.Sleep(time.Second); p.server.Resume() }, nothing},
		{"a hub is restored", p.backUp(hubs[2]), nothing},
		{"the server is restored", p.backUp(p.server.Node), nothing},
	} {
		t.Log(fault.name)
		user, leaver := fmt.Sprintf("new%d@example.com", round), round%2
		var clients sync.WaitGroup
		var founded [2]bool
		var steps []func()
		fresh := []*proctest.Node{p.laptop(fmt.Sprint("first", round)), p.laptop(fmt.Sprint("second", round))}
		for i, n := range fresh {
			address, wait := p.begin(n)
			steps = append(steps, func() {
				if err := provider.LogIn(address, user); err != nil {
					t.Error(err)
				}
				founded[i] = p.record(n, "init", wait())
			}, func() {
				n := laptops[i]
				p.send(http.StatusOK, http.MethodPut, ids[i], person(n.Name+"@example.com", n.Name, i != leaver))
				if i == leaver && p.record(n, "unlock", n.Try(nil, "unlock")) {
					t.Errorf("%s unlocks after the directory was told that they are suspended", n.Name)
				}
			})
		}
		for _, step := range steps {
			clients.Go(step)
		}
		fault.do()
		clients.Wait()
		fault.undo()

		p.unlocks(laptops[1-leaver])
		p.wantRefusal(laptops[leaver].Try(nil, "unlock"), "suspended your account")
		var founders []string
		for pass := range 2 { // A failed try may hold up the other laptop until it has been run again.
			for i, n := range fresh {
				p.Eventually("the sign-on gets an answer", func() error {
					if founded[i] || pass == 1 && founded[1-i] {
						return nil
					}
					r := p.try(n, user)
					if founded[i] = p.record(n, "init", r); !founded[i] && !strings.Contains(r.Stdout+r.Stderr, "circle already, with") {
						return fmt.Errorf("%+v", r)
					}
					return nil
				})
				if pass == 1 && founded[i] {
					founders = append(founders, n.Name)
				}
			}
		}
		if p.wantMembers(user, founders...); len(founders) != 1 {
			t.Fatalf("%q have founded circles", founders)
		}
		var list []admin.Suspension
		p.check(json.Unmarshal([]byte(p.Admin.Try(nil, "--json", "admin", "suspended").Stdout), &list))
		if len(list) != 1 || list[0].User != laptops[leaver].Name+"@example.com" || list[0].State != admin.SuspensionWaiting {
			t.Fatalf("the suspended are %+v", list)
		}
	}
}

func TestRenamesLeaversAndNamesakes(t *testing.T) {
	p := newPilot(t, "a", "hub")
	id, laptop := p.hire("ann")
	desktop, renamed := p.laptop("desktop"), "ann.new@example.com"
	p.wantRefusal(p.try(desktop, ann+" as "+renamed), "as "+ann+", you have a circle already, with ann")
	p.send(http.StatusCreated, http.MethodPost, "", person("bob@example.com", "bob", false))
	p.wantRefusal(p.try(desktop, "Bob@example.com"), "is suspended")

	p.send(http.StatusNoContent, http.MethodDelete, id, "")
	p.wantRefusal(p.try(desktop, ann+" as "+renamed), "is suspended")
	p.send(http.StatusConflict, http.MethodPost, "", person(ann, "another", true))
	p.wantRefusal(laptop.Try(nil, "unlock"), "suspended your account")
	p.send(http.StatusCreated, http.MethodPost, "", person(renamed, "ann", true))
	p.unlocks(laptop)
	p.wantMembers(renamed)
	p.Admin.Run("admin", "audit", "--out", p.Path("audit.json"))
	p.Admin.Run("admin", "check-audit", p.Path("audit.json"))
}

func TestAPilotWhoseHubsAreAllEmptied(t *testing.T) {
	p := newPilot(t, "abc", "local")
	tickets := p.Admin.ServeAPI()
	tickets.Token("tickets", "admin")
	tickets.Kill()
	p.signOn(p.laptop("laptop"), ann)
	p.send(http.StatusCreated, http.MethodPost, "", person("bob@example.com", "bob", false))
	time.Sleep(time.Second) // Losses are dated to the second.
	p.empty(p.Hubs...)
	desktop := p.laptop("desktop")
	p.wantRefusal(p.try(desktop, "cy@example.com"), "not known")
	tickets.Up() // It refills the hubs for its home, and for its token's key.
	p.Eventually("the suspension is back", func() error {
		if r := p.try(desktop, "bob@example.com"); p.record(desktop, "init", r) || !strings.Contains(r.Stdout+r.Stderr, "is suspended") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	p.wantMembers("bob@example.com")
	p.wantRefusal(p.try(desktop, ann+" as ann.new@example.com"), "the hubs may have lost that circle")
	p.signOn(desktop, "cy@example.com")
}

func TestAFixedPort(t *testing.T) {
	c := newCompany(t, 1)
	var taken net.Listener
	port := 20000 // Below those that the system hands out, so that it stays free.
	for ; taken == nil; port++ {
		taken, _ = net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+1))
	}
	c.server = c.Admin.ServeAPI(slices.Concat(provider.Flags(c.issuer), []string{"--oidc-port", fmt.Sprint(port)})...)
	laptop := c.laptop("laptop")
	c.wantRefusal(laptop.Try(nil, "init", "--name", "laptop", "--org", c.server.Addr), "close the program that uses that port")
	taken.Close()
	address, wait := c.begin(laptop)
	if got := must.Get(url.Parse(address)).Query().Get("redirect_uri"); got != fmt.Sprintf("http://127.0.0.1:%d/signed-on", port) {
		t.Errorf("the redirect is %s", got)
	}
	c.check(provider.LogIn(address, ann))
	wait()
	c.wantMembers(ann, "laptop")
}
