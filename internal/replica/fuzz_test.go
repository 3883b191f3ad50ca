package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/storage/store"
)

// FuzzMemberFrames has a member say anything at all within a flow.
func FuzzMemberFrames(f *testing.F) {
	f.Add(protocol.AppendPulled(protocol.AppendPull(nil, &protocol.Pull{Again: true})), true)
	f.Add(protocol.AppendServed(protocol.AppendRequests(nil, []content.ChunkID{{1}}, true), 1), false)
	f.Add(protocol.AppendAsk(protocol.AppendDigests(protocol.AppendPing(nil, 1), new(copies.Digests)), copies.Ask{Tips: 1}), false)
	f.Add(protocol.AppendNews(nil, &protocol.News{News: copies.News{Tips: causal.Frontier{{Closed: true}}}, Complete: true}), false)
	f.Add(protocol.AppendCheckpoint(nil, protocol.CheckpointPart{Bytes: []byte{0, 0, 0}, Last: true}), true)
	f.Fuzz(func(t *testing.T, messages []byte, bulk bool) {
		w, n := newWorld(t, "a", "b")
		n[0].put("file", []byte("text"))
		w.isolate(n[1])
		s, l := n[0].Connect(n[1].self, new(pipe)), lane.Urgent
		if n[0].HubAnswered(true); bulk {
			l = lane.Bulk
		}
		frame := append(protocol.BeginData(nil, n[0].Log().Epoch()), messages...)
		protocol.Counts{Seq: 1}.Stamp(frame)
		_ = s.Receive(l, frame) // refusing it is fine
		for s.Next(lane.Urgent, nil) != nil || s.Next(lane.Bulk, nil) != nil {
		}
		s.Close()
		w.run(time.Second)
		n[0].wantFile("file", []byte("text"))
	})
}

// FuzzStoreFiles adds a record with a good checksum and any payload to each
// kind of file in a store.
func FuzzStoreFiles(f *testing.F) {
	for _, kind := range "TEMKC" {
		f.Add(byte(kind), []byte("\x01some bytes that are long enough to be taken for an entry"))
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		w, n := newWorld(t, "a")
		n[0].put("file", []byte("text"))
		must.Get(0, n[0].Close())
		record := store.AppendRecord(nil, store.Kind(kind), func(b []byte) []byte { return append(b, payload...) })
		index := store.IndexDir(n[0].cfg.Tenure)
		for _, name := range []string{index + "/checkpoints", index + "/table.manifest", index + "/00000009.seg", "store/chunks/00000009.pack", "store/chunks/table.manifest"} {
			must.Get(0, os.WriteFile(filepath.Join(n[0].home, name), record, 0o600))
		}
		r, err := Open(n[0].cfg)
		if err != nil {
			return // as for a newer format
		}
		n[0].Replica = r
		w.run(time.Second)
		n[0].wantFile("file", []byte("text"))
	})
}
