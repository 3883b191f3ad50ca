package copies

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// Two devices that meet trust nothing from before, which is why an old, empty or
// cloned disk needs no special case. Each sends Digests of its report, in buckets
// by chain. The other takes over the buckets that it can match, and asks for the
// rest. From then on each sends News of what changes.

const buckets = 32

func bucketOf(c causal.ChainID) int { return int(c[0]) * buckets / 256 }

// bounds returns the part of a sorted list that lies in a bucket.
func bounds(n, bucket int, chain func(int) causal.ChainID) (from, to int) {
	return sort.Search(n, func(i int) bool { return bucketOf(chain(i)) >= bucket }),
		sort.Search(n, func(i int) bool { return bucketOf(chain(i)) > bucket })
}

func tipsIn(f causal.Frontier, bucket int) causal.Frontier {
	from, to := bounds(len(f), bucket, func(i int) causal.ChainID { return f[i].Chain })
	return f[from:to]
}

func spansIn(s causal.Set, bucket int) causal.Set {
	from, to := bounds(len(s), bucket, func(i int) causal.ChainID { return s[i].Chain })
	return s[from:to]
}

func setBucket(s *causal.Set, bucket int, to causal.Set) {
	from, end := bounds(len(*s), bucket, func(i int) causal.ChainID { return (*s)[i].Chain })
	*s = slices.Replace(*s, from, end, to...)
}

type digest [12]byte

// digestOf is zero for an empty list.
func digestOf(encoded []byte) (d digest) {
	if len(encoded) > 1 {
		sum := sha256.Sum256(encoded)
		d = digest(sum[:])
	}
	return d
}

// contentDigest sums up a bucket's copies, and which of them are blocked.
func contentDigest(content, blocked causal.Set, bucket int) digest {
	b := causal.AppendSet(nil, spansIn(content, bucket))
	if some := spansIn(blocked, bucket); len(some) > 0 {
		b = causal.AppendSet(b, some)
	}
	return digestOf(b)
}

// Digests sums up a report.
type Digests struct{ tips, content, firm [buckets]digest }

// Digests sums up this device's report.
func (b *Book) Digests() *Digests {
	d := new(Digests)
	for i := range buckets {
		d.tips[i] = digestOf(causal.AppendFrontier(nil, tipsIn(b.Frontier, i)))
		d.content[i] = contentDigest(b.Content, b.Blocked, i)
		d.firm[i] = digestOf(causal.AppendSet(nil, spansIn(b.Firm, i)))
	}
	return d
}

// Append encodes d, leaving out its empty buckets.
func (d *Digests) Append(b []byte) []byte {
	for _, list := range [...]*[buckets]digest{&d.tips, &d.content, &d.firm} {
		start := len(b)
		b = append(b, 0, 0, 0, 0)
		var present uint32
		for i, sum := range list {
			if sum != (digest{}) {
				b, present = append(b, sum[:]...), present|1<<i
			}
		}
		binary.BigEndian.PutUint32(b[start:], present)
	}
	return b
}

// ReadDigests decodes Digests.
func ReadDigests(r *compact.Reader) *Digests {
	d := new(Digests)
	for _, list := range [...]*[buckets]digest{&d.tips, &d.content, &d.firm} {
		present := binary.BigEndian.Uint32(r.Fixed(4))
		for i := range list {
			if present&(1<<i) != 0 {
				list[i] = digest(r.Fixed(len(digest{})))
			}
		}
	}
	return d
}

// Ask names buckets, by a bit for each.
type Ask struct{ Tips, Content, Firm uint32 }

// Append encodes a.
func (a Ask) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(a.Tips)), uint64(a.Content)), uint64(a.Firm))
}

// ReadAsk decodes an Ask.
func ReadAsk(r *compact.Reader) Ask {
	return Ask{uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(math.MaxUint32))}
}

