package stage

import (
	"math/rand/v2"

	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
)

// Seat is one process of one shard.
type Seat struct{ Shard, Process int32 }

// Layout says which process runs each party. It follows from the plan and the
// setting, so every process works it out for itself.
type Layout struct {
	// Processes is how many each shard has.
	Processes []int32

	hubs    []Seat
	devices []Seat
	first   []int32 // each circle's place in devices, and then the end
}

// NewLayout gives each hub a process, and deals the devices out. A circle's
// devices go on different shards if there are enough, and else in different
// processes if there are enough.
func NewLayout(p *plan.Plan, s Setting) *Layout {
	shards := len(s.Hosts)
	l := &Layout{Processes: make([]int32, shards)}
	for i := range s.Hubs {
		shard := int32(i % shards)
		l.hubs = append(l.hubs, Seat{shard, l.Processes[shard]})
		l.Processes[shard]++
	}
	var deck []int32
	for shard := range shards {
		if !s.HubsApart || shard >= s.Hubs {
			deck = append(deck, int32(shard))
		}
	}
	r := rand.New(rand.NewPCG(0, 0))
	counts := make([]int32, shards)
	for _, c := range p.Circles {
		l.first = append(l.first, int32(len(l.devices)))
		for slot := range c.Devices {
			if slot < len(deck) {
				pick := slot + r.IntN(len(deck)-slot)
				deck[slot], deck[pick] = deck[pick], deck[slot]
			}
			shard := deck[slot%len(deck)]
			l.devices = append(l.devices, Seat{shard, counts[shard]})
			counts[shard]++
		}
	}
	l.first = append(l.first, int32(len(l.devices)))
	workers := func(shard int32) int32 { return (counts[shard] + int32(s.PerProcess) - 1) / int32(s.PerProcess) }
	for i, seat := range l.devices {
		l.devices[i].Process = l.Processes[seat.Shard] + seat.Process%workers(seat.Shard)
	}
	for shard := range l.Processes {
		l.Processes[shard] += workers(int32(shard))
	}
	return l
}

// Seat finds a hub or a device.
func (l *Layout) Seat(p faultnet.Party) (Seat, bool) {
	var seats []Seat
	if p.IsDevice() && int(p.Circle) < len(l.first)-1 {
		seats = l.devices[l.first[p.Circle]:l.first[p.Circle+1]]
	} else if p == faultnet.Hub(int(p.Slot)) {
		seats = l.hubs
	}
	if p.Slot < 0 || int(p.Slot) >= len(seats) {
		return Seat{}, false
	}
	return seats[p.Slot], true
}

// Parties returns the parties of each of a shard's processes.
func (l *Layout) Parties(shard int) [][]faultnet.Party {
	parties := make([][]faultnet.Party, l.Processes[shard])
	add := func(seat Seat, p faultnet.Party) {
		if int(seat.Shard) == shard {
			parties[seat.Process] = append(parties[seat.Process], p)
		}
	}
	for i, seat := range l.hubs {
		add(seat, faultnet.Hub(i))
	}
	for circle := range len(l.first) - 1 {
		for slot, seat := range l.devices[l.first[circle]:l.first[circle+1]] {
			add(seat, faultnet.Device(circle, slot))
		}
	}
	return parties
}
