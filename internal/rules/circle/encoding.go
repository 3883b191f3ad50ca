package circle

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"lockbox/internal/rules/org"
)

const (
	formatVersion = 1
	logMagic      = "LBXLOG"
)

var errMalformed = errors.New("malformed membership record")

// encode lays out any body whose fields fit their length prefixes.
func (b *Body) encode() []byte {
	out := []byte{formatVersion, byte(b.Kind)}
	out = append(out, b.Circle[:]...)
	out = append(out, byte(len(b.Parents)))
	for _, p := range b.Parents {
		out = append(out, p[:]...)
	}
	out = binary.BigEndian.AppendUint64(out, uint64(b.Time))
	out = append(out, b.Subject[:]...)
	out = append(out, b.Member[:]...)
	out = append(out, b.Owner[:]...)
	out = appendField(out, []byte(b.Name))
	out = appendField(out, b.KEM)
	out = appendField(out, b.Cert.Marshal())
	if b.Rivals != nil {
		out[1] = byte(byRivals)
		out = append(out, byte(len(b.Rivals)))
		for _, key := range b.Rivals {
			out = append(out, key[:]...)
		}
	}
	return out
}

func appendField(out, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(out, uint16(len(field))), field...)
}

// decodeRecord checks a record's form but no signature. The result aliases data.
func decodeRecord(data []byte) (*Record, error) { return decode(data, (*Body).checkShape) }

func decode(data []byte, check func(*Body) error) (*Record, error) {
	switch {
	case len(data) > 0 && data[0] > formatVersion:
		return nil, fmt.Errorf("membership record: %w", org.ErrNewer)
	case len(data) == 0 || len(data) > MaxRecordSize || data[0] != formatVersion:
		return nil, errMalformed
	}
	r := &Record{raw: data}
	s := cryptobyte.String(data[1:])
	var parents uint8
	ok := s.ReadUint8((*uint8)(&r.Kind)) && s.CopyBytes(r.Circle[:]) && s.ReadUint8(&parents)
	r.Parents = make([]RecordID, parents)
	for i := range r.Parents {
		ok = ok && s.CopyBytes(r.Parents[i][:])
	}
	var time uint64
	var name, kem, cert cryptobyte.String
	ok = ok && s.ReadUint64(&time) && s.CopyBytes(r.Subject[:]) && s.CopyBytes(r.Member[:]) && s.CopyBytes(r.Owner[:]) &&
		s.ReadUint16LengthPrefixed(&name) && s.ReadUint16LengthPrefixed(&kem) && s.ReadUint16LengthPrefixed(&cert)
	if r.Kind == byRivals {
		var rivals uint8
		ok = ok && s.ReadUint8(&rivals)
		r.Kind, r.Rivals = Phrase, make([]org.Key, rivals)
		for i := range r.Rivals {
			ok = ok && s.CopyBytes(r.Rivals[i][:])
		}
	}
	if !ok {
		return nil, errMalformed
	}
	r.Time, r.Name, r.KEM = int64(time), string(name), kem[:len(kem):len(kem)]
	if len(cert) > 0 {
		var err error
		if r.Cert, err = org.DecodeCert(cert); err != nil {
			return nil, err
		}
	}
	if err := check(&r.Body); err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	if len(s) != len(r.signers())*ed25519.SignatureSize {
		return nil, errMalformed
	}
	r.ID = hashBody(data[:len(data)-len(s)])
	return r, nil
}

// Marshal returns the log as a file.
func (l *Log) Marshal() []byte {
	out := append([]byte(logMagic), formatVersion)
	out = append(out, l.id[:]...)
	for _, n := range l.nodes {
		out = appendField(out, n.raw)
	}
	return binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(out))
}

// Parse reads the output of Marshal and verifies every record.
func Parse(data []byte) (*Log, error) { return ParseBeside(data, nil) }

// ParseBeside is Parse, but does not check again the signatures of a record that is
// in verified, byte for byte. That log may be nil.
func ParseBeside(data []byte, verified *Log) (*Log, error) {
	return parse(data, func(r *Record) error {
		if verified != nil && slices.ContainsFunc(verified.nodes, func(n *node) bool { return bytes.Equal(n.raw, r.raw) }) {
			return nil
		}
		return r.verify()
	})
}

// Load is Parse without the signature checks, for a file that this machine
// wrote itself. It still notices damage.
func Load(data []byte) (*Log, error) { return parse(data, trust) }

func parse(data []byte, verify func(*Record) error) (*Log, error) {
	rest, ok := bytes.CutPrefix(data, []byte(logMagic))
	if !ok || len(rest) < 1+len(ID{})+crc32.Size || rest[0] == 0 {
		return nil, errors.New("not a membership log")
	}
	// The checksum comes first, or one flipped bit could pass for a newer version.
	errDamaged := errors.New("the membership log is damaged")
	end := len(data) - crc32.Size
	if crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, errDamaged
	}
	if rest[0] > formatVersion {
		return nil, fmt.Errorf("membership log: %w", org.ErrNewer)
	}
	var id ID
	s := cryptobyte.String(rest[1 : len(rest)-crc32.Size])
	s.CopyBytes(id[:])
	var records [][]byte
	for !s.Empty() {
		var record cryptobyte.String
		if !s.ReadUint16LengthPrefixed(&record) {
			return nil, errDamaged
		}
		records = append(records, record)
	}
	l, err := Empty(id).merge(records, verify)
	if err != nil {
		return nil, fmt.Errorf("reading the membership log: %w", err)
	}
	return l, nil
}
