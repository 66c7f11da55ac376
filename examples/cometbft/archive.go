package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"swell"
)

// An archive is a folder with every decided payload, named by its root. Each validator has one. A height
// passes only when over two thirds have executed the last, so they all have it before Swell lets it go.
type archive string

func openArchive(folder string) (archive, error) {
	return archive(folder), errors.Join(os.MkdirAll(folder, 0o700), syncName(folder))
}

func (a archive) path(root swell.Root) string { return filepath.Join(string(a), root.String()) }

// checksum ties a payload to the root by which Swell gave it, since only Swell can compute roots.
func checksum(root swell.Root, payload []byte) []byte {
	return fmt.Appendf(nil, "%s %x\n", root, sha256.Sum256(payload))
}

// keeping is held during a write. A repair may write the payload that is being settled, by the same temporary file.
var keeping sync.Mutex

// keep returns once the payload would outlast a power cut.
func (a archive) keep(root swell.Root, payload []byte) error {
	keeping.Lock()
	defer keeping.Unlock()
	if err := writeWhole(a.path(root), payload); err != nil {
		return err
	}
	return writeWhole(a.path(root)+".sum", checksum(root, payload))
}

// remove deletes a payload if it can. One that stays costs only its room.
func (a archive) remove(root swell.Root) {
	_, _ = os.Remove(a.path(root)), os.Remove(a.path(root)+".sum")
}

// read gives the file of a root, and says whether it is known to be as it was written.
func (a archive) read(root swell.Root) (payload []byte, isSound bool, err error) {
	if payload, err = os.ReadFile(a.path(root)); err != nil {
		return nil, false, err
	}
	sum, _ := os.ReadFile(a.path(root) + ".sum")
	return payload, bytes.Equal(sum, checksum(root, payload)), nil
}
