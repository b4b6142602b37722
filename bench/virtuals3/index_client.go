package main

import (
	"errors"
	"net/rpc"
	"time"
)

// batchInterval is the least time between two batches. It bounds the packet rate of an index's machine.
const batchInterval = 2 * time.Millisecond

type indexCall struct {
	request Request
	reply   *Reply
	done    chan error
}

// An indexClient sends all waiting requests to one Index as a batch.
type indexClient struct {
	address string
	calls   chan *indexCall
}

func startIndexClient(address string) *indexClient {
	c := &indexClient{address: address, calls: make(chan *indexCall, 1<<16)}
	go c.sendBatches()
	return c
}

func (c *indexClient) apply(request Request) (*Reply, error) {
	call := &indexCall{request: request, done: make(chan error, 1)}
	c.calls <- call
	err := <-call.done
	return call.reply, err
}

func (c *indexClient) sendBatches() {
	var client *rpc.Client
	var requests []Request
	for first := range c.calls {
		start, calls := time.Now(), []*indexCall{first}
		for range len(c.calls) {
			calls = append(calls, <-c.calls)
		}
		requests = requests[:0]
		for _, call := range calls {
			requests = append(requests, call.request)
		}
		var replies []Reply
		var err error
		if client == nil {
			client, err = rpc.DialHTTP("tcp", c.address)
		}
		if err == nil {
			if err = client.Call("Index.ApplyBatch", requests, &replies); err != nil {
				err, client = errors.Join(err, client.Close()), nil
			}
		}
		for i, call := range calls {
			switch {
			case err != nil:
				call.done <- err
			case replies[i].ErrorCode != "":
				call.done <- errors.New(replies[i].ErrorCode)
			default:
				call.reply = &replies[i]
				call.done <- nil
			}
		}
		time.Sleep(time.Until(start.Add(batchInterval)))
	}
}
