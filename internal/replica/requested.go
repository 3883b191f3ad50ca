package replica

import (
	"errors"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

// maxRequested bounds the requests that a peer may have waiting here.
const maxRequested = 1 << 16

// requested has the chunks that a peer has asked for, by the lane to answer on.
type requested struct {
	ids [lane.Count][]content.ChunkID
	// Answers go in order, so a pressing request lends its class to those before it.
	// These count the bulk requests up to the last of each kind.
	forReader, forSecondCopy int
}

func (q *requested) add(d *protocol.Data) error {
	q.ids[lane.Urgent], q.ids[lane.Bulk] = append(q.ids[lane.Urgent], d.Demands...), append(q.ids[lane.Bulk], d.Requests...)
	if max(len(q.ids[lane.Urgent]), len(q.ids[lane.Bulk])) > maxRequested {
		return errors.New("the peer has asked for too much at once")
	} else if d.Pressing == protocol.ForReader {
		q.forReader = len(q.ids[lane.Bulk])
	} else if d.Pressing == protocol.ForSecondCopy {
		q.forSecondCopy = len(q.ids[lane.Bulk])
	}
	return nil
}

// class is that of the bulk requests.
func (q *requested) class() uplink.Class {
	switch {
	case q.forReader > 0:
		return uplink.Awaited
	case q.forSecondCopy > 0:
		return uplink.Needed
	case len(q.ids[lane.Bulk]) > 0:
		return uplink.Further
	}
	return uplink.Idle
}

// serve adds a lane's chunks to a shipment until that has so many bytes, and reports
// whether it has added any.
func (q *requested) serve(l lane.Lane, ship *shipment, bytes int) bool {
	for len(q.ids[l]) > 0 && !ship.full() && ship.bytes < bytes {
		ship.addChunk(pop(&q.ids[l]), content.MaxChunk/2)
		ship.served++
	}
	if l == lane.Bulk {
		q.forReader, q.forSecondCopy = max(0, q.forReader-ship.served), max(0, q.forSecondCopy-ship.served)
	}
	return ship.served > 0
}
