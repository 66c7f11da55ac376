package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
)

// A host is where one validator's processes run.
type host struct {
	address, loopback string
	// namespace is the path of its network namespace, if it has one.
	namespace string
}

// command makes a process that dies with this one.
func (h host) command(program string, args ...string) *exec.Cmd {
	if h.namespace != "" {
		program, args = "nsenter", append([]string{"--net=" + h.namespace, program}, args...)
	}
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// links are the hosts of one run, and what joins them.
type links struct {
	hosts []host
	// lender is `swell lend-links`. It is absent on loopback, where nothing is capped or counted.
	lender  *exec.Cmd
	asks    io.WriteCloser
	answers *json.Decoder
}

// onLoopback gives each host an address of its own, in a range that no other run is likely to have.
func onLoopback(count int) *links {
	l, network := &links{}, fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250))
	for i := range count {
		address := fmt.Sprintf("%s.%d", network, i+1)
		l.hosts = append(l.hosts, host{address: address, loopback: address})
	}
	return l
}

// borrowLinks has the kernel cap each host as the scenario says. It needs root.
func borrowLinks(swellProgram, scenario string) (*links, error) {
	l := &links{lender: host{}.command(swellProgram, "lend-links", scenario)}
	l.lender.Stderr = os.Stderr
	var err error
	if l.asks, err = l.lender.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := l.lender.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := l.lender.Start(); err != nil {
		return nil, err
	}
	l.answers = json.NewDecoder(bufio.NewReader(output))
	var lent struct{ Addresses, Namespaces []string }
	if err := l.answers.Decode(&lent); err != nil {
		l.close()
		return nil, fmt.Errorf("there are no capped links (%w); run as root, or give -loopback", err)
	}
	for i, address := range lent.Addresses {
		h := host{address: address, loopback: "127.0.0.1", namespace: lent.Namespaces[i]}
		if said, err := h.command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			l.close()
			return nil, fmt.Errorf("%w: %s", err, said)
		}
		l.hosts = append(l.hosts, h)
	}
	return l, nil
}

// sentBytes is what all hosts have put on the wire so far.
func (l *links) sentBytes() (total int64, err error) {
	if l.lender == nil {
		return 0, nil
	}
	if _, err := fmt.Fprintln(l.asks); err != nil {
		return 0, err
	}
	var counts [][2]int64
	err = l.answers.Decode(&counts)
	for _, count := range counts {
		total += count[0]
	}
	return total, err
}

func (l *links) close() {
	if l.lender != nil {
		l.asks.Close()
		_ = l.lender.Wait()
	}
}
