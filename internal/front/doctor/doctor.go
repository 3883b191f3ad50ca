// Package doctor tries every way to a device's peers and hubs, and explains in
// plain words why those that fail do so. It also tries real work on a mount. It needs none of the device's keys.
package doctor

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/mesh"
)

// patience is how long an address has to answer.
const patience = 4 * time.Second

// Locked is the State of a device whose process is up, but has no keys and so no connections.
const Locked = "locked"

// A Report starts as what the device knows, and Examine adds the findings.
type Report struct {
	Running      bool     `json:"running"`
	State        string   `json:"state,omitempty"`
	Addresses    []string `json:"addresses"`
	HubConnected bool     `json:"hub_connected"`
	// Depot is as in the device's status.
	Depot string `json:"depot,omitempty"`
	// Proxy is the host and port of the web proxy on the way to the hubs, if there is one.
	Proxy string  `json:"proxy,omitempty"`
	Peers []Peer  `json:"peers"`
	Hubs  []Probe `json:"hubs"`
	// Problems are the device's own, and those of the network that belong to no
	// single peer or hub.
	Problems []string `json:"problems"`
	Healthy  bool     `json:"healthy"`

	personal bool // the hub is the circle's own
}

// A Peer is another member.
type Peer struct {
	Key     circle.DeviceID `json:"-"`
	ID      string          `json:"id"`
	Name    string          `json:"name"`
	Online  bool            `json:"online"`
	Relayed bool            `json:"relayed"`
	Probes  []Probe         `json:"probes"`
	Verdict string          `json:"verdict"`
}

