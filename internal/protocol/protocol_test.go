package protocol

import (
	"reflect"
	"strings"
	"testing"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
)

func encode(d *Data) []byte {
	b := BeginData(nil, d.Epoch)
	if d.Table != nil {
		b = AppendTable(b, d.Table)
	}
	for _, chunk := range d.Chunks {
		b, _ = AppendChunk(b, func(b []byte) ([]byte, error) { return append(b, chunk...), nil })
	}
	for _, e := range d.Envelopes {
		b, _ = appendSized(b, typeEnvelope, func(b []byte) ([]byte, error) { return append(b, e...), nil })
	}
	for _, h := range d.Haves {
		b = AppendHave(b, h)
	}
	for _, q := range d.Requests {
		b = AppendRequest(b, q)
	}
	for _, g := range d.Asks {
		b = AppendAsk(b, g)
	}
	for _, s := range d.Summaries {
		b = AppendSummary(b, s)
	}
	if d.Offered {
		b = AppendOffered(b)
	}
	return AppendPong(AppendPing(AppendServed(b, int(d.Served)), d.Ping), d.Pong)
}

var sample = &Data{
	Epoch: circle.Epoch{1}, Table: []byte("table"), Chunks: [][]byte{[]byte("chunk")},
	Envelopes: [][]byte{envelope.Envelope{Header: []byte("header")}.Append(nil)},
	Served:    3, Offered: true, Ping: 4, Pong: 5,
	Haves:     []Have{{Key: Key{2}, Place: folder.Place{N: 1}, Cost: 900, Offer: true}},
	Requests:  []Request{{Version: Key{3}}, {Chunk: content.ChunkID{4}}},
	Asks:      []Range{Range{}.Part(15).Part(1)},
	Summaries: []Summary{{Keys: []Key{{5}}}, {Range: Range{}.Part(2), Sums: &[Fanout]Sum{{6}}}},
}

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

func TestRangesPartitionTheKeys(t *testing.T) {
	key, g := Key{0xf1, 0x23, 0x45, 0x67, 0x89, 0xab, 0xcd, 0xe0}, Range{}
	for g.Depth < MaxDepth {
		digit := int(key[g.Depth/2] >> (4 - 4*(g.Depth%2)) & 15)
		for i := range Fanout {
			if got := g.Part(i).Compare(key); got != max(-1, min(1, digit-i)) {
				t.Fatalf("part %d of %+v compares as %d", i, g, got)
			}
		}
		g = g.Part(digit)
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
