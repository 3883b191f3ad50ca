package uplink

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
)

// line is a link of some round trip and rate. With no round trip it knows nothing.
type line struct {
	trip   time.Duration
	mbit   int
	silent bool
	limit  int
}

func (*line) Wake(lane.Lane) {}
func (l *line) Silent() bool { return l.silent }

func (l *line) Rate() int { return l.mbit * 125_000 }

func (l *line) Cap() int { return l.limit }

func (l *line) Expect(n int) time.Duration {
	if l.trip == 0 {
		return 0
	}
	return l.trip + time.Duration(n*8000/l.mbit)
}

// bench plays the scheduler's owner. Its peers are a, b, c and so on.
type bench struct {
	Scheduler
	t     *testing.T
	now   time.Time
	all   []*Peer
	lines []*line
	sizes map[causal.Dot]int64
}

func newBench(t *testing.T, lines ...*line) *bench {
	b := &bench{t: t, now: time.Unix(1e9, 0), lines: lines, sizes: map[causal.Dot]int64{}}
	for i, l := range lines {
		b.all = append(b.all, &Peer{Link: l, Report: &copies.Report{ID: circle.DeviceID{'a' + byte(i)}}, Asked: Idle})
		b.Join(b.all[i])
	}
	return b
}

func three(t *testing.T, mbit int) *bench {
	const ms = time.Millisecond
	return newBench(t, &line{trip: 20 * ms, mbit: mbit}, &line{trip: 30 * ms, mbit: mbit}, &line{trip: 40 * ms, mbit: mbit})
}

func dot(n int) causal.Dot { return causal.Dot{Seq: uint32(n)} }

// save adds the next save, of so many chunks. One of none is tiny.
func (b *bench) save(chunks int, fresh bool) {
	d := dot(len(b.sizes) + 1)
	b.sizes[d] = max(100, int64(chunks)*usualChunk)
	b.Add(Save{Dot: d, Fresh: fresh, Size: b.sizes[d]}, content.ChunkID{1})
}

// frame takes one item for a lane, and describes it, or returns "".
func (b *bench) frame(p *Peer, l lane.Lane) string {
	b.Review(b.now)
	turn := b.Turn(p, l, b.now)
	to := string(p.Report.ID[:1])
	if l == lane.Urgent {
		to = strings.ToUpper(to)
	}
	for _, id := range turn.Route {
		to += string(id[:1])
	}
	if turn.Work == Answer {
		return to + ":answer"
	}
	item, ok := b.Take(p, turn, b.now)
	switch size := b.sizes[item.Dot]; {
	case !ok:
		return ""
	case item.Step == Open && l == lane.Urgent && size > Small:
		b.Enlarge(item.Job)
		return b.frame(p, l)
	case item.Step == Open:
		chunks := make([]Chunk, size/usualChunk)
		for i := range chunks {
			chunks[i] = Chunk{content.ChunkID{byte(item.Dot.Seq)}, usualChunk}
		}
		b.Load(item.Job, chunks)
		return b.frame(p, l)
	case item.Step == Piece:
		return fmt.Sprint(to, ":piece", item.Chunk.ID[0])
	}
	return fmt.Sprint(to, ":", map[Step]string{Header: "header", Whole: "whole", Last: "last"}[item.Step], item.Dot.Seq)
}

// want checks the next frames, or with most 0 all that are left. A frame is its receiver,
// in capitals on the urgent lane, then its route and its item. Repeats are counted.
func (b *bench) want(most int, want string) {
	b.t.Helper()
	var got []string
	last, repeats := "", 0
	for n, moved := 0, true; moved; {
		moved = false
		for _, p := range b.all {
			for l := range lane.Count {
				if most > 0 && n == most {
					break
				} else if f := b.frame(p, l); f == last && f != "" {
					repeats, n, moved = repeats+1, n+1, true
					got[len(got)-1] = fmt.Sprint(f, "*", repeats)
				} else if f != "" {
					got, last, repeats, n, moved = append(got, f), f, 1, n+1, true
				}
			}
		}
	}
	if strings.Join(got, " ") != want {
		b.t.Errorf("sent %q\nwant %q", strings.Join(got, " "), want)
	}
}

