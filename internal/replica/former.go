package replica

import (
	"slices"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/circle"
)

// A home's last key stays a member if it joins again through a device that had yet to hear of that key.
// What the key has reported is on the same disk as what the new one reports, and is no second copy.

// appendFormer names this device's earlier keys that are still members. It goes ahead of the report.
func (r *Replica) appendFormer(frame []byte) []byte {
	live := slices.DeleteFunc(slices.Clone(r.cfg.Former), func(id circle.DeviceID) bool { return r.book.Peer(id) == nil })
	if len(live) == 0 {
		return frame
	}
	return protocol.AppendFormer(frame, live)
}

// forgetCopiesOf takes a peer's word on those. A lie only has copies go uncounted until their holder reports again.
func (r *Replica) forgetCopiesOf(former []circle.DeviceID) {
	for _, p := range r.book.Peers {
		if gone := p.Content; len(gone) > 0 && slices.Contains(former, p.ID) && !slices.Contains(r.peers.inReach(), p.ID) {
			p.Content = nil
			r.catchUp.do(r.catchUp.CopiesGone(r.holdings(), gone) | catchup.SaveIndex)
		}
	}
}
