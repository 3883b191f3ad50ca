package cli

import "testing"

func TestSizeWithACommaIsRefused(t *testing.T) {
	var size byteSize
	for _, text := range []string{"0,5GB", "1,000kB", "1,5MB/s"} {
		if size.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%s is read as %d", text, size)
		}
	}
	if err := size.UnmarshalText([]byte("0.5GB")); err != nil || size != 5e8 {
		t.Errorf("0.5GB is read as %d, %v", size, err)
	}
}