func (b *bench) acknowledge(peer int, saves ...int) {
	for _, n := range saves {
		b.all[peer].Report.Headers.Add(dot(n))
		b.all[peer].Report.Content.Add(dot(n))
	}
	b.Acknowledge(b.all[peer], func(causal.Dot) bool { return false }, b.now)
}

func TestASaveOfAnySizeGoesToTheQuickestPeerAlone(t *testing.T) {
	b := three(t, 100)
	b.save(3, true)
	b.want(0, "Abc:piece1*3 Abc:last1")
	b.save(100, true)
	b.want(0, "Abc:header2 abc:piece2*100 abc:last2")
	b.save(1, false)
	b.want(0, "abc:whole3")
}

func TestATinySaveGoesToAll(t *testing.T) {
	b := three(t, 100)
	b.save(0, true)
	b.want(0, "A:whole1 B:whole1 C:whole1")
}

func TestTheFreshGoBeforeTheBacklogAndTheShortBeforeTheLong(t *testing.T) {
	b := three(t, 100)
	b.save(50, false)
	b.save(2, false)
	b.save(10, true)
	b.want(2, "Abc:piece3*2")
	b.save(3, true)
	b.save(0, true)
	b.want(0, "Abc:whole5 Abc:piece4*3 Abc:last4 Abc:piece3*8 Abc:last3 abc:piece2*2 abc:last2 abc:header1 abc:piece1*50 abc:last1")
}

func TestAFileOfTheBacklogGoesWholeIfItFitsAFrame(t *testing.T) {
	for mbit, want := range map[int]string{100: "a:piece1*3 a:last1", 1000: "a:whole1"} {
		b := newBench(t, &line{trip: time.Millisecond, mbit: mbit})
		b.save(3, false)
		b.want(0, want)
	}
}

// Every choice looks at all the saves that have begun, so their number must not grow with an import.
func TestALargeFileThatIsNearlySentBeginsNoMoreOfTheBacklog(t *testing.T) {
	b := newBench(t, &line{})
	b.save(20, false)
	b.want(20, "a:header1 a:piece1*19")
	for range 100 {
		b.save(5, false)
	}
	b.want(7, "a:piece2*5 a:last2 a:piece3")
	if begun := len(b.queue.jobs); begun != 2 {
		t.Errorf("%d saves have begun, want the large one and one small one", begun)
	}
}

func TestAStreamOfSmallSavesDoesNotStarveALargerOne(t *testing.T) {
	b := three(t, 100)
	b.save(4, true)
	b.want(1, "Abc:piece1")
	for range 10 {
		b.save(1, true)
	}
	b.want(7, "Abc:whole2 Abc:whole3 Abc:piece1*3 Abc:last1 Abc:whole4")
}

func TestWhatAFreshSaveFollowsLeavesTheBacklogOnce(t *testing.T) {
	b := three(t, 100)
	b.save(1, false)
	b.save(1, false)
	b.Hasten(Save{Dot: dot(2), Size: usualChunk})
	b.want(0, "Abc:whole2 abc:whole1")
}

func TestPhotosStayOffTheUrgentLaneOfASlowLink(t *testing.T) {
	b := three(t, 1)
	b.save(14, true)
	b.want(2, "abc:piece1*2")
	b.save(0, true)
	b.want(3, "A:whole2 abc:piece1 B:whole2")
}

func TestAnUploadLimitCountsAsASlowLink(t *testing.T) {
	b := newBench(t, &line{limit: 300_000})
	b.save(14, true)
	b.want(2, "a:piece1*2")
	if turn := b.Turn(b.all[0], lane.Bulk, b.now); turn.Budget > usualChunk {
		t.Errorf("a frame may take %d bytes", turn.Budget)
	}
}

func TestFurtherCopiesWaitButForATrickle(t *testing.T) {
	b := three(t, 100)
	b.all[1].Asked = Further
	b.save(100, false)
	b.want(10, "abc:header1 abc:piece1*9")
	b.now = b.now.Add(time.Second)
	if got := b.frame(b.all[0], lane.Bulk) + " " + b.frame(b.all[1], lane.Bulk); got != "abc:piece1 b:answer" {
		t.Errorf("sent %q", got)
	}
	b.want(10, "abc:piece1*10")
}

