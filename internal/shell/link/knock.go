package link

import "sync/atomic"

// A datagram that starts with knockMark is no shard. Its second byte is one of the kinds, and the rest is padding.
const knockMark = 0xff

const (
	kindKnock = iota
	kindSound // is answered by an echo of its size
	kindEcho
)

// knock is too large to be taken for a stateless reset, so a hub that has restarted answers with one.
var knock = [32]byte{knockMark, kindKnock}

// echoes is one end's part in sounding a path.
type echoes struct {
	heard   atomic.Uint64
	sending atomic.Bool
}

// Knock sends a small packet that the peer acknowledges. It may wait for room.
func (l *Lanes) Knock() { _ = l.carrier.SendDatagram(knock[:]) } // it fails only at the end

// Sound sends a full packet, which the peer answers with another. A path may pass only small ones, or only one way. It does not block.
func (l *Lanes) Sound() { l.carrier.sendFull(kindSound) }

// Echoes counts those answers.
func (l *Lanes) Echoes() uint64 { return l.carrier.echoes.heard.Load() }

// sendFull does nothing while the last still waits for room.
func (q *quicCarrier) sendFull(kind byte) {
	if q.echoes.sending.Swap(true) {
		return
	}
	go func() {
		defer q.echoes.sending.Store(false)
		datagram := make([]byte, max(q.MaxDatagram(), len(knock)))
		datagram[0], datagram[1] = knockMark, kind
		_ = q.SendDatagram(datagram) // it fails only at the end
	}()
}

// takeKnock reports whether a datagram is one of these.
func (q *quicCarrier) takeKnock(datagram []byte) bool {
	if len(datagram) < len(knock) || datagram[0] != knockMark {
		return false
	}
	switch datagram[1] {
	case kindSound:
		q.sendFull(kindEcho)
	case kindEcho:
		q.echoes.heard.Add(1)
	}
	return true
}
