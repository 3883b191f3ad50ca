package hub

import (
	"context"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

var errOtherList = wire.Refuse(wire.Refilling, "the two hubs have different lists")

// serve answers another hub.
func (p *peers) serve(ctx context.Context, c *wire.Conn, key org.Key) *wire.Refusal {
	unlisted := wire.Refuse(wire.Denied, "this hub is not in the newest hub list")
	l := p.follow().link(key)
	if l == nil {
		return unlisted
	}
	c.Patience = peerPatience
	c.Send(&wire.Done{})
	if old := l.in.Swap(c); old != nil {
		old.Close()
	}
	var heard time.Time
	defer func() {
		if ctx.Err() != nil { // It is this hub that goes.
			heard = time.Time{}
		}
		p.store.forget(c, heard)
	}()
	defer l.in.CompareAndSwap(c, nil)
	c.Send(&wire.Hubs{List: p.list.get().Marshal()}) // It may have changed since the hello.
	if !l.answers() {
		pace.Poke(l.nudge)
	}
	for {
		call, m, err := c.Read()
		if err != nil {
			return nil
		}
		heard = p.pauses.sentAt()
		if list := p.list.get(); !list.IsHub(key) {
			c.Write(0, &wire.Hubs{List: list.Marshal()})
			return unlisted
		}
		if !p.handle(ctx, l, c, call, m) {
			return wire.Refuse(wire.Denied, wire.ErrUnexpected.Error())
		}
	}
}

func (p *peers) handle(ctx context.Context, l *peerLink, c *wire.Conn, call uint64, m wire.Message) bool {
	reply := func(m wire.Message) { c.SendFrame(wire.Encode(call, m)) }
	onPieces := func(work func() wire.Message) {
		p.metrics.pieceCalls.Add(1)
		p.running.Go(func() { reply(work()) })
	}
	switch m := m.(type) {
	case *wire.Ping:
		c.Send(m)
		if !c.Before6() && (depotHost{p.server}).hasTime() {
			c.Send(&wire.Calm{})
		}
	case *wire.Promise:
		reply(p.promise(l, m))
	case *wire.Spend:
		reply(p.rations.count(m, time.Now()))
	case *wire.Spent:
		reply(p.rations.list(time.Now()))
	case *wire.Fence:
		l.pledge.hearEcho(m)
	case *wire.Presence:
		p.store.visit(l, c, m)
	case *wire.Ring:
		if r := p.store.find(m.Circle); r != nil {
			r.passRing(m, true)
		}
	case *wire.Inquire:
		findings := &wire.Findings{Whole: p.whole.Load()} // First, so that the dossier is as good as it says.
		if d := p.store.dossier(m.Have.Circle); d.Log.Len() > 0 && d.Digest != m.Have.Digest {
			findings.Update = d.Since(m.Have.Heads)
		}
		findings.Standing = p.standingNotice(p.store.dossier(m.Have.Circle).Log)
		if m.Have.Circle == (circle.ID{}) { // See askInformed.
			findings.Uninformed = !p.memory.Informed()
			c.Send(&wire.Hubs{List: p.list.get().Marshal()})
		}
		reply(findings)
	case *wire.Fetch:
		reply(p.store.fetch(m.Have))
	case *wire.Share:
		reply(p.share(l, m))
	case *wire.Laden:
		p.running.Go(func() { reply(p.laden(l)) })
	case *wire.Marks:
		reply(answer(p.shares.showMarks(l, m)))
	case *wire.Witness:
		onPieces(func() wire.Message { return answer(p.shares.testify(m.Home, c)) })
	case *wire.ComparePieces:
		onPieces(func() wire.Message { return answer(p.shares.compare(c, m)) })
	case *wire.Mend:
		onPieces(func() wire.Message { return answer(&wire.Done{}, p.shares.hearOffer(ctx, m)) })
	case *wire.AskPart:
		onPieces(func() wire.Message { return answer(p.shares.part(ctx, l, c, m)) })
	case *wire.ListStandbys:
		onPieces(func() wire.Message { return answer(p.shares.listStandbys(m)) })
	case *wire.Handover:
		p.running.Go(func() { reply(p.takeOver(ctx, l, m)) })
	case *wire.CompareNotices, *wire.FetchNotices:
		reply(answer(p.register.Answer(m)))
	default:
		return false
	}
	return true
}

func (p *peers) laden(l *peerLink) *wire.Laden {
	laden := p.depot.HeldFor(l.hub.Key)
	_, laden.Logs = p.memory.Since()
	return laden
}

func (p *peers) share(l *peerLink, m *wire.Share) wire.Message {
	ro := p.follow()
	page := &wire.Holdings{Whole: p.whole.Load()}
	page.Next = p.store.page(m.From, func(r *room) bool {
		if !r.placement().keeps(l) {
			return false
		}
		if d := r.dossier(); d.Open() {
			page.Open = append(page.Open, wire.HaveOf(d))
		} else {
			page.Rest = append(page.Rest, wire.HaveOf(d))
		}
		return true
	})
	if ro.digest != m.Roster || p.roster.Load() != ro {
		return errOtherList
	}
	return page
}
