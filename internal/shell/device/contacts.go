package device

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/mesh"
)

const (
	contactsFile    = "contacts"
	contactsVersion = 1
	// contactsPeriod is how stale a crash may leave the time that a member was last
	// heard, so that neither an idle device nor a member's return costs a write.
	contactsPeriod = 10 * time.Minute
	// hubContact stands for the organisation's hubs among the members' ids.
	hubContact = "hub"
)

// A contact is what this device last learnt from a member or a hub.
type contact struct {
	Heard time.Time `json:"heard,omitzero"`
	// Traced is the date of its latest parcel, by its own clock.
	Traced time.Time `json:"traced,omitzero"`
	// Heads are those of the newest log of ours that it is known to have on disk.
	Heads []circle.RecordID `json:"heads"`
	// Ignored counts the files that it keeps to itself.
	Ignored int `json:"ignored,omitempty"`
	// Upgraded says that it last ran a release after 0.2.1.
	Upgraded bool `json:"upgraded,omitempty"`

	online     bool
	savedHeard time.Time
	fullAt     time.Time // when it last said that its disk is full
	apartSince time.Time // since when it has been online with another log
}

// follow takes what a member's parcel shows.
func (k *contact) follow(trace replica.Trace, log *circle.Log, now time.Time) {
	if trace.Time.After(k.Traced) { // Once only, or a clock that is ahead would keep a lost device in touch.
		k.Traced, k.Heard = trace.Time, clock.Latest(k.Heard, clock.Earliest(trace.Time, now))
	}
	if len(log.Revocations(trace.Heads)) < len(log.Revocations(k.Heads)) {
		k.Heads = trace.Heads
	}
}

// contacts remembers who was in touch, and what they knew, across restarts. Losing
// it, or its latest changes, only makes the device more cautious, though it then has no word of its own against a backdated join.
type contacts struct {
	mu    sync.Mutex
	of    map[string]contact        // by id
	joins map[string]circle.Arrival // when this device first held each, by the record's id
	dirty bool
}

type savedContacts struct {
	Version  int                       `json:"version"`
	Contacts map[string]contact        `json:"contacts"`
	Joins    map[string]circle.Arrival `json:"joins,omitempty"`
}

func (c *contacts) load(home disk.FS) {
	c.of, c.joins = map[string]contact{}, map[string]circle.Arrival{}
	var saved savedContacts
	if data, err := disk.ReadFile(home, contactsFile); err == nil && json.Unmarshal(data, &saved) == nil && saved.Version == contactsVersion {
		c.noteSaved(saved.Contacts)
		maps.Copy(c.joins, saved.Joins)
	}
}

func (c *contacts) noteSaved(saved map[string]contact) {
	c.of, c.dirty = map[string]contact{}, false // Others may be reading the old map.
	for id, k := range saved {
		k.savedHeard = k.Heard
		c.of[id] = k
	}
}

// save writes what has changed, if it is worth a write or this is the last chance. Only
// one goroutine calls it at a time.
func (c *contacts) save(home disk.FS, last bool) error {
	c.mu.Lock()
	for _, k := range c.of {
		late := k.Heard.Sub(k.savedHeard)
		c.dirty = c.dirty || late > contactsPeriod || late > 0 && last
	}
	if !c.dirty {
		c.mu.Unlock()
		return nil
	}
	data, err := json.Marshal(savedContacts{contactsVersion, c.of, c.joins})
	c.noteSaved(c.of)
	c.mu.Unlock()
	if err == nil {
		err = disk.WriteFile(home, contactsFile, data)
	}
	if err != nil {
		c.mu.Lock()
		c.dirty = true
		c.mu.Unlock()
	}
	return err
}

// observe notes who is in touch now, and returns all that is known. The status
// must be of that log. onHub says that a hub has the log on disk.
func (c *contacts) observe(log *circle.Log, s replica.Standing, links []mesh.Peer, onHub bool, now time.Time) map[string]contact {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := map[string]contact{hubContact: c.of[hubContact]}
	if onHub {
		next[hubContact] = contact{Heads: log.Heads()}
	}
	for _, m := range log.Members() {
		k := c.of[m.ID.String()]
		i := slices.IndexFunc(s.Peers, func(p replica.PeerStatus) bool { return p.ID == m.ID })
		if k.online = i >= 0; !k.online || s.Peers[i].Agreed {
			k.apartSince = time.Time{}
		} else if k.apartSince.IsZero() {
			k.apartSince = now
		}
		if k.online {
			p := s.Peers[i]
			if k.Heard = clock.Latest(p.Heard, clock.Earliest(k.Heard, now)); p.Epoch == log.Epoch() {
				k.Heads = log.Heads()
			}
			if p.Agreed {
				k.Ignored = p.Ignored
			}
			k.Upgraded = (k.Upgraded || p.Agreed) && !p.OlderProtocol
			if p.DiskFull {
				k.fullAt = now
			}
		}
		if i := slices.IndexFunc(links, func(p mesh.Peer) bool { return p.ID == m.ID }); i >= 0 && !k.Heard.IsZero() && !links[i].Alive.IsZero() { // An idle member sends no frames.
			k.Heard = clock.Latest(k.Heard, clock.Earliest(links[i].Alive, now))
		}
		if trace, ok := s.Traces[m.ID]; ok && !k.online {
			k.follow(trace, log, now)
		}
		next[m.ID.String()] = k
	}
	for id, k := range next {
		old := c.of[id]
		c.dirty = c.dirty || k.Ignored != old.Ignored || k.Upgraded != old.Upgraded || !slices.Equal(k.Heads, old.Heads)
	}
	c.of = next
	return next
}

// arrivals notes the joins in a log that are new to this device, and returns when it first held each.
func (c *contacts) arrivals(log *circle.Log, now time.Time) circle.Arrivals {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := circle.Arrivals{}
	for _, r := range log.Records() {
		if r.Kind != circle.Join {
			continue
		}
		id := r.ID.String()
		if at := c.joins[id]; at == 0 || at.After(now.Unix()) {
			c.joins[id], c.dirty = circle.Arrival(now.Unix()), true
		}
		all[r.ID] = c.joins[id]
	}
	return all
}

// include takes another witness's word on when some joins came, where that is earlier.
func (c *contacts) include(told circle.Arrivals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, at := range told {
		if at.Replaces(c.joins[id.String()]) {
			c.joins[id.String()], c.dirty = at, true
		}
	}
}

func (c *contacts) metHub() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.of[hubContact].Heads != nil
}

func (c *contacts) hubHas(log *circle.Log) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Equal(c.of[hubContact].Heads, log.Heads())
}

// observe brings the contacts up to date with a status.
func (d *Device) observe(log *circle.Log, s replica.Standing) map[string]contact {
	onHub := false
	if hub := d.Hub(); hub != nil && hub.Connected() && !d.contacts.hubHas(log) {
		ended, end := context.WithCancel(context.Background())
		end() // so that Flush answers without waiting
		onHub = hub.Flush(ended) == nil
	}
	return d.contacts.observe(log, s, d.Peers(), onHub, d.home.Now())
}

// saveContacts follows observe at each tick, and when the device stops.
func (d *Device) saveContacts() {
	if err := d.contacts.save(d.home.Disk, d.ctx.Err() != nil); err != nil {
		d.home.Logger.Debug("cannot save when members were last heard from", "error", err)
	}
}
