// A chain on unmodified CometBFT whose blocks travel by Swell, or for comparison by CometBFT's own
// gossip. README.md says how to run it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"
)

var (
	// stock is CometBFT as it comes.
	stock = tuning{Rate: 5_120_000, PacketBytes: 1024, Sleep: 100 * time.Millisecond}
	// brisk passes votes on without delay. The chain has it when Swell carries the payloads.
	brisk = tuning{Rate: 5_120_000, PacketBytes: 1024, Sleep: 10 * time.Millisecond}
)

const (
	// unlimited is a rate that no link here has.
	unlimited = 1e9
	// trialHeights is how many heights each tuning of the gossip is tried for.
	trialHeights = 8
)

func main() {
	log.SetFlags(log.Ltime)
	if len(os.Args) == 3 && os.Args[1] == "validator" {
		log.Fatal(runValidator(context.Background(), os.Args[2]))
	}
	p := plan{usesSwell: true, tuning: brisk, warmUp: 8}
	flag.StringVar(&p.swellProgram, "swell", "swell", "the swell program")
	flag.StringVar(&p.scenario, "scenario", "network.toml", "the validators and their links")
	flag.IntVar(&p.validators, "loopback", 0, "run so many validators with no caps, which needs no root")
	flag.DurationVar(&p.pause, "pause", 2*time.Second, "CometBFT's timeout_commit")
	flag.IntVar(&p.retained, "retained", 0, "for how many heights Swell keeps a block (default: ten minutes)")
	flag.Int64Var(&p.measured, "heights", 32, "how many heights are measured before a validator leaves")
	flag.DurationVar(&p.away, "away", 2*time.Minute, "how long that validator is away")
	megabytes := flag.Float64("mb", 4, "the size of a block")
	compares := flag.Bool("compare", false, "also tune CometBFT's own gossip, and run the chain on it")
	flag.Parse()
	if p.payloadBytes = int(*megabytes * 1e6); p.payloadBytes < payloadHeadBytes || p.measured < 1 {
		log.Fatal("give a larger -mb or -heights")
	}
	if p.validators > 0 {
		p.scenario = ""
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "blocks carried by\tmedian\tp99\ta height\tupload\tmissed\tcaught up in\tmachine busy")
	row := func(name string, p plan) (result, error) { return addRow(ctx, table, name, p) }
	_, err := row("Swell", p)
	if err == nil && *compares {
		err = compare(p, row)
	}
	table.Flush()
	fmt.Println("\nTimes run from a proposal until a validator has executed its block. Upload is a validator's mean,")
	fmt.Printf("in blocks. These are real processes on %d cores; on a busy machine the times mean little.\n", runtime.NumCPU())
	if err != nil {
		log.Fatal(err)
	}
}

func (t tuning) String() string {
	peers := fmt.Sprintf("%d peers", t.Degree)
	if t.Degree == 0 {
		peers = "all peers"
	}
	rate := fmt.Sprintf("%.3g MB/s each", float64(t.Rate)/1e6)
	if t.Rate == unlimited {
		rate = "no limit"
	}
	return fmt.Sprintf("%s, %s, %d B packets, %s", peers, rate, t.PacketBytes, t.Sleep)
}

// compare runs the plan on CometBFT's own gossip: as it comes, and tuned for two kinds of network.
func compare(p plan, row func(string, plan) (result, error)) error {
	p.usesSwell = false
	trial := p
	trial.warmUp, trial.measured, trial.away = 2, trialHeights, 0
	try := func(t tuning) time.Duration {
		trial.tuning = t
		r, err := row("  trial: "+t.String(), trial)
		if err != nil {
			log.Print(err)
			return math.MaxInt64
		}
		return r.percentile(50)
	}
	try(stock)
	// With six neighbours or more, no five validators of 16 can cut the rest apart. Fewer are faster,
	// since fewer parts come twice, but the chain then tolerates fewer faults than its consensus does.
	for _, degrees := range [][]int{{0, 8, 6}, {4, 2}} {
		p.tuning = tune(degrees, try)
		if _, err := row("gossip, "+p.tuning.String(), p); err != nil {
			return err
		}
	}
	return nil
}

// tune finds the settings with the best median, one at a time.
func tune(degrees []int, try func(tuning) time.Duration) tuning {
	best := tuning{Degree: degrees[0], Rate: unlimited, PacketBytes: 16384, Sleep: 10 * time.Millisecond}
	bestMedian := try(best)
	vary := func(change func(*tuning)) {
		t := best
		change(&t)
		if median := try(t); median < bestMedian {
			best, bestMedian = t, median
		}
	}
	for _, degree := range degrees[1:] {
		vary(func(t *tuning) { t.Degree = degree })
	}
	for _, rate := range []int64{2.5e6, 5e6, 10e6} {
		vary(func(t *tuning) { t.Rate = rate })
	}
	vary(func(t *tuning) { t.PacketBytes = 4096 })
	vary(func(t *tuning) { t.Sleep = 2 * time.Millisecond })
	return best
}

// addRow runs a plan in a folder of its own, which is kept only if the run fails.
func addRow(ctx context.Context, table *tabwriter.Writer, name string, p plan) (result, error) {
	if ctx.Err() != nil {
		return result{}, ctx.Err()
	}
	folder, err := os.MkdirTemp("", "swell-cometbft-")
	if err != nil {
		return result{}, err
	}
	log.Printf("Starting %s, in %s.", strings.TrimSpace(name), folder)
	busy, total := cpuTicks()
	r, err := run(ctx, p, folder)
	if err != nil && ctx.Err() == nil {
		fmt.Fprintf(table, "%s\tfailed\t\t\t\t\t\t\n", name)
		return r, err
	}
	if removal := os.RemoveAll(folder); err != nil || removal != nil {
		return r, errors.Join(err, removal)
	}
	busyNow, totalNow := cpuTicks()
	upload, missed, catchUp := "", "", ""
	if r.upload > 0 {
		upload = fmt.Sprintf("%.2f", r.upload)
	}
	if r.catchUp > 0 {
		missed, catchUp = fmt.Sprint(r.missed), fmt.Sprintf("%.1f s", r.catchUp.Seconds())
	}
	fmt.Fprintf(table, "%s\t%.2f s\t%.2f s\t%.2f s\t%s\t%s\t%s\t%.0f%%\n", name, r.percentile(50).Seconds(),
		r.percentile(99).Seconds(), r.interval.Seconds(), upload, missed, catchUp, 100*(busyNow-busy)/(totalNow-total))
	return r, nil
}

// cpuTicks says how long all cores have been in use, by anybody, and how long they have run.
func cpuTicks() (busy, total float64) {
	var user, nice, system, idle, wait, irq, softIRQ, steal float64
	text, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &wait, &irq, &softIRQ, &steal)
	busy = user + nice + system + irq + softIRQ + steal
	return busy, busy + idle + wait
}
