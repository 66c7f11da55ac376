package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// stallLimit is how long any step of a run may go without progress.
const stallLimit = 90 * time.Second

// A plan is one run: some heights with every validator, and then one is away and comes back.
type plan struct {
	swellProgram string
	// scenario gives the validators and their links. Without it, so many run on loopback.
	scenario     string
	validators   int
	usesSwell    bool
	tuning       tuning
	payloadBytes int
	// pause is CometBFT's timeout_commit.
	pause time.Duration
	// retained is Swell's retention, or zero for its default.
	retained int
	// warmUp is how many heights pass while validators find each other and measure their links.
	warmUp int64
	// measured is how many are then timed, before anybody leaves.
	measured int64
	// The last validator is killed, and stays away for this long and for so many heights, at least.
	away        time.Duration
	awayHeights int64
}

// A result is what the validators reported of a run in which all agreed.
type result struct {
	// took has, in order, the time from each measured proposal until each validator had executed it.
	took []time.Duration
	// interval is the mean time from one of those heights to the next.
	interval time.Duration
	// upload is a validator's mean wire bytes in them, as a multiple of the payload.
	upload float64
	// missed is how many heights the absent validator had to catch up on.
	missed int64
	// catchUp lasts from its restart until it votes at the newest height.
	catchUp  time.Duration
	supplied int
	// full and short count the heights whose payloads had the planned length, and those that Swell's advice shortened.
	full, short int
}

func (r result) percentile(share int) time.Duration {
	return r.took[(len(r.took)*share+99)/100-1]
}

type report struct {
	validator int
	news
}

// A network is the processes of a run, and what they have reported.
type network struct {
	plan
	folder    string
	links     *links
	processes [][]*exec.Cmd
	reports   chan report
	readers   sync.WaitGroup
	// heights and votes have each validator's last.
	heights, votes []int64
	hashes         map[int64][]byte
	result         result
}

// run carries out a plan in a new folder. It fails unless all validators execute the same payloads.
func run(ctx context.Context, p plan, folder string) (result, error) {
	n := &network{plan: p, folder: folder, reports: make(chan report), hashes: map[int64][]byte{}}
	var err error
	if p.scenario == "" {
		n.links = onLoopback(p.validators)
	} else if n.links, err = borrowLinks(p.swellProgram, p.scenario); err != nil {
		return result{}, err
	}
	defer n.links.close()
	count := len(n.links.hosts)
	n.processes, n.heights, n.votes = make([][]*exec.Cmd, count), make([]int64, count), make([]int64, count)
	if err := writeGenesis(folder, p, n.links.hosts); err != nil {
		return result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer n.readers.Wait()
	defer cancel()
	for i := range count {
		defer n.kill(i)
		if err := n.start(ctx, i); err != nil {
			return result{}, err
		}
	}
	if err = n.measure(ctx); err == nil && (p.away > 0 || p.awayHeights > 0) {
		err = n.leaveAndReturn(ctx, count-1)
	}
	slices.Sort(n.result.took)
	return n.result, err
}

func (n *network) measure(ctx context.Context) error {
	var at [2]time.Time
	var sent [2]int64
	for i, height := range []int64{n.warmUp, n.warmUp + n.measured} {
		err := n.until(ctx, n.lowest, func() bool { return n.lowest() >= height })
		if err != nil {
			return err
		}
		at[i] = time.Now()
		if sent[i], err = n.links.sentBytes(); err != nil {
			return err
		}
	}
	payloads := float64(n.measured) * float64(n.payloadBytes) * float64(len(n.heights))
	n.result.interval = at[1].Sub(at[0]) / time.Duration(n.measured)
	n.result.upload = float64(sent[1]-sent[0]) / payloads
	return nil
}

func (n *network) leaveAndReturn(ctx context.Context, absent int) error {
	n.kill(absent)
	left, height := time.Now(), n.heights[absent]
	log.Printf("Validator %d is killed at height %d.", absent, height)
	isOver := func() bool { return time.Since(left) >= n.away && n.highest()-height >= n.awayHeights }
	if err := n.until(ctx, n.highest, isOver); err != nil {
		return err
	}
	back := time.Now()
	n.result.missed = n.highest() - n.heights[absent]
	log.Printf("It restarts after %s, %d heights behind.", back.Sub(left).Round(time.Second), n.result.missed)
	if err := n.start(ctx, absent); err != nil {
		return err
	}
	// It makes progress only while it gains on the others.
	lead := func() int64 { return n.heights[absent] - n.highest() }
	// Two thirds decide a height, so a validator on a slow link may vote just after it is final.
	if err := n.until(ctx, lead, func() bool { return n.votes[absent] >= n.highest() }); err != nil {
		return err
	}
	n.result.catchUp = time.Since(back)
	log.Printf("It votes again at height %d.", n.votes[absent])
	last := n.highest() + 2
	return n.until(ctx, n.lowest, func() bool { return n.lowest() >= last })
}

func (n *network) lowest() int64  { return slices.Min(n.heights) }
func (n *network) highest() int64 { return slices.Max(n.heights) }

// until takes reports until isDone. It fails if progress reaches no new best for too long.
func (n *network) until(ctx context.Context, progress func() int64, isDone func() bool) error {
	best, stalled := progress(), time.NewTimer(stallLimit)
	for !isDone() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stalled.C:
			return fmt.Errorf("the chain has stalled at the heights %v; see the logs in %s", n.heights, n.folder)
		case r := <-n.reports:
			if err := n.take(r); err != nil {
				return err
			}
		}
		if progress() > best {
			best = progress()
			stalled.Reset(stallLimit)
		}
	}
	return nil
}

