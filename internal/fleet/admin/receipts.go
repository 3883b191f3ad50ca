package admin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/hub/wire"
)

// receiptsDir is in every admin's home but the root key's. To hubs, what comes back without a receipt is new.
const receiptsDir = "receipts"

func receiptName(of [sha256.Size]byte) string { return fmt.Sprintf("%s/%x", receiptsDir, of) }

func (l ledger) receipt(of [sha256.Size]byte) (r wire.Receipt, ok bool) {
	data, err := disk.ReadFile(l.fsys, receiptName(of))
	ok = err == nil && cbor.Unmarshal(data, &r) == nil
	return r, ok
}

// keepReceipts saves what it can. A full disk must not end the connection.
func (l ledger) keepReceipts(m *wire.Receipts) {
	_ = l.fsys.Mkdir(receiptsDir)
	var writes sync.WaitGroup
	defer writes.Wait()
	for _, r := range m.Receipts {
		if _, ok := l.receipt(r.Of); !ok {
			l.writes <- struct{}{}
			writes.Go(func() {
				defer func() { <-l.writes }()
				data, _ := cbor.Marshal(r) // Its types all encode.
				_ = disk.WriteFileVia(l.fsys, receiptsDir+"/"+rand.Text(), receiptName(r.Of), data)
			})
		}
	}
}

// showReceipts gives a hub the receipts for some records or notices that it is about to be sent.
func (l ledger) showReceipts(ctx context.Context, hub *wire.Caller, items [][]byte) error {
	if !l.receipted {
		return nil
	}
	m := &wire.Receipts{}
	for _, data := range items {
		if r, ok := l.receipt(sha256.Sum256(data)); ok {
			m.Receipts = append(m.Receipts, r)
		}
	}
	_, err := wire.Call[wire.Done](ctx, hub, m)
	return err
}
