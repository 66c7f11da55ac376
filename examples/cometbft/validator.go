package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	cometlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	rpc "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/types"

	"swell"
)

const (
	swellPort = 7400
	p2pPort   = 26656
	rpcPort   = 26657
)

// settings are one validator's. They are in its folder, beside CometBFT's and Swell's own files.
type settings struct {
	Address string
	// Neighbours are CometBFT's persistent peers, each as ID@ADDRESS:PORT.
	Neighbours []string
	// Others are the other validators' addresses.
	Others []string
	// API is Swell's. Without it, CometBFT carries the payloads itself.
	API          string
	PayloadBytes int
	Pause        time.Duration
	Tuning       tuning
}

// tuning has the settings of CometBFT that decide how fast it gossips a block.
type tuning struct {
	// Degree is how many neighbours a validator has. Zero means all.
	Degree int
	// Rate is send_rate and recv_rate, in bytes a second on each connection.
	Rate int64
	// PacketBytes is max_packet_msg_payload_size.
	PacketBytes int
	// Sleep is flush_throttle_timeout and peer_gossip_sleep_duration.
	Sleep time.Duration
}

// news is a line on a validator's standard output.
type news struct {
	Kind   string
	Height int64         `json:",omitempty"`
	Bytes  int           `json:",omitempty"`
	Hash   []byte        `json:",omitempty"`
	Took   time.Duration `json:",omitempty"`
}

const (
	voted     = "voted"
	finalised = "finalised"
	supplied  = "supplied"
)

func tell(n news) {
	if err := json.NewEncoder(os.Stdout).Encode(n); err != nil {
		log.Fatal(err)
	}
}

func cometConfig(home string, s settings) *config.Config {
	c := config.DefaultConfig().SetRoot(home)
	c.P2P.ListenAddress = fmt.Sprintf("tcp://%s:%d", s.Address, p2pPort)
	c.RPC.ListenAddress = fmt.Sprintf("tcp://%s:%d", s.Address, rpcPort)
	c.P2P.PersistentPeers = strings.Join(s.Neighbours, ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate = s.Tuning.Rate, s.Tuning.Rate
	c.P2P.MaxPacketMsgPayloadSize = s.Tuning.PacketBytes
	c.P2P.FlushThrottleTimeout = s.Tuning.Sleep
	c.Consensus.PeerGossipSleepDuration = s.Tuning.Sleep
	// A slow block must show as slow, and not as a lost round.
	c.Consensus.TimeoutPropose = patience
	c.Consensus.TimeoutCommit = s.Pause
	// Proposers make their own payloads. Without this, each would also be stored in an index.
	c.Mempool.Type, c.TxIndex.Indexer = config.MempoolTypeNop, "null"
	return c
}

// runValidator runs CometBFT as a library, with the application in the same process, until it is killed.
func runValidator(ctx context.Context, home string) error {
	var s settings
	if err := readJSON(filepath.Join(home, "settings.json"), &s); err != nil {
		return err
	}
	c := cometConfig(home, s)
	signer := privval.LoadFilePV(c.PrivValidatorKeyFile(), c.PrivValidatorStateFile())
	nodeKey, err := p2p.LoadNodeKey(c.NodeKeyFile())
	if err != nil {
		return err
	}
	var carrier carrier = gossip{}
	var side *sidecar
	failed := make(chan error, 2)
	if s.API != "" {
		if side, err = newSidecar(home, s, c, signer.GetAddress()); err != nil {
			return err
		}
		carrier = side
		// NewNode may replay old blocks for long, and peers may need the archive meanwhile.
		go func() { failed <- side.serveArchive(ctx) }()
	}
	app, err := newApplication(home, carrier, s.PayloadBytes)
	if err != nil {
		return err
	}
	logger := cometlog.NewFilter(cometlog.NewTMLogger(os.Stderr), cometlog.AllowError())
	comet, err := node.NewNode(c, signer, nodeKey, proxy.NewLocalClientCreator(app),
		node.DefaultGenesisDocProviderFunc(c), config.DefaultDBProvider,
		node.DefaultMetricsProvider(c.Instrumentation), logger)
	if err != nil {
		return err
	}
	if side != nil {
		rounds, err := comet.EventBus().Subscribe(ctx, "swell", types.EventQueryNewRound, roundsPerHeight)
		if err != nil {
			return err
		}
		go func() { failed <- followRounds(ctx, rounds, side) }()
	}
	if err := comet.Start(); err != nil {
		return err
	}
	return <-failed
}

func followRounds(ctx context.Context, rounds types.Subscription, side *sidecar) error {
	for {
		select {
		case event := <-rounds.Out():
			side.onRound(ctx, event.Data().(types.EventDataNewRound))
		case <-rounds.Canceled():
			return rounds.Err()
		}
	}
}

func newSidecar(home string, s settings, c *config.Config, me types.Address) (*sidecar, error) {
	client, err := swell.Open(s.API, filepath.Join(home, "swell", "token"), "")
	if err != nil {
		return nil, err
	}
	genesis, err := types.GenesisDocFromFile(c.GenesisFile())
	if err != nil {
		return nil, err
	}
	side := &sidecar{node: client, me: me.String(), turn: make(chan uint64, 1)}
	for _, address := range s.Others {
		peer, err := rpc.New(fmt.Sprintf("tcp://%s:%d", address, rpcPort), "/websocket")
		if err != nil {
			return nil, err
		}
		side.peers = append(side.peers, peer)
	}
	if side.archive, err = openArchive(filepath.Join(home, "archive")); err != nil {
		return nil, err
	}
	return side, json.Unmarshal(genesis.AppState, &side.genesis)
}
