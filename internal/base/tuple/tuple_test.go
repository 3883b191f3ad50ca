package tuple

import (
	"bytes"
	"testing"
)

func TestAddedFieldsCostNothingUntilTheyAreUsed(t *testing.T) {
	type grown struct{ Old, Newer, Newest int }
	for value, want := range map[grown][]byte{{}: {0x81, 0}, {1, 2, 0}: {0x82, 1, 2}, {1, 0, 3}: {0x83, 1, 0, 3}} {
		var back grown
		data, err := Marshal(&value, 1)
		if err != nil || !bytes.Equal(data, want) || Unmarshal(data, &back, 1) != nil || back != value {
			t.Errorf("%v became %x (%v), and then %v", value, data, err, back)
		}
	}
	if Unmarshal([]byte{0x80}, new(grown), 1) == nil {
		t.Error("a required field may be missing")
	}
}