// Compare brings a peer's report up to date as far as its digests allow, and
// returns the buckets that it must still send.
func (b *Book) Compare(p *Report, theirs *Digests) (ask Ask) {
	ours := b.Digests()
	for i := range buckets {
		switch theirs.tips[i] {
		case digest{}:
			setBucket(&p.Headers, i, nil)
		case ours.tips[i]:
			setBucket(&p.Headers, i, tipsIn(b.Frontier, i).Dots())
		default:
			ask.Tips |= 1 << i
		}
		switch content := theirs.content[i]; {
		case content == digest{}:
			setBucket(&p.Content, i, nil)
			setBucket(&p.Blocked, i, nil)
		case ask.Tips&(1<<i) != 0: // Equal dots may be of two branches of a fork.
			ask.Content |= 1 << i
		case content == ours.content[i]:
			setBucket(&p.Content, i, spansIn(b.Content, i))
			setBucket(&p.Blocked, i, spansIn(b.Blocked, i))
		case content == contentDigest(p.Content, p.Blocked, i):
		default:
			// A header can count as a copy, and the answer may yet say that it is blocked.
			setBucket(&p.Blocked, i, spansIn(p.Headers, i).Minus(spansIn(p.Content, i)).Union(spansIn(p.Blocked, i)))
			ask.Content |= 1 << i
		}
		switch firm := theirs.firm[i]; {
		case firm == digest{}:
			setBucket(&p.Firm, i, nil)
		case ask.Tips&(1<<i) == 0 && firm == ours.firm[i]:
			setBucket(&p.Firm, i, spansIn(b.Firm, i))
		default:
			ask.Firm |= 1 << i
		}
	}
	p.asked = ask.Content
	return ask
}

// News is a change to a report. Its parts take effect in order.
type News struct {
	// Cleared are the buckets that start again from nothing.
	Cleared      Ask
	Tips         causal.Frontier
	Lost, Gained causal.Set
	Firm         causal.Set
	// Blocked has those of Lost and Gained that are. A version is told again when it no longer is.
	Blocked causal.Set
}

// Append encodes n.
func (n *News) Append(b []byte) []byte {
	b = causal.AppendFrontier(n.Cleared.Append(b), n.Tips)
	for _, set := range [...]causal.Set{n.Lost, n.Gained, n.Firm, n.Blocked} {
		b = causal.AppendSet(b, set)
	}
	return b
}

// ReadNews decodes News.
func ReadNews(r *compact.Reader) News {
	n := News{ReadAsk(r), causal.ReadFrontier(r), causal.ReadSet(r), causal.ReadSet(r), causal.ReadSet(r), causal.ReadSet(r)}
	if len(n.Tips) > most {
		r.Fail()
	}
	return n
}

// most bounds the tips of one News, and about as many spans go in one.
const most = 8192

// maxReport bounds the memory that a peer can make this device spend on it.
const maxReport = 80 << 20

// Apply takes in news from the peer. It reports false if the report has grown
// past any honest size.
func (p *Report) Apply(n *News) bool {
	for i := range buckets {
		if n.Cleared.Tips&(1<<i) != 0 {
			setBucket(&p.Headers, i, nil)
		}
		if n.Cleared.Content&(1<<i) != 0 {
			setBucket(&p.Content, i, nil)
			setBucket(&p.Blocked, i, nil)
		}
		if n.Cleared.Firm&(1<<i) != 0 {
			setBucket(&p.Firm, i, nil)
		}
		// News can overtake the answer. Its tips then cover earlier headers, which may be blocked.
		if p.asked&^n.Cleared.Content&(1<<i) != 0 {
			p.Blocked.AddAll(tipsIn(n.Tips, i).Dots().Minus(p.Headers))
		}
	}
	p.asked &^= n.Cleared.Content
	beyond := n.Tips.Beyond()
	p.Headers.RemoveAll(beyond)
	p.Content.RemoveAll(beyond)
	p.Headers.AddAll(n.Tips.Dots())
	p.Content.RemoveAll(n.Lost)
	p.Content.AddAll(n.Gained)
	if len(p.Blocked)+len(n.Blocked) > 0 {
		p.Blocked = p.Blocked.Minus(n.Lost).Minus(n.Gained).Union(n.Blocked)
	}
	p.Firm.AddAll(n.Firm)
	return p.Headers.Size()+p.Content.Size()+p.Blocked.Size()+p.Firm.Size() <= maxReport
}

