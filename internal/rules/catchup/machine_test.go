package catchup

import (
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/firm"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/wanted"
)

// quiet is a device with nothing on its way.
type quiet struct{ probing bool }

func (quiet) Forked() causal.Set            { return nil }
func (quiet) Undurable() causal.Set         { return nil }
func (quiet) Leaving() causal.Set           { return nil }
func (quiet) Fetching() causal.Set          { return nil }
func (quiet) Lacking() causal.Set           { return nil }
func (quiet) Offered(causal.Set) causal.Set { return nil }
func (quiet) Unproven() causal.Set          { return nil }
func (quiet) History() causal.Set           { return nil }
func (q quiet) Probing() bool               { return q.probing }
func (quiet) Expects(causal.Set) bool       { return false }
func (quiet) ExpectsHeaders() bool          { return false }
func (quiet) ExpectsRemovals() bool         { return false }

var (
	x, y  = causal.SetOf(causal.Dot{Chain: causal.ChainID{1}, Seq: 1}), causal.SetOf(causal.Dot{Chain: causal.ChainID{2}, Seq: 1})
	whole = Claim{Sound: true}
)

// empty returns the holdings of a device that has two other members, and nothing else.
func empty() *Holdings {
	return &Holdings{
		Members: circle.Empty(circle.ID{}), Log: new(causal.Log), Firm: new(firm.State), Wanted: new(wanted.Queues),
		Tree: folder.NewTree(table.New(table.Config{}), folder.Hooks{}), Sums: quiet{},
		Copies: &copies.Book{Peers: []*copies.Report{{ID: circle.DeviceID{1}}, {ID: circle.DeviceID{2}}}},
	}
}

// meeting is one with a single member, which has no more headers to give.
func meeting(h *Holdings, member int, claim Claim) *Scene {
	p := h.Copies.Peers[member]
	return &Scene{Sources: []Source{{p, claim}}, Online: []circle.DeviceID{p.ID}, Member: true, Waits: quiet{}}
}

func restarted(m *Machine, h *Holdings, found Findings) *Machine {
	memory, _ := m.Remember(h, true)
	next := &Machine{Memory: ReadMemory(compact.NewReader(memory.Append(nil))), Partial: m.Partial}
	next.Resume(nil, nil)
	next.Weigh(h, found)
	return next
}

func TestWhenARefillEnds(t *testing.T) {
	askedBoth := func(m *Machine, h *Holdings) { m.Review(*h, meeting(h, 1, Claim{})) }
	for name, c := range map[string]struct {
		claim Claim
		setUp func(*Machine, *Holdings, *Scene)
		want  bool
	}{
		"a whole peer":                {whole, nil, true},
		"one that awaits history":     {Claim{Sound: true, Awaits: x}, nil, true},
		"a peer that is refilling":    {Claim{}, nil, false},
		"a peer in doubt":             {Claim{Sound: true, Doubts: true}, nil, false},
		"an absent member knows more": {whole, func(_ *Machine, h *Holdings, _ *Scene) { h.Copies.Peers[1].Headers = x }, false},
		"damage has taken headers":    {whole, func(_ *Machine, h *Holdings, _ *Scene) { h.Headless = x }, false},
		"it has shared more":          {whole, func(m *Machine, h *Holdings, _ *Scene) { m.Shared = x; m.Weigh(h, Findings{}) }, false},
		"nobody is left to ask":       {Claim{}, func(m *Machine, h *Holdings, _ *Scene) { h.Headless = x; askedBoth(m, h) }, true},
		"one may yet become whole":    {Claim{}, func(m *Machine, h *Holdings, s *Scene) { s.Waits = quiet{true}; askedBoth(m, h) }, false},
		"the disk is full":            {whole, func(m *Machine, h *Holdings, s *Scene) { s.Full = true; askedBoth(m, h) }, false},
	} {
		m, h := new(Machine), empty()
		scene := meeting(h, 0, c.claim)
		if c.setUp != nil {
			c.setUp(m, h, scene)
		}
		if m.Review(*h, scene); m.Filled != c.want {
			t.Errorf("%s: filled is %t", name, m.Filled)
		}
	}
}