func TestWhatHasOneCopyIsServedToOnePeerAtATime(t *testing.T) {
	b := three(t, 100)
	b.all[0].Asked, b.all[1].Asked, b.all[2].Asked = Further, Needed, Needed
	b.want(5, "b:answer*5")
	b.lines[1].silent = true
	b.all[1].Asked = Idle
	b.want(5, "c:answer*5")
}

func TestAPeerKeepsItsPlaceWhileItsAnswerIsLeaving(t *testing.T) {
	b := newBench(t, &line{limit: 100_000}, &line{limit: 100_000})
	first := b.all[0]
	first.Asked, b.all[1].Asked = Needed, Needed
	b.want(1, "a:answer")
	b.Sent(first, 260_000, b.now)
	first.Asked, b.now = Idle, b.now.Add(2700*time.Millisecond)
	b.want(1, "")
	if again := b.Review(b.now); again.Sub(b.now) != 2500*time.Millisecond {
		t.Errorf("the other is looked at again after %v", again.Sub(b.now))
	}
	b.now = b.now.Add(2500 * time.Millisecond)
	b.want(1, "b:answer")
}

func TestAPeerThatAsksForAnAwaitedSaveKeepsItsPlaceToo(t *testing.T) {
	for i, frames := range [][2]string{{"a:answer", "b:answer"}, {"b:answer", "a:answer"}} {
		b := newBench(t, &line{limit: 100_000}, &line{limit: 100_000})
		first, other := b.all[i], b.all[1-i]
		first.Asked, other.Asked = Awaited, Needed
		b.want(1, frames[0])
		b.Sent(first, 50_000, b.now)
		b.Sent(other, 100_000, b.now) // a trickle
		first.Asked, b.now = Idle, b.now.Add(1500*time.Millisecond)
		b.want(1, "")
		b.now = b.now.Add(500 * time.Millisecond)
		b.want(1, frames[1])
	}
}

func TestASilentPeerIsReplacedAndGoesLast(t *testing.T) {
	b := three(t, 100)
	b.save(2, true)
	b.want(0, "Abc:piece1*2 Abc:last1")
	b.lines[0].silent = true
	b.want(0, "Bca:piece1*2 Bca:last1")
	b.acknowledge(1, 1)
	b.now = b.now.Add(time.Minute)
	b.want(0, "")
}

func TestASaveLeavesAPathThatTurnsOutSlow(t *testing.T) {
	b := three(t, 100)
	b.save(3, true)
	b.want(1, "Abc:piece1")
	b.lines[0].mbit = 1
	b.want(0, "Bca:piece1*3 Bca:last1")
}

func TestOldLagDoesNotHoldASaveBackFromTheSecondPeer(t *testing.T) {
	b := newBench(t, &line{}, &line{})
	b.all[0].lag, b.all[1].lag = 330*time.Millisecond, 340*time.Millisecond
	b.save(1, true)
	b.want(0, "Ab:whole1")
	b.now = b.now.Add(110 * time.Millisecond)
	b.want(0, "Ba:whole1")
}

func TestALargeSaveThatLosesItsPeerIsNotSentAgainUnasked(t *testing.T) {
	b := three(t, 100)
	b.save(100, true)
	b.want(51, "Abc:header1 abc:piece1*50")
	b.Leave(b.all[0])
	b.all = b.all[1:]
	b.want(0, "Bc:header1 bc:last1")
}

func TestAPeerThatHasRefusedIsNotChosenOverOneThatHasLongOwedAnAnswer(t *testing.T) {
	b := newBench(t, &line{}, &line{})
	b.save(0, true)
	b.want(0, "A:whole1 B:whole1")
	b.acknowledge(0, 1)
	b.now = b.now.Add(5 * time.Hour)
	b.save(1, true)
	b.want(1, "Ab:whole2")
	b.Refuse(b.all[0], dot(2), b.now)
	b.want(1, "B:whole2")
}

func TestAPeerThatHasRefusedIsNotChosenAgainOverAMeteredOne(t *testing.T) {
	b := newBench(t, &line{}, &line{})
	b.all[1].Metered, b.all[1].Limited = true, true
	b.save(1, true)
	b.frame(b.all[0], lane.Urgent)
	b.Refuse(b.all[0], dot(1), b.now)
	if item, ok := b.Take(b.all[0], Turn{Work: Push, Lane: lane.Urgent}, b.now); ok {
		t.Fatalf("it is offered %v again, for ever", item.Dot)
	}
}

