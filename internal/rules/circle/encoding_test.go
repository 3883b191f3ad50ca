package circle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
)

func sample() (*history, *Log) {
	h := baseHistory("x evict L after r4 by admin", "y leave C after r4 by C", "z phrase phrase2 after x,y by A,admin")
	return h, h.log("x", "y", "z")
}

func TestLogFile(t *testing.T) {
	_, l := sample()
	file := l.Marshal()
	sameLog(t, must.Get(Parse(file)), l)
	sameLog(t, must.Get(Load(file)), l)
	for i := range file {
		damaged := bytes.Clone(file)
		damaged[i] ^= 2
		if _, err := Load(damaged); err == nil || errors.Is(err, org.ErrNewer) {
			t.Fatalf("byte %d changed: %v", i, err)
		}
		if _, err := Load(file[:i]); err == nil {
			t.Fatalf("a log cut at %d loaded", i)
		}
	}
}

func TestNewerLogIsRefused(t *testing.T) {
	file := append([]byte(logMagic+"\x02"), make([]byte, 50)...)
	if _, err := Load(binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file))); !errors.Is(err, org.ErrNewer) {
		t.Fatal(err)
	}
}

func TestEveryByteOfARecordIsAuthenticated(t *testing.T) {
	h, _ := sample()
	l := h.log("x", "y")
	for i := range h.raw["z"] {
		forged := bytes.Clone(h.raw["z"])
		forged[i] ^= 1
		if next, err := l.Merge([][]byte{forged}); err == nil || next != l {
			t.Fatalf("taken with byte %d changed", i)
		}
	}
}

func FuzzRecord(f *testing.F) {
	h, l := sample()
	for _, raw := range h.raw {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if d, err := ParseDraft(data); err == nil && !bytes.Equal(d.Marshal(), data) {
			t.Fatal("accepted bytes encode differently")
		}
		if next, _ := l.Merge([][]byte{data}); next != l {
			t.Fatal("a record was forged")
		}
	})
}

func FuzzLog(f *testing.F) {
	_, l := sample()
	f.Add(l.Marshal()[:len(l.Marshal())-crc32.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := Load(binary.BigEndian.AppendUint32(bytes.Clone(data), crc32.ChecksumIEEE(data))); err == nil {
			sameLog(t, must.Get(Load(l.Marshal())), l)
		}
	})
}

// A record's id leaves its signatures out, so a known id must not vouch for them.
func TestParseBesideChecksAChangedSignature(t *testing.T) {
	_, l := sample()
	file := l.Marshal()
	sameLog(t, must.Get(ParseBeside(file, l)), l)
	body := file[:len(file)-crc32.Size]
	body[len(body)-1] ^= 1
	if _, err := ParseBeside(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)), l); err == nil {
		t.Error("a forged signature passed")
	}
}

func BenchmarkParse(b *testing.B) {
	_, l := sample()
	for name, parse := range map[string]func([]byte) (*Log, error){"verified": Parse, "trusted": Load} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for file := l.Marshal(); b.Loop(); {
				must.Get(parse(file))
			}
		})
	}
}

func BenchmarkFlood(b *testing.B) {
	h := baseHistory("x evict L after r4 by admin")
	l := must.Get(h.log().Restore(h.records(h.flood("a", MaxStanding)...)))
	for b.Loop() {
		must.Get(l.Hear(id("A"), h.records("x")))
	}
}
