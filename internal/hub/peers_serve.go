package hub

import (
	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
	"lockbox/internal/pace"
)

// serve answers another hub.
func (p *peers) serve(c *wire.Conn, key org.Key) *wire.Refusal {
	unlisted := wire.Refuse(wire.Denied, "this hub is not in the newest hub list")
	if !p.list.get().IsHub(key) {
		return unlisted
	}
	c.Patience = peerPatience
	c.Write(0, &wire.Done{})
	p.mu.RLock()
	for hub, l := range p.links {
		if hub.Key == key && l.conn == nil {
			pace.Poke(l.nudge)
		}
	}
	p.mu.RUnlock()
	defer func() {
		for r := range p.store.all {
			r.forget(c)
		}
	}()
	for {
		call, m, err := c.Read()
		if err != nil {
			return nil
		}
		if list := p.list.get(); !list.IsHub(key) {
			c.Write(0, &wire.Hubs{List: list.Marshal()})
			return unlisted
		}
		if !p.handle(c, call, m) {
			return wire.Refuse(wire.Denied, wire.ErrUnexpected.Error())
		}
	}
}

func (p *peers) handle(c *wire.Conn, call uint64, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Ping:
		c.Send(m)
	case *wire.Hubs:
		p.list.learn(m.List)
	case *wire.Push:
		_ = p.store.room(m.Update.Circle).merge(m.Update, false) // What came too early is pulled later.
	case *wire.Presence:
		p.store.room(m.Circle).visit(c, m.Introduction)
	case *wire.Compare:
		ready := p.ready.Load() && p.whole.Load() // Before the sums, so that they are as good as it says.
		sums, root := p.store.sums()
		if root == m.Root {
			sums = []dossier.Digest{}
		}
		c.SendFrame(wire.Encode(call, &wire.Sums{Buckets: sums, Ready: ready}))
	case *wire.Pull:
		c.SendFrame(wire.Encode(call, differences(p.store.dossiers(int(m.Bucket)%wire.Buckets), m.After, m.Have)))
	default:
		return false
	}
	return true
}
