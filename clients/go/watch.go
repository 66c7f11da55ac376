package swell

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"sync"
)

var errHungUp = errors.New("the connection to the node has ended")

// A watchedConn shows when net/http has closed it, which that does as soon as it breaks.
type watchedConn struct {
	net.Conn
	closed chan struct{}
	once   sync.Once
}

func dialWatched(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: connection, closed: make(chan struct{})}, nil
}

func (c *watchedConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// watch gives the context for a request, and calls onEnd when that context or the request's connection ends.
func watch(ctx context.Context, onEnd func(cause error)) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secured, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secured.NetConn()
		}
		go func() {
			select {
			case <-ctx.Done():
			case <-got.Conn.(*watchedConn).closed:
			}
			onEnd(cmp.Or(ctx.Err(), errHungUp))
		}()
	}})
}
