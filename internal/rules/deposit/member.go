package deposit

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// A Member is what a device knows of another by way of depots. It is saved with the index, as
// the other's report is.
//
// No clock or counter can order the reports of a disk that is put back from a backup. So a label
// counts only if it quotes the reader's nonce, or goes on with the run that last did. The reader
// renews the nonce when it takes the word of a new run, and when the two meet.
type Member struct {
	Asks
	// Before has the versions of its first fill, which stays between members unless it is cut short.
	Before causal.Set
	// Hearsay is the part of its report's content that rests on labels alone.
	Hearsay causal.Set

	nonce  copies.Nonce
	quotes [2]copies.Nonce
	// quoted is the time of the label whose nonce it quotes. It is not saved.
	quoted int64
	// run is the one whose word was last taken. count and noted are those of its last label and note.
	run, count, noted uint64
	// time is that of its last word, by its own clock. It only decides what is worth depositing.
	time int64
	// forgotten is set while its report is known to say too little.
	forgotten bool
	// guess, if not nil, is its report as labels that did not count would have it.
	guess *copies.Report
	// most, if not nil, is what a note that did not count has said, with the labels since. It is not
	// saved, since the note is read again.
	most *copies.Report
}

// Greeting returns what a label says to the member.
func (m *Member) Greeting(to circle.DeviceID) Greeting { return Greeting{to, m.nonce, m.quotes} }

// Meet is called as a flow begins, with a fresh nonce. No earlier label counts from then on.
func (m *Member) Meet(nonce copies.Nonce) {
	m.nonce, m.run, m.guess, m.Envelopes, m.Content, m.First = nonce, 0, nil, nil, nil, nil
	m.forgotten, m.CutShort = false, false
}

// Reported is called once the member has told all that it has in a flow.
func (m *Member) Reported() { m.Hearsay, m.most = nil, nil }

// Forget is called when the member's copies have been struck from its report, until it tells of them
// again. The synced contents that it may have are meanwhile deposited for it only if a command waits for them.
func (m *Member) Forget(nonce copies.Nonce, mayHave causal.Set) {
	m.Meet(nonce)
	m.forgotten, m.Before = true, m.Before.Union(mayHave)
}

// MayHave returns those contents, until it has told of them.
func (m *Member) MayHave() causal.Set {
	if !m.forgotten {
		return nil
	}
	return m.Before
}

// Greeted takes the nonce and the time that the member has given in a flow.
func (m *Member) Greeted(nonce copies.Nonce, time int64) { m.quotes[0], m.time = nonce, time }

// Hear applies to the member's report those of its labels that count. They are taken together, since
// several runs may have quoted one nonce. fresh takes the place of that one if it is spent.
func (m *Member) Hear(self circle.DeviceID, report *copies.Report, labels []*Label, fresh copies.Nonce) {
	slices.SortStableFunc(labels, func(a, b *Label) int { return cmp.Compare(a.Time, b.Time) })
	nonce, direct := m.nonce, report.Content.Minus(m.Hearsay)
	for _, l := range labels {
		i := slices.IndexFunc(l.Greetings, func(g Greeting) bool { return g.To == self })
		if i >= 0 && m.hasLaterNonce(l) {
			m.quotes[1], m.quoted = l.Greetings[i].Nonce, l.Time
		}
		if i >= 0 && l.Run != m.run && slices.Contains(l.Greetings[i].Quotes[:], nonce) {
			m.nonce, m.run, m.count, m.noted = fresh, l.Run, 0, 0
		}
		switch {
		case i >= 0 && l.Run == m.run:
			m.believe(report, l)
		case i >= 0 && l.Time > m.time, len(report.Headers) == 0:
			if m.apply(m.guessing(report), l); l.Report != nil {
				m.most = new(copies.Report)
			}
			if m.most != nil {
				m.apply(m.most, l)
			}
		}
	}
	m.Hearsay = report.Content.Minus(direct)
}

