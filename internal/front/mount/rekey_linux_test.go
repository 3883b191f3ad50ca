package mount

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func TestRekeyKeepsDraftsAndSightingsFromTheOldKey(t *testing.T) {
	dir := t.TempDir()
	home, old, fresh := disk.Dir(dir), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	var data []byte
	for d := (draft{name: "d"}); d.records < 3; d.records++ {
		sealed := newSealer(old).Seal(nil, nil, must.Get(binary.Append(nil, binary.BigEndian, draftRecord{Kind: draftClear})), d.place())
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(sealed))), sealed...)
	}
	err := errors.Join(
		home.Mkdir(draftsName), disk.WriteFile(home, draftsName+"/d", append(data, 0, 0, 1, 0, 7)), // with a torn record
		disk.WriteFile(home, openedName, newSealer(old).Seal(nil, nil, make([]byte, sightingSize), nil)),
		Rekey(home, old, fresh), Rekey(home, old, fresh),
	)
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]int{string(old): 0, string(fresh): 4} {
		ds, opened := &drafts{table: &table{env: &env{home: dir}}, sealer: newSealer([]byte(key))}, 0
		if err := ds.readDraft("d", func(draftRecord, []byte) error { opened++; return nil }); err != nil {
			t.Fatal(err)
		}
		if _, err := ds.sealer.Open(nil, nil, must.Get(disk.ReadFile(home, openedName)), nil); err == nil {
			opened++
		}
		if opened != want {
			t.Errorf("key %x opens %d records, not %d", key[:1], opened, want)
		}
	}
}