func TestAnAnswerOutlastsARestartWhileTheQuestionIsTheSame(t *testing.T) {
	for name, c := range map[string]struct {
		found Findings
		had   causal.Set
		want  bool
	}{
		"nothing has changed":  {want: true},
		"the home is a copy":   {found: Findings{Copy: true}},
		"the index is rebuilt": {found: Findings{Rebuilt: true}},
		"more has been lost":   {had: y},
	} {
		h := empty()
		m := restarted(&Machine{Memory: Memory{Shared: x}}, h, Findings{})
		m.Review(*h, meeting(h, 0, whole))
		m.Received = c.had
		m = restarted(m, h, c.found)
		if m.Review(*h, meeting(h, 1, whole)); m.Filled != c.want {
			t.Errorf("%s: filled is %t", name, m.Filled)
		}
	}
}

func TestMembersVouchForACheckpointsVersionsOneAtATime(t *testing.T) {
	h := empty()
	h.Missing = x.Union(y)
	h.Log.Adopt(causal.NewCheckpoint(circle.ID{}, causal.Frontier{{Dot: x.First()}, {Dot: y.First()}}, h.Missing, nil))
	h.Copies.Peers = append(h.Copies.Peers, &copies.Report{ID: circle.DeviceID{3}}) // It stays away.
	m := restarted(&Machine{Memory: Memory{Filled: true}}, h, Findings{})
	m.Adopted()
	if m.Review(*h, meeting(h, 0, whole)); !m.Partial {
		t.Fatal("a peer that lacks those headers ended the wait")
	}
	h.Copies.Peers[0].Headers, h.Copies.Peers[1].Headers = h.Missing, h.Missing
	if m.Review(*h, meeting(h, 0, Claim{Sound: true, Awaits: y})); !m.Partial || !m.Claim.Equal(Claim{Sound: true, Awaits: y}) {
		t.Fatalf("with one version vouched for, it claims %+v", m.Claim)
	}
	m = restarted(m, h, Findings{})
	if _, due := m.Review(*h, meeting(h, 1, Claim{Sound: true, Awaits: x})); due&Install == 0 || !m.Claim.Whole() {
		t.Errorf("with both, it claims %+v", m.Claim)
	}
	if m.Adopted(); m.Asked(h.Copies.Peers[1].ID) {
		t.Error("the next checkpoint does not ask again")
	}
}

// The last answer comes with a member that is online, and so has to answer afresh.
func TestAQuestionIsNotRenewedBeforeTheMemberInReachHasAnswered(t *testing.T) {
	h := empty()
	h.Copies.Peers[0].Content = x
	m := &Machine{Memory: Memory{Filled: true}, erased: x}
	m.ask(h, 0, true, x)
	asked := m.ownQuestion(h)
	asked.Held, asked.Answered = x, []circle.DeviceID{{1}, {2}}
	m.HearQuestions(h, []Question{asked})
	scene := meeting(h, 0, whole)
	connecting := *scene
	connecting.Sources, connecting.Depot = nil, true
	if m.reviewQuestions(h, &connecting); len(m.ownQuestion(h).Answered) != 2 {
		t.Fatal("the answers are discarded before they can count")
	}
	m.hear(h, scene)
	if m.reviewQuestions(h, scene); m.ownQuestion(h).Serial == asked.Serial {
		t.Fatal("it does not ask again for what a member had")
	}
}

// The lost save's author may be the one that asks, and waives it only once the peer's answer has been carried to it.
func TestAMarkThatWaitsBehindALostSaveHoldsUpNoAnswer(t *testing.T) {
	h, peer := empty(), &copies.Report{Firm: y}
	h.Firm.Add(&firm.Version{Dot: x.First()})
	h.Firm.Add(&firm.Version{Dot: y.First(), Needs: []causal.Dot{x.First()}})
	if h.LevelWith(peer) {
		t.Error("it is level before the mark has come")
	}
	h.Firm.Synced(y)
	if h.LevelWith(peer) {
		t.Error("it is level, and can pass on neither the mark nor the content")
	}
	h.Copies.Content = y
	if !h.LevelWith(peer) {
		t.Error("it is not level, though the peer has nothing more to give")
	}
}