// Untold is what one peer has yet to be told of this device's report. It says only
// where to look, so the news is that of the moment when it is sent.
type Untold struct {
	cleared Ask
	chains  causal.Set // by their first dots
	dots    causal.Set
	firm    causal.Set
}

// Empty reports whether there is nothing to tell.
func (u *Untold) Empty() bool {
	return u.cleared == Ask{} && len(u.chains)+len(u.dots)+len(u.firm) == 0
}

// Note adds chains whose tips have changed, and versions that were gained or lost.
func (u *Untold) Note(tips []causal.Tip, dots causal.Set) {
	var chains causal.Set
	for _, t := range tips {
		chains.Add(causal.Dot{Chain: t.Chain, Seq: 1})
	}
	u.chains.AddAll(chains)
	u.dots.AddAll(dots)
}

// NoteFirm adds versions that have become firm.
func (u *Untold) NoteFirm(dots causal.Set) { u.firm.AddAll(dots) }

// Answer adds the whole of the buckets that the peer has asked for.
func (b *Book) Answer(u *Untold, ask Ask) {
	u.cleared = ask
	for i := range buckets {
		if ask.Tips&(1<<i) != 0 {
			u.Note(tipsIn(b.Frontier, i), nil)
		}
		if ask.Content&(1<<i) != 0 {
			u.Note(nil, spansIn(b.Content, i).Union(spansIn(b.Blocked, i)))
		}
		if ask.Firm&(1<<i) != 0 {
			u.NoteFirm(spansIn(b.Firm, i))
		}
	}
}

// Tell returns as much news as fits a frame. Content is told only after the tips,
// since a version is no copy without its header.
func (b *Book) Tell(u *Untold) (n News) {
	n.Cleared, u.cleared = u.cleared, Ask{}
	chains := u.chains[:min(len(u.chains), most)]
	for _, c := range chains {
		n.Tips = append(n.Tips, b.Frontier.Tip(c.Chain))
	}
	if u.chains = u.chains[len(chains):]; len(u.chains) == 0 {
		b.tellContent(u, &n)
	}
	if len(u.dots) > 0 && (len(n.Tips) > 0 || n.Cleared.Content != 0) {
		n.Blocked = n.Blocked.Union(b.blockedAhead(u))
	}
	return n
}

// blockedAhead returns what is blocked and has yet to be told. A header can count as a copy, so that must
// not wait for a later frame. If it is scattered, all between counts as blocked until it has been told.
func (b *Book) blockedAhead(u *Untold) causal.Set {
	blocked := u.dots.Intersect(b.Blocked)
	if blocked.CountSpans() <= most {
		return blocked
	}
	var hull causal.Set
	for _, part := range blocked {
		hull.AddSpan(causal.Span{Chain: part.Chain, From: causal.Set{part}.First().Seq, To: part.Last().Seq})
	}
	u.dots = u.dots.Union(hull)
	return hull
}

func (b *Book) tellContent(u *Untold, n *News) {
	count := 0
	for spans := 0; count < len(u.dots) && spans < most; count++ {
		gained, lost := u.dots[count:count+1].Intersect(b.Content), u.dots[count:count+1].Minus(b.Content)
		blocked := u.dots[count : count+1].Intersect(b.Blocked)
		n.Gained, n.Lost, n.Blocked = append(n.Gained, gained...), append(n.Lost, lost...), append(n.Blocked, blocked...)
		spans += gained.CountSpans() + lost.CountSpans() + blocked.CountSpans()
	}
	if u.chains, u.dots = nil, u.dots[count:]; len(u.dots) == 0 {
		u.dots = nil
	}
	told := u.firm.Head(most)
	n.Firm, u.firm = told.Intersect(b.Firm), u.firm.Minus(told)
}
