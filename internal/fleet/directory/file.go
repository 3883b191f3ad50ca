package directory

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"lockbox/internal/base/disk"
)

const fileVersion = 1

func fileHeader(body []byte) []byte {
	return fmt.Appendf(nil, "%d %x\n", fileVersion, sha256.Sum256(body))
}

func writeFile(dir disk.FS, name string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return disk.WriteFile(dir, name, append(fileHeader(body), body...))
}

func readFile(dir disk.FS, name string, value any) error {
	data, err := disk.ReadFile(dir, name)
	if err != nil {
		return err
	}
	if n := len(fileHeader(nil)); len(data) < n || string(data[:n]) != string(fileHeader(data[n:])) || json.Unmarshal(data[n:], value) != nil {
		return fmt.Errorf("the file %s is damaged: restore it from a backup, or delete it and have the directory send everyone again", name)
	}
	return nil
}
