package main

import (
	"os"
	"testing"
	"time"
)

// A run fails by itself unless every validator executes the same payloads at every height, and the
// absent one votes again at the newest. These tests assert no speed.

// frugal spares the CPU, most of which CometBFT spends on polling for each neighbour.
var frugal = tuning{Degree: 4, Rate: brisk.Rate, PacketBytes: brisk.PacketBytes, Sleep: 25 * time.Millisecond}

// TestMain lets this program be a validator too, as the real one is.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "validator" {
		main()
	}
	os.Exit(m.Run())
}

func mustRun(t *testing.T, p plan) result {
	if p.swellProgram = os.Getenv("SWELL"); p.swellProgram == "" {
		t.Fatal("run these tests with ./run test")
	}
	folder, err := os.MkdirTemp("", "swell-cometbft-")
	if err != nil {
		t.Fatal(err)
	}
	r, err := run(t.Context(), p, folder)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d payloads were full, and %d short", r.full, r.short)
	if r.full <= r.short {
		t.Fatalf("most payloads must have %d bytes; see the logs in %s", p.payloadBytes, folder)
	}
	os.RemoveAll(folder)
	return r
}

func TestSixteenValidatorsFinaliseWhileOneIsAwayForTwoMinutes(t *testing.T) {
	t.Parallel()
	p := plan{scenario: "network.toml", usesSwell: true, tuning: frugal, payloadBytes: 2e6,
		pause: 2 * time.Second, measured: 2, away: 2 * time.Minute}
	if os.Geteuid() != 0 {
		t.Log("the links are not capped, since that needs root")
		p.scenario, p.validators = "", 16
	}
	if r := mustRun(t, p); len(r.took) != 2*16 || r.missed < 5 || r.supplied > 0 {
		t.Fatalf("%+v", r)
	}
}

func TestAValidatorThatIsAwayForLongerThanSwellRetainsIsSuppliedFromArchives(t *testing.T) {
	t.Parallel()
	// The absent one has one turn in eight, and each costs a round. A supplied payload outlasts the retention by some heights.
	p := plan{validators: 8, usesSwell: true, tuning: frugal, payloadBytes: 50_000,
		pause: 200 * time.Millisecond, retained: 100, measured: 1, awayHeights: 150}
	if r := mustRun(t, p); r.supplied < 10 {
		t.Fatalf("%+v", r)
	}
}

func TestTheSameChainRunsOnCometBFTsOwnGossip(t *testing.T) {
	t.Parallel()
	mustRun(t, plan{validators: 4, tuning: frugal, payloadBytes: 500_000, pause: time.Second, measured: 1, awayHeights: 2})
}
