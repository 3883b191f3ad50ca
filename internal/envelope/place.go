package envelope

import (
	"encoding/binary"
	"math"

	"lockbox/internal/compact"
	"lockbox/internal/folder"
)

// AppendPlace encodes a place.
func AppendPlace(b []byte, p folder.Place) []byte {
	return binary.AppendUvarint(append(b, p.Line[:]...), uint64(p.N))
}

// ReadPlace decodes a place.
func ReadPlace(r *compact.Reader) folder.Place {
	p := folder.Place{Line: folder.LineID(r.Fixed(len(folder.LineID{}))), N: uint32(r.UpTo(math.MaxUint32))}
	if p.N == 0 {
		r.Fail()
	}
	return p
}

// AppendPlaces encodes a list of places.
func AppendPlaces(b []byte, places []folder.Place) []byte {
	b = binary.AppendUvarint(b, uint64(len(places)))
	for _, p := range places {
		b = AppendPlace(b, p)
	}
	return b
}

// ReadPlaces decodes a list of places.
func ReadPlaces(r *compact.Reader) []folder.Place {
	var places []folder.Place
	for n := r.UpTo(MaxReplaces); n > 0 && r.OK(); n-- {
		places = append(places, ReadPlace(r))
	}
	return places
}
