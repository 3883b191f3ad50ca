package content

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// Where data is cut. These numbers are part of the format: with others, equal
// files would get different sums. The minimum is high so that the rolling hash,
// the only serial step, reads under a quarter of the bytes.
const (
	minData   = 48 << 10 // also the shortest hole
	wholeTail = 64 << 10 // this much at the end of a file is left uncut
	eagerData = 80 << 10 // past here a cut is eight times as likely
	maxData   = 112 << 10

	patientBits = 14
	eagerBits   = 11
)

// Where lists are cut.
const (
	minListBits = 3
	minList     = 1 << minListBits
	maxList     = 128
	listOdds    = 32
)

// A gear is the secret table of the rolling hash.
type gear [256]uint64

func newGear(key *hashKey) *gear {
	var g gear
	for i := 0; i < len(g); i += 4 {
		h := key.hash([]byte{byte(i / 4)})
		for j := range 4 {
			g[i+j] = binary.LittleEndian.Uint64(h[8*j:])
		}
	}
	return &g
}

// cut returns the length of the chunk that starts p, which must hold maxData
// bytes or else the rest of the file.
func (g *gear) cut(p []byte) int {
	if len(p) <= wholeTail {
		return len(p)
	}
	p = p[:min(len(p), maxData)]
	// The hash forgets a byte after 64 more, so starting that far back makes
	// it independent of where the chunk began.
	var h uint64
	for _, b := range p[minData-64 : minData] {
		h = h<<1 + g[b]
	}
	eager := min(len(p), eagerData)
	n, h := g.scan(p[minData:eager], h, 1<<(64-patientBits))
	if n > 0 {
		return minData + n
	}
	if n, _ = g.scan(p[eager:], h, 1<<(64-eagerBits)); n > 0 {
		return eager + n
	}
	return len(p)
}

// scan rolls h over p until it is below limit, and returns how many bytes that
// took, or 0 and the final hash.
func (g *gear) scan(p []byte, h, limit uint64) (int, uint64) {
	_ = g[0]
	i := 0
	// Two bytes a step halve the chain of dependent instructions.
	for ; i < len(p)-1; i += 2 {
		a, b := g[p[i]], g[p[i+1]]
		if h<<1+a < limit {
			return i + 1, 0
		}
		if h = h<<2 + (a<<1 + b); h < limit {
			return i + 2, 0
		}
	}
	if i < len(p) {
		if h = h<<1 + g[p[i]]; h < limit {
			return i + 1, 0
		}
	}
	return 0, h
}

// endsList reports whether a list is cut after these entries.
func endsList(refs []Ref) bool {
	n := len(refs)
	return n == maxList || (n >= minList && refs[n-1].Sum[0]%listOdds == 0)
}

var zeroPage page

// leadingZeros counts the zero bytes that start p.
func leadingZeros(p []byte) int {
	n := 0
	for len(p)-n >= pageSize && bytes.Equal(p[n:n+pageSize], zeroPage[:]) {
		n += pageSize
	}
	for ; len(p)-n >= 8; n += 8 {
		if w := binary.LittleEndian.Uint64(p[n:]); w != 0 {
			return n + bits.TrailingZeros64(w)/8
		}
	}
	for n < len(p) && p[n] == 0 {
		n++
	}
	return n
}