func TestACacheIsToldAndNotSent(t *testing.T) {
	b := three(t, 100)
	b.all[0].Limited = true
	b.save(2, true)
	b.want(0, "Bc:piece1*2 Bc:last1 a:header1")
}

func TestRelayWaitsForTheReceiptAndDropsWhatIsStale(t *testing.T) {
	b := three(t, 100)
	route := []circle.DeviceID{{'x'}, {'b'}, {'c'}}
	items := []Item{{Chunk: Chunk{ID: content.ChunkID{1}}}, {Step: Last, Dot: dot(1)}}
	b.Relay(route, lane.Urgent, items, b.now)
	b.want(0, "")
	b.Release()
	b.want(0, "Bcx:piece1 Bcx:last1")
	b.Relay(route, lane.Bulk, items, b.now)
	b.now = b.now.Add(2 * time.Second)
	b.want(0, "bc:last1")
}

// relay has so many chunks of a save passed on to b, and frees them.
func (b *bench) relay(came lane.Lane, save, chunks int) {
	items := slices.Repeat([]Item{{Chunk: Chunk{content.ChunkID{byte(save)}, usualChunk}}}, chunks)
	b.Relay([]circle.DeviceID{{'b'}}, came, append(items, Item{Step: Last, Dot: dot(save)}), b.now)
	b.Release()
}

func TestAFreshSaveIsPassedOnAheadOfLargeFiles(t *testing.T) {
	for mbit, want := range map[int]string{100: "B:piece8*2 B:last8", 1: "b:piece8*2 b:last8"} {
		b := three(t, mbit)
		b.save(100, false)
		b.relay(lane.Bulk, 7, 50)
		b.relay(lane.Urgent, 8, 2)
		b.all = b.all[1:]
		b.want(0, want)
		if !b.Brings(b.all[0], dot(7), b.now) {
			t.Error("a header that went ahead of the large file would not promise its content")
		}
	}
}

func TestPassingOnLeavesFirstCopiesHalfOfTheUplink(t *testing.T) {
	b := three(t, 100)
	b.save(100, false)
	b.relay(lane.Urgent, 8, 50)
	b.all = b.all[1:]
	b.want(0, "B:piece8*9")
	b.now = b.now.Add(b.all[0].transfer(10 * usualChunk))
	b.want(0, "B:piece8*5")
}

func TestOnlyTheFirstPeerWaitsForItsReceipt(t *testing.T) {
	b := three(t, 100)
	b.Relay([]circle.DeviceID{{'c'}}, lane.Urgent, []Item{{Step: Last, Dot: dot(1)}}, b.now)
	b.want(0, "C:last1")
}

func TestASilentMemberGoesLastOnAFreshSavesRoute(t *testing.T) {
	b := three(t, 100)
	b.lines[1].silent = true
	b.Relay([]circle.DeviceID{{'b'}, {'c'}}, lane.Urgent, []Item{{Step: Last, Dot: dot(1)}}, b.now)
	b.Release()
	b.want(0, "Cb:last1")
}

func TestTheStartOfALargeSaveIsPassedOnAsBulk(t *testing.T) {
	b, route := three(t, 100), []circle.DeviceID{{'c'}}
	piece := func(save byte) Item { return Item{Chunk: Chunk{ID: content.ChunkID{save}, Size: usualChunk}} }
	b.Relay(route, lane.Urgent, []Item{piece(1), {Step: Last, Dot: dot(1)}, piece(2), piece(2)}, b.now)
	b.Relay(route, lane.Urgent, []Item{{Step: Header, Dot: dot(2)}}, b.now)
	b.want(0, "C:piece1 c:piece2 C:last1 c:piece2 C:header2")
}

func TestSavesArePassedOnAsBulkOverALinkOfUnknownSpeed(t *testing.T) {
	b := newBench(t, &line{}, &line{}, &line{})
	b.relay(lane.Urgent, 8, 2)
	b.want(0, "b:piece8*2 b:last8")
}
