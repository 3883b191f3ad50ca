package invite

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"
)

var sample = Code{
	secret: [16]byte{1}, circle: fingerprint{2}, sponsor: fingerprint{3},
	Addrs: []string{"192.0.2.7:4100", "[2001:db8::1]:65535"},
	Hubs:  []string{"hub.example:443"},
}

func TestCodeSurvivesWrappingAndCase(t *testing.T) {
	text := sample.String()
	got, err := ParseCode(" " + strings.ToUpper(text[:40]) + "\r\n" + text[40:] + "\n")
	if err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("ParseCode = %v, %v", got, err)
	}
}

func TestMistypedCodesAreRefused(t *testing.T) {
	text := sample.String()
	for i := range text {
		other := "a"
		if text[i] == 'a' {
			other = "b"
		}
		for _, bad := range []string{text[:i], text[:i] + other + text[i+1:]} {
			if _, err := ParseCode(bad); err == nil {
				t.Errorf("accepted %q", bad)
			}
		}
	}
	if _, err := ParseCode("lockbox2" + text[len(codePrefix):]); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("a newer code gave %v", err)
	}
}

// The checksum is added here, or the fuzzer would never get past it.
func FuzzParseCode(f *testing.F) {
	b, _ := codeEncoding.DecodeString(sample.String()[len(codePrefix):])
	f.Add(b[:len(b)-crc32.Size])
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = ParseCode(string(b))
		text := codePrefix + codeEncoding.EncodeToString(binary.BigEndian.AppendUint32(b[:len(b):len(b)], crc32.ChecksumIEEE(b)))
		if c, err := ParseCode(text); err == nil && (c.String() != text || len(c.Addrs) > maxAddrs || len(c.Hubs) > maxAddrs) {
			t.Errorf("accepted %q as %v", text, c)
		}
	})
}
