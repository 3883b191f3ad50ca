package replica

import (
	"bytes"
	"slices"

	"lockbox/internal/rules/envelope"
)

// maxParked bounds the bytes that a peer may have parked. What is dropped is pulled.
const maxParked = 8 << 20

// parking holds versions that have overtaken others which they need, as the urgent
// lane does the bulk one.
type parking struct {
	chains [][]*arrival // each in its chain's order
	bytes  int
}

func (x *arrival) size() int { return 1024 + 2*(len(x.Envelope.Header)+len(x.Envelope.Body)) }

// add copies x's bytes out of their frame.
func (p *parking) add(x *arrival) {
	if p.bytes+x.size() > maxParked {
		return
	}
	e := x.Envelope
	x.Envelope = envelope.Envelope{Header: bytes.Clone(e.Header), Proof: bytes.Clone(e.Proof), Body: bytes.Clone(e.Body)}
	i := slices.IndexFunc(p.chains, func(list []*arrival) bool { return list[0].Header.Chain == x.Header.Chain })
	if i < 0 {
		i, p.chains = len(p.chains), append(p.chains, nil)
	}
	at, _ := slices.BinarySearchFunc(p.chains[i], x, func(a, b *arrival) int { return a.Header.Compare(b.Header.Dot) })
	p.chains[i], p.bytes = slices.Insert(p.chains[i], at, x), p.bytes+x.size()
}

// release offers whatever can now go on, and reports whether anything has.
func (p *parking) release(in *intake) (moved bool) {
	for i := range p.chains {
		for list := &p.chains[i]; len(*list) > 0 && !in.full() && in.offer((*list)[0]); moved = true {
			p.bytes -= pop(list).size()
		}
	}
	if p.chains = slices.DeleteFunc(p.chains, func(list []*arrival) bool { return len(list) == 0 }); len(p.chains) == 0 {
		p.chains = nil
	}
	return moved
}
