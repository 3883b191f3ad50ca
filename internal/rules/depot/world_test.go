package depot

import (
	"reflect"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/parcel"
	"lockbox/test/parceltest"
)

type failer interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
}

type world struct {
	failer
	*parceltest.Circle
	now     time.Time
	a, b, c *parceltest.Member
	runs    uint64
}

func newWorld(t testing.TB) (*world, *Memory) {
	w := &world{failer: t, Circle: parceltest.NewCircle(3), now: time.Unix(1e9, 0)}
	w.a, w.b, w.c = w.Members[0], w.Members[1], w.Members[2]
	return w, w.depot()
}

func (w *world) depot() *Memory {
	w.runs++
	return NewMemory(w.runs, w.Log, func() time.Time { return w.now })
}

// restart also checks that what was stored gives the same book.
func (w *world) restart(m *Memory) *Memory {
	w.Helper()
	w.runs++
	next := m.Copy(w.runs)
	old, loaded := m.book, next.book
	if !reflect.DeepEqual(old.Snapshot(), loaded.Snapshot()) || old.used != loaded.used || old.weight != loaded.weight || old.seq != loaded.seq || old.stranded != loaded.stranded {
		w.Fatalf("used, weight and seq were %d, %d, %d, and are %d, %d, %d", old.used, old.weight, old.seq, loaded.used, loaded.weight, loaded.seq)
	}
	var stored int64
	for _, data := range m.blobs {
		stored += int64(len(data))
	}
	if stored != old.used {
		w.Fatalf("%d bytes are stored, and %d counted", stored, old.used)
	}
	w.checkRooms(old)
	w.checkRooms(loaded)
	return next
}

func (w *world) evict(member *parceltest.Member, depots ...*Memory) {
	w.Evict(member)
	for _, m := range depots {
		m.SetLog(w.Log)
	}
}

// A caller is a member on one connection, with what the listings have told it.
type caller struct {
	*parceltest.Member
	w       *world
	conn    *Conn
	codec   parcel.Codec
	held    map[parcel.ID]parcel.Entry
	cursor  parcel.Cursor
	last    *parcel.Listing
	resets  int
	entries int
}

func (w *world) call(m *Memory, member *parceltest.Member) *caller {
	c, _ := w.greet(m, member, &parcel.Hello{Epoch: w.Log.Epoch()})
	return c
}

func (w *world) greet(m *Memory, member *parceltest.Member, hello parcel.Frame) (*caller, []parcel.Frame) {
	c := &caller{Member: member, w: w, conn: m.Connect(member.ID), held: map[parcel.ID]parcel.Entry{}}
	return c, c.say(hello)
}

// say returns the answers that are no listings.
func (c *caller) say(frames ...parcel.Frame) (answers []parcel.Frame) {
	for _, f := range frames {
		c.conn.Push(c.codec.Append(nil, f))
	}
	for b := c.conn.Pull(); b != nil; b = c.conn.Pull() {
		f := must.Get(c.codec.Parse(b))
		l, ok := f.(*parcel.Listing)
		if !ok {
			answers = append(answers, f)
			continue
		}
		c.cursor, c.last = l.Cursor, l
		if l.Reset {
			c.resets++
			clear(c.held)
		}
		for _, e := range l.Entries {
			c.entries++
			if c.held[e.ID] = e; e.Gone {
				delete(c.held, e.ID)
			}
		}
	}
	return answers
}

func codeOf(answers []parcel.Frame) parcel.Code {
	if r, ok := answers[len(answers)-1].(*parcel.Refusal); ok {
		return r.Code
	}
	return 0
}

func (c *caller) try(s *parcel.Sealed, chunks ...*parcel.Chunk) parcel.Code {
	for _, chunk := range chunks {
		c.say(chunk)
	}
	return codeOf(c.say(s.Frames()...))
}

func (c *caller) put(s *parcel.Sealed, chunks ...*parcel.Chunk) parcel.ID {
	c.w.Helper()
	if code := c.try(s, chunks...); code != 0 {
		c.w.Fatal(code)
	}
	return s.ID
}

func (c *caller) save(chunks ...*parcel.Chunk) parcel.ID {
	c.w.Helper()
	return c.put(c.Save(chunks...), chunks...)
}

func (c *caller) release(id parcel.ID, v parcel.Verdict) { c.say(parcel.NewRelease(c.Key, id, v)) }

func (w *world) holds(m *Memory, want ...parcel.ID) {
	w.Helper()
	got := map[parcel.ID]bool{}
	for _, s := range m.Parcels() {
		got[s.ID] = true
	}
	for _, id := range want {
		if !got[id] {
			w.Fatalf("the depot lacks %v", id)
		}
	}
	if len(got) != len(want) {
		w.Fatalf("the depot holds %v, want %v", got, want)
	}
	w.restart(m)
}
