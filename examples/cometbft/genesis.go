package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"swell"
)

var keyInEntry = regexp.MustCompile(`(?m)^key = "([0-9a-f]{64})"`)

func homeOf(folder string, validator int) string {
	return filepath.Join(folder, strconv.Itoa(validator))
}

// writeGenesis makes every validator's keys and settings. The consensus keys are secp256k1, and the
// genesis state binds a Swell key to each.
func writeGenesis(folder string, p plan, hosts []host) error {
	genesis := types.GenesisDoc{ChainID: "example", ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Validator.PubKeyTypes = []string{types.ABCIPubKeyTypeSecp256k1}
	genesis.ConsensusParams.Block.MaxBytes = int64(p.payloadBytes) + 2<<20
	var ids []p2p.ID
	for i := range hosts {
		c := config.DefaultConfig().SetRoot(homeOf(folder, i))
		config.EnsureRoot(c.RootDir)
		// The settings are made in cometConfig, so this file of defaults would mislead.
		if err := os.Remove(filepath.Join(c.RootDir, "config", "config.toml")); err != nil {
			return err
		}
		// These keys are no secret. They give every run the same order of proposers.
		key := secp256k1.GenPrivKeySecp256k1([]byte(strconv.Itoa(i)))
		privval.NewFilePV(key, c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()).Save()
		member := types.GenesisValidator{Address: key.PubKey().Address(), PubKey: key.PubKey(), Power: 1}
		genesis.Validators = append(genesis.Validators, member)
		nodeKey, err := p2p.LoadOrGenNodeKey(c.NodeKeyFile())
		if err != nil {
			return err
		}
		ids = append(ids, nodeKey.ID())
	}
	if p.usesSwell {
		state, err := writeRoster(folder, p, hosts, genesis.Validators)
		if err != nil {
			return err
		}
		if genesis.AppState, err = json.Marshal(state); err != nil {
			return err
		}
	}
	genesis.GenesisTime = time.Now()
	for i := range hosts {
		home := homeOf(folder, i)
		if err := genesis.SaveAs(config.DefaultConfig().SetRoot(home).GenesisFile()); err != nil {
			return err
		}
		if err := writeJSON(filepath.Join(home, "settings.json"), settingsOf(i, p, hosts, ids)); err != nil {
			return err
		}
	}
	return nil
}

func settingsOf(me int, p plan, hosts []host, ids []p2p.ID) settings {
	s := settings{Address: hosts[me].address, PayloadBytes: p.payloadBytes, Pause: p.pause, Tuning: p.tuning}
	if p.usesSwell {
		s.API = fmt.Sprintf("%s:%d", hosts[me].loopback, swellPort)
	}
	for other, h := range hosts {
		if other == me {
			continue
		}
		s.Others = append(s.Others, h.address)
		if areNeighbours(me, other, len(hosts), p.tuning.Degree) {
			s.Neighbours = append(s.Neighbours, fmt.Sprintf("%s@%s:%d", ids[other], h.address, p2pPort))
		}
	}
	return s
}

// areNeighbours joins a ring with chords of 1, 4, 6 and 7 places. Among 16, a degree of 4 then leaves
// no validator more than three hops away, and a degree of 6 no more than two.
func areNeighbours(one, other, count, degree int) bool {
	for _, chord := range []int{1, 4, 6, 7}[:min(degree/2, 4)] {
		if (one+chord)%count == other || (other+chord)%count == one {
			return true
		}
	}
	return degree == 0
}

// writeRoster does what the operators of a real network would.
func writeRoster(folder string, p plan, hosts []host, members []types.GenesisValidator) (*genesisState, error) {
	roster, state := filepath.Join(folder, "roster.toml"), &genesisState{Keys: map[string]string{}}
	create := []string{"roster", "new", roster, "--rounds-per-height", strconv.Itoa(roundsPerHeight),
		"--last-slot", strconv.Itoa(slotsPerEpoch - 1), "--slot-ms", strconv.FormatInt(p.pause.Milliseconds(), 10)}
	// This is Swell's default. No height is shorter than the pause.
	state.RetainedHeights = max(100, uint64(10*time.Minute/max(p.pause, time.Millisecond)))
	if p.retained > 0 {
		state.RetainedHeights = uint64(p.retained)
		create = append(create, "--retained-slots", strconv.Itoa(p.retained))
	}
	for i, h := range hosts {
		out, address := filepath.Join(homeOf(folder, i), "swell"), fmt.Sprintf("%s:%d", h.address, swellPort)
		entry, err := p.runSwell("join", "--out", out, "--roster", roster, "--address", address,
			"--listen", address, "--api", fmt.Sprintf("%s:%d", h.loopback, swellPort))
		if err != nil {
			return nil, err
		}
		key := string(keyInEntry.FindSubmatch(entry)[1])
		state.Keys[members[i].Address.String()] = key
		state.Validators = append(state.Validators, swell.Validator{Key: key, Address: address, Stake: uint64(members[i].Power)})
		create = append(create, filepath.Join(out, "entry.toml"))
	}
	_, err := p.runSwell(create...)
	return state, err
}

func (p plan) runSwell(args ...string) ([]byte, error) {
	said, err := exec.Command(p.swellProgram, args...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("swell %s: %w: %s", args[0], err, said)
	}
	return said, nil
}
