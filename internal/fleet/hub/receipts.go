package hub

// A receipt shows that a hub has taken something, after every hub has lost it.

import (
	"crypto/sha256"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// receiptsAtOnce is as many as an admin saves between two messages.
const receiptsAtOnce = 256

// acknowledge gives an admin receipts for the admins' records in some circles. The root key's home needs none.
func (d *desk) acknowledge(c *wire.Conn, admin *org.Cert, circles map[circle.ID]bool) {
	if d.hasRoot(admin) {
		return
	}
	var records [][]byte
	for id := range circles {
		for _, r := range d.store.dossier(id).Log.Records() {
			if r.Cert != nil && (r.Cert.Key == admin.Key || admin.Role != org.Admin) {
				records = append(records, r.Marshal())
			}
		}
	}
	d.sendReceipts(c, records)
}

// acknowledgeNotices gives an admin receipts for all their notices, once in a run. An earlier release may have given none.
func (d *desk) acknowledgeNotices(c *wire.Conn, admin *org.Cert) {
	if _, done := d.acknowledged.LoadOrStore(admin.Key, true); done || d.hasRoot(admin) {
		return
	}
	var notices [][]byte
	for _, n := range d.register.Notices() {
		if isActOf(admin, n) {
			notices = append(notices, n.Marshal())
		}
	}
	d.sendReceipts(c, notices)
}

func (d *desk) sendReceipts(c *wire.Conn, taken [][]byte) {
	for batch := range slices.Chunk(taken, receiptsAtOnce) {
		m := &wire.Receipts{}
		for _, data := range batch {
			m.Receipts = append(m.Receipts, wire.SignReceipt(d.key, data))
		}
		c.Write(0, m)
	}
}

// redeem remembers the receipts that a hub has signed, even one that has been replaced since.
func (d *desk) redeem(m *wire.Receipts) {
	for _, r := range m.Receipts {
		if (d.list.get().IsHub(r.Hub) || d.register.Retired(r.Hub)) && r.Valid() {
			d.receipts.Store(r.Of, true)
		}
	}
}

func (d *desk) receipted(data []byte) bool {
	_, ok := d.receipts.Load(sha256.Sum256(data))
	return ok
}
