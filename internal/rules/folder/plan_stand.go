package folder

import (
	"math"
	"time"

	"lockbox/internal/rules/circle"
)

// Of two saves made apart, the later has the name. These are for a file of which some saves
// matter more than others. Each is called once the subject has been drafted in place of old.

// StandBy has the subject stand only a step later than old, and so behind any ordinary save
// that has replaced old elsewhere. tag is at most as long as a VersionID, and Tag returns it.
func (p *Plan) StandBy(old *Entry, step time.Duration, by circle.DeviceID, tag string) {
	d := &p.Drafts[p.Subject]
	at, id := old.Version.standsAt()
	d.SetOrigin(&Origin{ID: id, Stand: &Stand{tag, by, at + int64(step)}})
	d.Rank = old.Rank
}

// StandAbove puts the subject ahead of what stands by old, even if this device's clock is slow.
func (p *Plan) StandAbove(old *Entry) {
	d := &p.Drafts[p.Subject]
	if at, _ := old.Version.standsAt(); p.now <= at && d.Rank == old.Rank && d.Rank < math.MaxInt16 {
		d.Rank++
	}
}

// StandNow is StandAbove, with a tag as in StandBy.
func (p *Plan) StandNow(old *Entry, by circle.DeviceID, tag string) {
	p.StandAbove(old)
	_, id := old.Version.standsAt()
	p.Drafts[p.Subject].SetOrigin(&Origin{ID: id, Stand: &Stand{tag, by, p.now}})
}

// Tag returns the tag that StandBy has given v, or else something that is v's alone.
func (v *Version) Tag() string { return v.stand().Tag }