// A Probe is one attempt to reach an address.
type Probe struct {
	Address string  `json:"address"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
	// proxy says what went wrong on the way through a web proxy, if that was tried.
	proxy string
}

// An Outcome is how a probe ended.
type Outcome string

// The outcomes.
const (
	Answers      Outcome = "answers"
	Refused      Outcome = "refused"
	Silent       Outcome = "silent"
	Frozen       Outcome = "frozen"
	NoRoute      Outcome = "no-route"
	UnknownName  Outcome = "unknown-name"
	OtherDevice  Outcome = "other-device"
	OtherVersion Outcome = "other-version"
	NotLockbox   Outcome = "not-lockbox"
	Proxy        Outcome = "proxy"
	Failed       Outcome = "failed"
)

var details = map[Outcome]string{
	Answers:      "answers",
	Refused:      "the machine is there, but nothing listens on that port: start Lockbox on it",
	Silent:       "no answer: the machine is off, asleep or elsewhere, or a firewall or NAT drops the connection",
	Frozen:       "it takes the connection and says nothing: the program is frozen, or is not Lockbox",
	NoRoute:      "no route: the machine is off, or this one is not on a network that leads there",
	UnknownName:  "the name does not resolve: check this machine's DNS and VPN",
	OtherDevice:  "another Lockbox device answers: the address has been reused, or that home has a new key",
	NotLockbox:   "another program answers, such as a web server or a firewall that intercepts TLS: check the address, and exempt it from interception",
	OtherVersion: "it speaks another protocol or version: upgrade the older Lockbox",
}

// Examine probes, all at once, each peer's addresses in book and each of the
// hubs, which may be nil.
func (r *Report) Examine(ctx context.Context, network link.Network, book mesh.Book, hubs *org.HubList) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var probes sync.WaitGroup
	start := func(into *Probe, addr string, try func() error) {
		probes.Go(func() { *into = explain(addr, try()) })
	}
	for i := range r.Peers {
		p := &r.Peers[i]
		p.Probes = make([]Probe, len(book[p.Key]))
		for j, addr := range book[p.Key] {
			start(&p.Probes[j], addr, func() error { return mesh.Probe(ctx, network, addr, p.Key) })
		}
	}
	r.Hubs, r.personal = []Probe{}, hubs.IsPersonal()
	if hubs != nil {
		r.Hubs = make([]Probe, len(hubs.Hubs))
		for i, h := range hubs.Hubs {
			if n, ok := network.(link.ProxyNetwork); ok {
				if proxy, _ := n.Proxy(h.Addr); proxy != nil { // The probe reports a bad setting.
					r.Proxy = proxy.Host
				}
			}
			start(&r.Hubs[i], h.Addr, func() error { return client.Probe(ctx, network, hubs, h.Addr) })
		}
	}
	probes.Wait()
	r.judge()
}

// explain describes how a probe ended.
func explain(addr string, err error) Probe {
	if both, ok := errors.AsType[link.BothWays](err); ok {
		p := explain(addr, both.Direct)
		p.Outcome, p.proxy = Proxy, text.Safe(both.Proxied.Error())
		p.Detail = p.proxy + "; and directly: " + p.Detail
		return p
	}
	p := Probe{Address: addr, Outcome: classify(err)}
	if p.Detail = details[p.Outcome]; p.Outcome == Failed {
		p.Detail = err.Error()
	}
	return p
}

func classify(err error) Outcome {
	const wsaRefused = syscall.Errno(10061) // Windows has its own number
	op, _ := errors.AsType[*net.OpError](err)
	timeout, _ := errors.AsType[net.Error](err)
	switch {
	case err == nil:
		return Answers
	case errors.Is(err, mesh.ErrOtherDevice):
		return OtherDevice
	case errors.Is(err, link.ErrNotLockbox):
		return NotLockbox
	case errors.Is(err, link.ErrProtocol):
		return OtherVersion
	case errors.As(err, new(*net.DNSError)):
		return UnknownName
	case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, wsaRefused):
		return Refused
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ENETUNREACH):
		return NoRoute
	case timeout == nil || !timeout.Timeout():
		return Failed
	case op != nil && op.Op == "dial":
		return Silent
	}
	return Frozen
}

func answers(probes []Probe) bool {
	return slices.ContainsFunc(probes, func(p Probe) bool { return p.Outcome == Answers })
}

func (r *Report) judge() {
	r.Problems = append([]string{}, r.Problems...)
	problem := func(is bool, text string) {
		if is {
			r.Problems = append(r.Problems, text)
		}
	}
	removed := r.Running && r.State != "member" && r.State != "catching-up"
	local := len(r.Addresses) == 1 && (strings.HasPrefix(r.Addresses[0], "127.") || strings.HasPrefix(r.Addresses[0], "[::1]"))
	absent := slices.ContainsFunc(r.Peers, func(p Peer) bool { return !p.Online })
	problem(!r.Running && r.State != Locked, "This device is not running. Start it with `lockbox up`.")
	problem(removed, "This device is out of its circle ("+r.State+"), so members and hubs turn it away. See `lockbox join`.")
	problem(local && absent, "This device listens on loopback only, so no other machine can dial it. Check its network, and --listen.")
	if len(r.Hubs) > 0 && !answers(r.Hubs) {
		advice := "Check this machine's network, then tell the helpdesk."
		lost := "No hub answers, so there is no relay and no news of evictions by an admin. "
		if r.personal {
			lost = "The circle's hub does not answer, so devices sync only while they can dial each other. "
			advice = "Check that `lockbox hub` runs there. If it is gone for good, adopt another, or run `lockbox adopt --none`."
		}
		if i := slices.IndexFunc(r.Hubs, func(p Probe) bool { return p.Outcome == Proxy }); i >= 0 {
			advice = "The attempt failed " + r.Hubs[i].proxy + ". Check HTTPS_PROXY, then ask whoever runs the proxy."
		}
		problem(true, lost+advice)
	}
	problem(answers(r.Hubs) && r.Running && !removed && !r.HubConnected, "A hub answers, but this device is not connected to it. If that lasts a minute, the log of `lockbox up` gives the hub's reason.")
	for i := range r.Peers {
		r.Peers[i].Verdict = r.verdict(r.Peers[i], removed)
	}
	r.Healthy = len(r.Problems) == 0 && !absent
}

func (r *Report) verdict(p Peer, removed bool) string {
	switch {
	case p.Relayed:
		return "connected through a hub's relay, as neither device can dial the other"
	case p.Online:
		return "connected"
	case answers(p.Probes) && (!r.Running || removed):
		return "reachable"
	case answers(p.Probes):
		return "reachable but not connected: if that lasts a minute, run `lockbox status` there"
	case r.HubConnected:
		return "not reachable, directly or through the hub: it is off, or cut off from the hubs too"
	case len(p.Probes) == 0:
		return "no address is known: it will be found once it runs on this LAN, or reaches a hub or another member"
	case len(r.Hubs) == 0:
		return "not reachable, and this circle has no hub to relay: one of the two must be able to dial the other"
	}
	return "not reachable"
}
