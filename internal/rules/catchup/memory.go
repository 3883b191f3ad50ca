package catchup

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Memory is what a Machine keeps from one run to the next. The zero Memory is that of a store of
// which nothing is known.
type Memory struct {
	// Filled is false for a store that is known to be empty, erased or old.
	Filled bool
	// Joined says that the store is a new device's, which has yet to be filled and has lost nothing.
	Joined bool
	// Complete says that the Memory is as old as the store, so that it knows of every commit.
	Complete bool
	// Replaced says that what is Gone went with a whole store, which was erased or put back from a backup.
	Replaced bool

	// These name the headers that have been durable here. Shared has those that were on another
	// member too, or here in a circle of one. Saved has the device's own that no checkpoint
	// covers, and Received the rest.
	Shared, Saved, Received causal.Set
	// Firm has those of the shared that were firm. A member can have a header without having heard that.
	Firm causal.Set
	// Gone has the headers that a start has missed, and that have not come back.
	Gone causal.Set
	// Mended has those that are not to be missed: they have been said again, or their loss has been told.
	Mended causal.Set
	// Before has the shared headers as of each time that the store was found to lack some. Programs
	// here may have read any of those versions, or one that followed it, until it has been regained.
	Before causal.Set
	// Forfeits has the versions that are lost along with their names, and that no member is asked for any more, until that is told.
	Forfeits causal.Set
	// Untold has the saves whose content was lost here before they were synced, until that is told.
	Untold causal.Set

	// Erased and Unsure have the doubts of doubt.go. One that has ended stays until the index has
	// been saved, since only that has what ended it.
	Erased, Unsure causal.Set
	// Unreported says that the saved index may lack the reports by which the unsure are judged.
	Unreported bool
	// Overcount says that the saved index counts a second copy which a member has said is gone.
	Overcount bool

	Answers Answers
	Carried Carried
	Lone    Lone
}

// Answers is what members have said to the questions that are still open.
type Answers struct {
	// Epoch, and Covered, which counts the dots under checkpoints, say what the questions were.
	Epoch   circle.Epoch
	Covered int
	// Spent has the members that have supplied all that they could.
	Spent []circle.DeviceID
	// Vouched has the missing versions that some member has all there is of.
	Vouched causal.Set
	Denials []Denial
	// Serial, unless zero, is that of the Question which puts them to the members that are not met.
	Serial uint64
}

// A Denial has the versions whose content a member has said twice that it lacks.
type Denial struct {
	By       circle.DeviceID
	Versions causal.Set
}

func (m *Memory) flags() []*bool {
	return []*bool{
		&m.Filled, &m.Joined, &m.Complete, &m.Replaced, &m.Unreported, &m.Overcount, &m.Lone.Alone, &m.Lone.Restored,
	}
}

func (m *Memory) sets() []*causal.Set {
	return []*causal.Set{
		&m.Shared, &m.Saved, &m.Received, &m.Firm, &m.Gone, &m.Mended, &m.Before, &m.Forfeits, &m.Untold,
		&m.Erased, &m.Unsure, &m.Lone.Backup, &m.Lone.Withheld, &m.Answers.Vouched,
	}
}

// Append encodes m.
func (m *Memory) Append(b []byte) []byte {
	var flags []bool
	for _, flag := range m.flags() {
		flags = append(flags, *flag)
	}
	b = compact.AppendFlags(b, flags...)
	for _, set := range m.sets() {
		b = causal.AppendSet(b, *set)
	}
	b = binary.AppendUvarint(b, uint64(m.Lone.Forks))
	b = AppendQuestions(append(b, m.Carried.Epoch[:]...), m.Carried.Questions)
	a := &m.Answers
	b = binary.AppendUvarint(append(b, a.Epoch[:]...), uint64(a.Covered))
	b = compact.AppendList(binary.AppendUvarint(b, a.Serial), a.Spent, appendID)
	return compact.AppendList(b, a.Denials, func(b []byte, d Denial) []byte {
		return causal.AppendSet(appendID(b, d.By), d.Versions)
	})
}

// ReadMemory decodes a Memory.
func ReadMemory(r *compact.Reader) (m Memory) {
	r.Flags(m.flags()...)
	for _, set := range m.sets() {
		*set = causal.ReadSet(r)
	}
	m.Lone.Forks = int(r.UpTo(math.MaxInt))
	m.Carried = Carried{circle.Epoch(r.Fixed(len(circle.Epoch{}))), ReadQuestions(r)}
	a := &m.Answers
	a.Epoch = circle.Epoch(r.Fixed(len(a.Epoch)))
	a.Covered = int(r.UpTo(math.MaxInt))
	a.Serial = r.Uvarint()
	a.Spent = compact.ReadList(r, readID)
	a.Denials = compact.ReadList(r, func(r *compact.Reader) Denial { return Denial{readID(r), causal.ReadSet(r)} })
	return m
}

func appendID(b []byte, id circle.DeviceID) []byte { return append(b, id[:]...) }

func readID(r *compact.Reader) circle.DeviceID {
	return circle.DeviceID(r.Fixed(len(circle.DeviceID{})))
}

// Overtaken adds what a later Memory of the same store knew. The store is then older than its home.
func (m *Memory) Overtaken(later Memory) {
	theirs := later.sets()
	for i, set := range m.sets() {
		*set = set.Union(*theirs[i])
	}
	m.Filled = m.Filled && later.Filled
	m.Joined = m.Joined && later.Joined
	m.Replaced, m.Unreported = true, true
	m.Overcount = m.Overcount || later.Overcount
	m.Lone.Restored = m.Lone.Restored || later.Lone.Restored
	m.Answers, m.Carried = Answers{}, Carried{}
}