// hasLaterNonce reports whether a label's nonce is the one to quote. A parcel that stays for a third member
// is read again at each start, and after the note, long after its nonce was spent.
func (m *Member) hasLaterNonce(l *Label) bool {
	if l.Run == m.run {
		return l.Count > m.count && (l.Report != nil || l.Time > m.quoted)
	}
	return l.Report != nil || l.Time > max(m.time, m.quoted)
}

// believe takes a label of the run that counts, unless a later one has said more.
func (m *Member) believe(report *copies.Report, l *Label) {
	if l.Count <= m.noted || l.Report != nil && l.Count < m.count {
		return
	} else if l.Report != nil {
		m.noted, m.guess, m.most, m.forgotten = l.Count, nil, nil, false
	}
	for _, other := range [...]*copies.Report{m.guess, m.most} {
		if other != nil {
			m.apply(other, l)
		}
	}
	m.count, m.time = max(m.count, l.Count), l.Time
	m.apply(report, l)
}

func (m *Member) apply(report *copies.Report, l *Label) {
	if l.Report != nil {
		report.Apply(&l.Report.News) // A label is far smaller than the most that a report may have.
		m.Asks = l.Report.Asks
		return
	}
	report.Headers.AddAll(l.Tips.Dots())
	report.Content.AddAll(l.Whole)
	report.Blocked = report.Blocked.Minus(l.Whole).Union(l.Blocked)
}

func (m *Member) guessing(report *copies.Report) *copies.Report {
	if m.guess == nil {
		m.guess = &copies.Report{Headers: slices.Clone(report.Headers), Content: slices.Clone(report.Content)}
	}
	return m.guess
}

// Stored is called when a depot says that the member has stored a parcel. That spares it a second deposit, and is no copy.
func (m *Member) Stored(report *copies.Report, l *Label) {
	if has := m.Likely(report); !has.Headers.Includes(l.Dots) || !has.Content.Includes(l.Whole) {
		m.guessing(report).Headers.AddAll(l.Dots)
		m.guess.Content.AddAll(l.Whole)
	}
}

// Likely returns the best guess at what the member has. It is no ground for counting copies.
func (m *Member) Likely(report *copies.Report) *copies.Report { return cmp.Or(m.guess, report) }

// Surely returns the part of the member's report that no later note of its own denies, be it one that
// did not count or one that has yet to be heard. It takes a nonce to gain a copy, and none to lose one.
func (m *Member) Surely(report *copies.Report, unheard []*Label) *copies.Report {
	sure := *report
	within := func(headers, content causal.Set) {
		sure.Headers, sure.Content = sure.Headers.Intersect(headers), sure.Content.Intersect(content)
		sure.Firm = sure.Firm.Intersect(headers)
	}
	if m.most != nil {
		within(m.most.Headers, m.most.Content)
	}
	for _, l := range unheard {
		if l.Report != nil && l.Time > m.time {
			within(l.Report.Tips.Dots(), l.Report.Gained)
		}
	}
	return &sure
}

// Append encodes m.
func (m *Member) Append(b []byte) []byte {
	b = causal.AppendSet(causal.AppendSet(m.Asks.Append(b), m.Before), m.Hearsay)
	b = binary.BigEndian.AppendUint64(append(b, slices.Concat(m.nonce[:], m.quotes[0][:], m.quotes[1][:])...), m.run)
	b = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(b, m.count), m.noted), m.time)
	if b = compact.AppendFlags(b, m.forgotten); m.guess != nil {
		b = causal.AppendSet(causal.AppendSet(b, m.guess.Headers), m.guess.Content)
	}
	return b
}

// LoadMember decodes what Append wrote.
func LoadMember(b []byte) *Member {
	r := compact.NewReader(b)
	m := &Member{
		Asks: readAsks(r), Before: causal.ReadSet(r), Hearsay: causal.ReadSet(r),
		nonce: readNonce(r), quotes: [2]copies.Nonce{readNonce(r), readNonce(r)},
		run: r.Uint64(), count: r.Uvarint(), noted: r.Uvarint(), time: r.Varint(),
	}
	if r.Flags(&m.forgotten); r.More() {
		m.guess = &copies.Report{Headers: causal.ReadSet(r), Content: causal.ReadSet(r)}
	}
	return m
}
