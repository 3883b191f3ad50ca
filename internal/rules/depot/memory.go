package depot

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// Memory is one circle's depot with no disk or network, for tests and the
// simulator. All that it takes is at once durable. It is safe for concurrent use.
type Memory struct {
	// Changed, if set before any use, is called when a Conn may have a frame to pull.
	Changed func()

	mu    sync.Mutex
	clock func() time.Time
	log   *circle.Log
	quota int64
	// inventories is the quota for those.
	inventories int64
	book        *Book
	pages       Pages
	blobs       map[Place][]byte
	packs       uint64
}

// NewMemory returns an empty depot with the default quota. See NewBook for the run.
func NewMemory(run uint64, log *circle.Log, clock func() time.Time) *Memory {
	return &Memory{clock: clock, log: log, quota: DefaultQuota, book: NewBook(run), blobs: map[Place][]byte{}}
}

// Copy returns the depot that would start, in a new run, from a copy of this one's disk.
func (m *Memory) Copy(run uint64) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	book := must.Get(Load(run, m.pages))
	return &Memory{clock: m.clock, log: m.log, quota: m.quota, inventories: m.inventories, book: book, pages: book.Snapshot(), blobs: maps.Clone(m.blobs), packs: m.packs}
}

func (m *Memory) use(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.book.Inventories = m.inventories
	m.book.Follow(m.log, m.quota, m.clock())
	f()
	m.book.Follow(m.log, m.quota, m.clock())
	changes := m.book.Changes()
	m.pages.Append(changes.Pages)
	for _, p := range changes.Freed {
		delete(m.blobs, p)
	}
}

func (m *Memory) change(f func()) {
	if m.use(f); m.Changed != nil {
		m.Changed()
	}
}

func (m *Memory) put(data []byte) Place {
	m.packs++
	p := PlaceAt(m.packs, 0, data)
	m.blobs[p] = slices.Clone(data)
	return p
}

// SetLog is the hub's hearing of new records.
func (m *Memory) SetLog(log *circle.Log) {
	m.change(func() {
		m.log = log
		Erase(m.pages.Slips, Ended(log))
	})
}

// SetQuota sets the bytes that the circle may hold. Zero turns deposits off.
func (m *Memory) SetQuota(quota int64) { m.change(func() { m.quota = quota }) }

// SetInventories sets the quota for their content, which at first is none.
func (m *Memory) SetInventories(quota int64) { m.change(func() { m.inventories = quota }) }

// Tend lets go of what has had its time.
func (m *Memory) Tend() { m.change(func() { m.book.Tend() }) }

// Lose destroys the stored parcels and chunks that lost picks, and has the depot notice.
func (m *Memory) Lose(lost func(data []byte) bool) {
	m.change(func() {
		m.book.Move(func(p Place) Place {
			if lost(m.blobs[p]) {
				return Place{}
			}
			return p
		})
	})
}

// Summary counts what is held.
func (m *Memory) Summary() (s Summary) {
	m.use(func() { s = m.book.Summary() })
	return s
}

// Holders returns the tenures of which any part of a slip is stored.
func (m *Memory) Holders() (tenures []Tenure) {
	m.use(func() { tenures = Holders(m.pages.Slips) })
	return tenures
}

// Parcels returns those that can be collected, with all their slips, as a hub that lies could hand them out.
func (m *Memory) Parcels() (all []*parcel.Sealed) {
	m.use(func() {
		for _, e := range m.book.changed.Scan {
			if s := e.sealed(); !e.gone {
				s.Data = m.blobs[e.place]
				all = append(all, s)
			}
		}
	})
	return all
}

// A Conn is a connection to a Memory. One that is no longer wanted needs no closing.
type Conn struct {
	memory *Memory
	party  Party
	codec  parcel.Codec
	out    []Output
}

// Connect opens one lane for a device.
func (m *Memory) Connect(device circle.DeviceID) *Conn { return &Conn{memory: m, party: Serve(device)} }

// Push hands the depot a frame.
func (c *Conn) Push(frame []byte) {
	frame = slices.Clone(frame)
	defer clear(frame) // A hub reuses its buffer, so nothing may keep a part of it.
	c.memory.change(func() { c.party.Receive(c.memory.book, Read(&c.codec, frame), c.memory.put) })
}

// Pull returns the depot's next frame, or nil if it has none for now.
func (c *Conn) Pull() (frame []byte) {
	c.memory.use(func() {
		if len(c.out) == 0 {
			c.out = c.party.Next(c.memory.book)
		}
		if len(c.out) > 0 {
			if o := &c.out[0]; !o.Place.lost() {
				o.Fill(c.memory.blobs[o.Place])
			}
			frame, c.out = c.codec.Append(nil, c.out[0].Frame), c.out[1:]
		}
	})
	return frame
}

// Over reports whether the depot has hung up.
func (c *Conn) Over() (over bool) {
	c.memory.use(func() { over = c.party.Over() })
	return over
}

// CollectFrom is a whole visit to another keeper. It returns the code of its Done.
func (m *Memory) CollectFrom(other *Memory, bulk bool) parcel.Code {
	collector := Collect(parcel.Cursor{}, bulk)
	ours, theirs := &Conn{memory: m, party: collector}, &Conn{memory: other, party: ServeKeeper(0)}
	for !collector.Over() {
		if frame := ours.Pull(); frame != nil {
			theirs.Push(frame)
		} else {
			ours.Push(theirs.Pull())
		}
	}
	_, code := collector.Result()
	return code
}
