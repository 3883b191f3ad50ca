package protocol

import (
	"reflect"
	"strings"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/envelope"
)

func encode(d *Data) []byte {
	b := BeginData(nil, d.Epoch)
	if d.Table != nil {
		b = AppendTable(b, d.Table)
	}
	for _, chunk := range d.Chunks {
		b, _ = AppendChunk(b, func(b []byte) ([]byte, error) { return append(b, chunk...), nil })
	}
	if d.Digests != nil {
		b = AppendDigests(b, d.Digests)
	}
	if d.Ask != nil {
		b = AppendAsk(b, *d.Ask)
	}
	if d.News != nil {
		b = AppendNews(b, d.News)
	}
	if d.Checkpoint != nil {
		b = AppendCheckpoint(b, *d.Checkpoint)
	}
	for _, p := range d.Envelopes {
		b = message(b, typeEnvelope, func(b []byte) []byte {
			return append(compact.AppendFlags(b, p.Synced, p.Held, p.Pushed, p.Loose), p.Envelope...)
		})
	}
	if d.Pulled {
		b = AppendPulled(b)
	}
	if d.Claim != nil {
		b = AppendClaim(b, *d.Claim)
	}
	if d.Carried != nil {
		b = AppendCarried(b, d.Carried)
	}
	if d.Query != nil {
		b = AppendQuery(b, *d.Query)
	}
	if d.Statement != nil {
		b = AppendStatement(b, *d.Statement)
	}
	for _, l := range d.Lookups {
		b = AppendLookup(b, l)
	}
	for _, f := range d.Found {
		b = AppendFound(b, f)
	}
	if d.Pull != nil {
		b = AppendPull(b, d.Pull)
	}
	b = AppendRequests(AppendRequests(b, d.Requests, false), d.Demands, true)
	return AppendPong(AppendPing(AppendServed(b, int(d.Served)), d.Ping), d.Pong)
}

var (
	dots = causal.SetOfSpans(causal.Span{Chain: causal.ChainID{1}, From: 2, To: 3}, causal.Span{Chain: causal.ChainID{1}, From: 9, To: 9})
	tips = causal.Frontier{{Dot: causal.Dot{Chain: causal.ChainID{1}, Seq: 9}, Tag: causal.Tag{2}, Closed: true}}

	sample = &Data{
		Epoch: circle.Epoch{1}, Table: []byte("table"), Chunks: [][]byte{[]byte("chunk")},
		Digests: (&copies.Book{Frontier: tips, Content: dots}).Digests(), Ask: &copies.Ask{Tips: 1, Content: 1 << 31},
		News: &News{
			News:        copies.News{Cleared: copies.Ask{Tips: 2}, Tips: tips, Lost: dots, Gained: tips.Dots()},
			Checkpoints: []causal.ID{{3}},
		},
		Claim:      &catchup.Claim{Sound: true, Awaits: dots},
		Carried:    []catchup.Question{{Serial: 9, Open: true, Versions: dots, Held: dots, Answered: []circle.DeviceID{{8}}}},
		Query:      &copies.Query{Nonce: copies.Nonce{1}, Versions: dots},
		Statement:  &copies.Statement{Held: copies.Query{Versions: dots}, Signer: circle.DeviceID{2}},
		Checkpoint: &CheckpointPart{Bytes: []byte("part"), Last: true},
		Envelopes:  []Noted{{envelope.Envelope{Header: []byte("header")}.Append(nil), Notes{Synced: true, Pushed: true}}},
		Pull:       &Pull{Have: tips.Dots(), Want: dots, Checkpoints: []causal.ID{{4}}, Again: true},
		Requests:   []content.ChunkID{{5}}, Demands: []content.ChunkID{{6}, {7}},
		Pulled: true, Served: 3, Ping: 4, Pong: 5,
	}
)

func TestFramesRoundTrip(t *testing.T) {
	counts := Counts{Seq: 7, Got: [2]uint32{8, 9}}
	hello := &Hello{Epoch: circle.Epoch{1}, Heads: []circle.RecordID{{2}}, Records: [][]byte{{3}}, Ready: true}
	for frame, want := range map[*[]byte]Frame{
		new(encode(sample)):          {Counts: counts, Data: sample},
		new(AppendHello(nil, hello)): {Counts: counts, Hello: hello},
	} {
		counts.Stamp(*frame)
		if got, err := Parse(*frame); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}

func TestNewerProtocolIsNamed(t *testing.T) {
	frame := encode(sample)
	frame[countsSize]++
	if _, err := Parse(frame); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheHelloOfProtocol1MeansAnything(t *testing.T) {
	data := encode(sample)
	data[countsSize] = 1
	if got, err := Parse(data); err != nil || got.Data != nil || got.Hello != nil {
		t.Errorf("its data gives %+v and %v", got, err)
	}
	hello := Hello{Epoch: circle.Epoch{1}, Heads: []circle.RecordID{{2}}, Records: [][]byte{{3}}, Ack: circle.Epoch{4}, Ready: true}
	got, err := Parse(AppendFirstHello(nil, &hello))
	hello.Ready, hello.Outdated, hello.First, hello.Before04 = false, true, true, true
	if err != nil || !reflect.DeepEqual(got.Hello, &hello) {
		t.Errorf("its hello gives %+v and %v", got.Hello, err)
	}
}

func TestUnknownMessagesAreSkipped(t *testing.T) {
	e, notes := envelope.Envelope{Header: []byte("header")}, Notes{Held: true, Loose: true}
	frame, err := Parse(AppendEnvelope(number(BeginData(nil, circle.Epoch{}), 200, 1), e, notes))
	if want := (&Data{Envelopes: []Noted{{e.Append(nil), notes}}}); err != nil || !reflect.DeepEqual(frame.Data, want) {
		t.Errorf("got %+v and %v", frame.Data, err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(encode(sample))
	f.Add(AppendHello(nil, &Hello{Records: [][]byte{{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := Parse(data)
		if err != nil || frame.Data == nil || frame.Data.Served >= 1<<32 {
			return
		}
		if again, err := Parse(encode(frame.Data)); err != nil || !reflect.DeepEqual(again.Data, frame.Data) {
			t.Errorf("%+v came back as %+v and %v", frame.Data, again.Data, err)
		}
	})
}
