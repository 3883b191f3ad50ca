package depot

import (
	"sync/atomic"
	"time"

	"lockbox/internal/rules/parcel"
)

// complaintPause keeps a store that fails from flooding the log.
const complaintPause = 10 * time.Second

type counts struct {
	deposits, bytesIn, bytesOut, visits, offers, loads, losses, failures, sentAway atomic.Int64

	refusals      [1 << 8]atomic.Int64 // by code, with room for any
	lastComplaint atomic.Int64
}

func (c *counts) sent(f parcel.Frame, size int) {
	c.bytesOut.Add(int64(size))
	switch f := f.(type) {
	case *parcel.Held:
		c.deposits.Add(1)
	case *parcel.Refusal:
		c.refusals[f.Code].Add(1)
	}
}

func (d *Depot) complain(what string, err error) {
	d.counts.failures.Add(1)
	if period := time.Now().UnixNano() / int64(complaintPause); d.counts.lastComplaint.Swap(period) != period {
		d.log.Warn("the depot cannot "+what, "err", err)
	}
}

// A Metric is a counter if its name ends in _total.
type Metric struct {
	Name  string
	Value int64
	Help  string
}

// Metrics describes the depot.
func (d *Depot) Metrics() []Metric {
	c, usage := &d.counts, d.packs.Usage()
	return []Metric{
		{"depot_held_bytes", usage.Live, "Bytes of parcels and chunks that the depot holds."},
		{"depot_stored_bytes", usage.Stored, "Bytes in its packs, with what has yet to be freed."},
		{"depot_home_bytes", usage.Home, "The part of those that is in the hub's home."},
		{"depot_book_bytes", d.cache.size(), "Memory taken by circles' books."},
		{"depot_buffer_bytes", d.borrowed(), "Memory set aside for what is on its way between keepers."},
		{"depot_offered_bytes", d.offered.Load(), "Bytes of other keepers' offers that wait to be taken."},
		{"depot_owed_visits", d.passer.owed(), "Circles that have yet to be brought level with another keeper."},
		{"depot_refilling_circles", int64(d.Refilling()), "Circles whose parcels it has yet to copy since it started."},
		{"depot_deposits_total", c.deposits.Load(), "Parcels taken from devices."},
		{"depot_full_total", c.refusals[parcel.Full].Load(), "Refusals for want of quota or disk."},
		{"depot_bad_total", c.refusals[parcel.Bad].Load() + c.refusals[parcel.TooLarge].Load() + c.refusals[parcel.Broken].Load(), "Refusals of what is malformed or too large."},
		{"depot_sent_away_total", c.sentAway.Load(), "Devices sent to another keeper, because this hub is short of CPU and that one is not."},
		{"depot_received_bytes_total", c.bytesIn.Load(), "Bytes from devices and keepers."},
		{"depot_sent_bytes_total", c.bytesOut.Load(), "Bytes to devices and keepers."},
		{"depot_visits_total", c.visits.Load(), "Visits made to other keepers."},
		{"depot_offers_total", c.offers.Load(), "Changes sent to other keepers without a visit."},
		{"depot_book_reads_total", c.loads.Load(), "Books read from the disk."},
		{"depot_losses_total", c.losses.Load(), "Times that part of a circle's parcels was found damaged or missing."},
		{"depot_failures_total", c.failures.Load(), "Failures of the disk or the bucket."},
	}
}
