package bucket

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

// A clockLag measures how far the modification times of a bucket lag behind this process's clock.
type clockLag struct {
	mutex concurrent.IOMutex
	// referenceName is a name in the bucket that was written before referenceTime.
	referenceName string
	referenceTime time.Time
	isMeasured    bool
	lag           time.Duration
}

// setReference states that name exists. Unless isNew, it may be much older, which overstates the lag.
func (c *clockLag) setReference(name string, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isNew || c.referenceName == "" {
		c.referenceName, c.referenceTime = name, time.Now()
	}
}

// measureLag sends a request until one has succeeded. It returns zero after a failure, or for a clock that is ahead.
func (c *clockLag) measureLag(ctx context.Context, client Client) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isMeasured {
		reference, err := client.StatObject(ctx, c.referenceName)
		if c.isMeasured = ignoreNotFound(err) == nil; err == nil && !reference.ModTime.IsZero() {
			c.lag = max(0, c.referenceTime.Sub(reference.ModTime))
		}
	}
	return c.lag
}

// maxRevisionWait covers the rounding of a modification time and of the Date header. An object whose time is further
// in the future did not get it from its last write.
const maxRevisionWait = 2 * time.Second

// A serverClock bounds the server's time from below, by the Date header of a response.
type serverClock struct {
	offsetNanos atomic.Int64
	// uncachedOffsetNanos ignores the responses of a cache, whose Date may be of any age.
	uncachedOffsetNanos atomic.Int64
	// lastDate spares all but the first response of a second the parsing.
	lastDate atomic.Pointer[parsedDate]
}

type parsedDate struct {
	text string
	time time.Time
	err  error
}

func (c *serverClock) parseDate(text string) (time.Time, error) {
	date := c.lastDate.Load()
	if date == nil || date.text != text {
		date = &parsedDate{text: text}
		date.time, date.err = http.ParseTime(text)
		c.lastDate.Store(date)
	}
	return date.time, date.err
}

func (c *serverClock) recordResponse(header http.Header) {
	if date, err := c.parseDate(header.Get("Date")); err == nil {
		offset := int64(time.Until(date))
		c.offsetNanos.Store(offset)
		if header.Get("Age") == "" {
			c.uncachedOffsetNanos.Store(offset)
		}
	}
}

// EstimateServerTime returns the local time, corrected by the Date header of the server's latest response.
func (r *Requester) EstimateServerTime() time.Time {
	return time.Now().Add(time.Duration(r.clock.uncachedOffsetNanos.Load()))
}

// waitForSecondEnd returns once no write can get the modification time unixSeconds any more.
func (c *serverClock) waitForSecondEnd(ctx context.Context, unixSeconds int64) error {
	wait := time.Unix(unixSeconds+1, 0).Sub(time.Now().Add(time.Duration(c.offsetNanos.Load())))
	if wait <= 0 || wait > maxRevisionWait {
		return nil
	}
	return concurrent.Sleep(ctx, wait)
}
