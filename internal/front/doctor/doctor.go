// Package doctor tries every way to a device's peers and hubs, and explains in
// plain words why those that fail do so. It needs none of the device's keys.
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

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/link"
	"lockbox/internal/shell/mesh"
)

// patience is how long an address has to answer.
const patience = 4 * time.Second

// A Report starts as what the device knows, and Examine adds the findings.
type Report struct {
	Running      bool     `json:"running"`
	State        string   `json:"state,omitempty"`
	Addresses    []string `json:"addresses"`
	HubConnected bool     `json:"hub_connected"`
	Peers        []Peer   `json:"peers"`
	Hubs         []Probe  `json:"hubs"`
	// Problems are the device's own, and those of the network that belong to no
	// single peer or hub.
	Problems []string `json:"problems"`
	Healthy  bool     `json:"healthy"`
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
	start := func(into *Probe, addr string, try func(link.Network) error) {
		probes.Go(func() {
			w := &witness{Network: network}
			err := try(w)
			*into = Probe{Address: addr, Outcome: classify(err, w.connected)}
			if into.Detail = details[into.Outcome]; into.Outcome == Failed {
				into.Detail = err.Error()
			}
		})
	}
	for i := range r.Peers {
		p := &r.Peers[i]
		p.Probes = make([]Probe, len(book[p.Key]))
		for j, addr := range book[p.Key] {
			start(&p.Probes[j], addr, func(n link.Network) error { return mesh.Probe(ctx, n, addr, p.Key) })
		}
	}
	r.Hubs = []Probe{}
	if hubs != nil {
		r.Hubs = make([]Probe, len(hubs.Hubs))
		for i, h := range hubs.Hubs {
			start(&r.Hubs[i], h.Addr, func(n link.Network) error { return client.Probe(ctx, n, hubs, h.Addr) })
		}
	}
	probes.Wait()
	r.judge()
}

// A witness notes whether a probe got as far as a connection.
type witness struct {
	link.Network
	connected bool
}

func (w *witness) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := w.Network.Dial(ctx, addr)
	w.connected = err == nil
	return c, err
}

func classify(err error, connected bool) Outcome {
	const wsaRefused = syscall.Errno(10061) // Windows has its own number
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
	case connected:
		return Frozen
	}
	return Silent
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
	problem(!r.Running, "This device is not running. Start it with `lockbox up`.")
	problem(removed, "This device is out of its circle ("+r.State+"), so members and hubs turn it away. See `lockbox join`.")
	problem(local && absent, "This device listens on loopback only, so no other machine can dial it. Check its network, and --listen.")
	problem(len(r.Hubs) > 0 && !answers(r.Hubs), "No hub answers, so there is no relay and no news of evictions by an admin. Check this machine's network, then tell the helpdesk.")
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
