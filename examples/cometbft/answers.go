package main

import (
	"encoding/hex"
	"errors"
	"io/fs"
)

// answers are what this validator has said to the proposals of one height.
//
// After a crash CometBFT goes through that height again, and asks the same questions in the same order. Its
// signer refuses a vote that differs from the one that it signed then, which may never have been sent, and
// a round with too few votes never ends. An answer depends on what had arrived, so it is saved before it is given.
type answers struct {
	Height int64
	// ByBlock has them in order for each block's hash. One that is proposed again in a later round gets a new answer.
	ByBlock map[string][]bool

	file string
	// asked counts this process's questions about each block.
	asked map[string]int
}

func loadAnswers(file string) (*answers, error) {
	a := &answers{file: file, ByBlock: map[string][]bool{}, asked: map[string]int{}}
	if err := readJSON(file, a); !errors.Is(err, fs.ErrNotExist) {
		return a, err
	}
	return a, nil
}

// give repeats the answer that this question had before a restart, or else has judge make one.
func (a *answers) give(height int64, hash []byte, judge func() bool) (bool, error) {
	if height != a.Height {
		a.Height = height
		clear(a.ByBlock)
		clear(a.asked)
	}
	block := hex.EncodeToString(hash)
	turn := a.asked[block]
	a.asked[block]++
	if turn < len(a.ByBlock[block]) {
		return a.ByBlock[block][turn], nil
	}
	answer := judge()
	a.ByBlock[block] = append(a.ByBlock[block], answer)
	return answer, writeJSON(a.file, a)
}