func (n *network) take(r report) error {
	switch r.Kind {
	case voted:
		n.votes[r.validator] = r.Height
	case supplied:
		n.result.supplied++
	case finalised:
		if r.Bytes > n.payloadBytes || (!n.usesSwell && r.Bytes != n.payloadBytes) {
			return fmt.Errorf("validator %d executed %d bytes at height %d, and not %d", r.validator, r.Bytes, r.Height, n.payloadBytes)
		}
		if n.hashes[r.Height] == nil {
			n.hashes[r.Height] = r.Hash
			if r.Bytes == n.payloadBytes {
				n.result.full++
			} else {
				n.result.short++
			}
			n.trimLogs()
			if r.Height%10 == 0 {
				log.Printf("Height %d is final.", r.Height)
			}
		}
		// A restarted validator may execute a height again, but may skip none.
		if r.Height > n.heights[r.validator]+1 || !bytes.Equal(r.Hash, n.hashes[r.Height]) {
			return fmt.Errorf("validator %d differs from the others at height %d", r.validator, r.Height)
		}
		n.heights[r.validator] = r.Height
		if r.Height > n.warmUp && r.Height <= n.warmUp+n.measured {
			n.result.took = append(n.result.took, r.Took)
		}
	}
	return nil
}

// trimLogs deletes all but the newest files of each write-ahead log, as CometBFT does only at 1 GB. It
// writes every part of a block there as often as it comes, and a restart reads only the last height.
func (n *network) trimLogs() {
	const kept = 3
	for i := range n.heights {
		files, _ := filepath.Glob(filepath.Join(homeOf(n.folder, i), "data", "cs.wal", "wal.???"))
		for _, file := range files[:max(len(files)-kept, 0)] {
			_ = os.Remove(file)
		}
	}
}

// start runs a validator's processes: its Swell node if it has one, and CometBFT with the application.
func (n *network) start(ctx context.Context, validator int) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	h, home := n.links.hosts[validator], homeOf(n.folder, validator)
	if n.usesSwell {
		node := h.command(n.swellProgram, "run", "--config", filepath.Join(home, "swell", "config.toml"))
		if err := n.spawn(validator, node, filepath.Join(home, "swell.log")); err != nil {
			return err
		}
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer writer.Close()
	n.readers.Go(func() { n.listen(ctx, validator, reader) })
	comet := h.command(self, "validator", home)
	comet.Stdout = writer
	return n.spawn(validator, comet, filepath.Join(home, "cometbft.log"))
}

func (n *network) spawn(validator int, cmd *exec.Cmd, logPath string) error {
	file, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	cmd.Stderr = file
	if err := cmd.Start(); err != nil {
		return err
	}
	n.processes[validator] = append(n.processes[validator], cmd)
	return nil
}

func (n *network) listen(ctx context.Context, validator int, output io.ReadCloser) {
	defer output.Close()
	for lines := json.NewDecoder(output); ; {
		r := report{validator: validator}
		if lines.Decode(&r.news) != nil {
			return
		}
		select {
		case n.reports <- r:
		case <-ctx.Done():
			return
		}
	}
}

func (n *network) kill(validator int) {
	for _, cmd := range n.processes[validator] {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	n.processes[validator] = nil
}
