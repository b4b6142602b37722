package mirror

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

// maxImportBytes keeps one commit of inherited records within the limits of a transaction.
const maxImportBytes = 1 << 20

// ErrSuperseded means that the standby has taken over, or may have.
var ErrSuperseded = errors.New("the standby has succeeded this coordinator")

// PrimaryConfig configures a Primary.
type PrimaryConfig struct {
	// Records are the inherited ones, which the first term commits to its empty state.
	Records map[string][]byte
	// ExportMemory returns what the standby needs besides the records. It is never written to a disk.
	ExportMemory func() []byte
	// OnSuperseded is called once, before any call returns ErrSuperseded.
	OnSuperseded func()
	Logger       *slog.Logger
}

// A Primary is the coordinator's end. It has at most one standby at a time.
type Primary struct {
	// ctx bounds the calls of a Witness.
	ctx    context.Context
	config PrimaryConfig

	mutex        concurrent.IOMutex
	term         replicated.Term
	link         *link
	isSuperseded bool
}

// NewPrimary returns a Primary without a standby.
func NewPrimary(ctx context.Context, config PrimaryConfig) *Primary {
	return &Primary{ctx: ctx, config: config}
}

// BeginTerm returns a term that also commits to the standby.
func (p *Primary) BeginTerm(ctx context.Context, term replicated.Term) (replicated.Term, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := importRecords(ctx, term, p.config.Records); err != nil {
		return nil, err
	}
	p.config.Records = nil
	p.term = term
	// The outcome of the previous term's last commit may be unknown.
	return mirroredTerm{term, p}, p.sendSnapshot(ctx)
}

func importRecords(ctx context.Context, term replicated.Term, records map[string][]byte) error {
	var batch []replicated.Write
	var batchBytes int
	for key, value := range records {
		batch = append(batch, replicated.Write{Key: key, Value: append([]byte{}, value...)})
		if batchBytes += len(key) + len(value); batchBytes >= maxImportBytes {
			if err := term.CommitWrites(ctx, batch); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	return term.CommitWrites(ctx, batch)
}

type mirroredTerm struct {
	replicated.Term
	primary *Primary
}

func (t mirroredTerm) CommitWrites(ctx context.Context, writes []replicated.Write) error {
	t.primary.mutex.Lock()
	defer t.primary.mutex.Unlock()
	if err := t.Term.CommitWrites(ctx, writes); err != nil {
		return err
	}
	var commit message
	for _, committed := range writes {
		commit.Writes = append(commit.Writes, write{
			Key: committed.Key, Value: committed.Value, IsDelete: committed.Value == nil, IsPrefix: committed.IsPrefix,
		})
	}
	return t.primary.sendMessage(commit)
}

// Attach makes the peer of conn the standby, and returns once that has all records. It requires a term and no other
// standby. The result is closed when the standby is released, dismissed or promoted.
func (p *Primary) Attach(ctx context.Context, conn net.Conn, witness Witness) (ended <-chan struct{}, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	attached := newLink(conn, witness)
	p.link = attached
	err := p.sendSnapshot(ctx)
	if p.link == nil {
		return nil, errors.Join(err, errors.New("the standby has not confirmed the records"))
	} else if err != nil {
		p.endLink() // A standby without records does not take over.
		return nil, err
	}
	go concurrent.PollUntil(p.ctx, pingInterval, func() bool { return !p.pingLink(attached) })
	return attached.ended, nil
}

// pingLink reports whether pinged is still that of the standby.
func (p *Primary) pingLink(pinged *link) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.link == pinged && p.sendMemory(message{}) == nil
}

// Synchronize returns nil if this coordinator still leads, and any standby has its present memory.
func (p *Primary) Synchronize() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sendMemory(message{})
}

// RequestTakeover asks the standby to take over. This coordinator leads until the Witness has recorded that.
func (p *Primary) RequestTakeover() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.sendMemory(message{RequestsTakeover: true}) // OnSuperseded reports the only error.
}

// ReleaseStandby returns nil once no standby can take over.
func (p *Primary) ReleaseStandby() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.sendMessage(message{IsRelease: true})
	p.endLink()
	return err
}

func (p *Primary) sendSnapshot(ctx context.Context) error {
	snapshot := message{IsSnapshot: true}
	if p.link != nil {
		if err := p.term.LoadState(ctx, "", func(key string, value []byte) error {
			snapshot.Writes = append(snapshot.Writes, write{Key: key, Value: value})
			return nil
		}); err != nil {
			return err
		}
	}
	return p.sendMemory(snapshot)
}

// sendMemory is sendMessage with the memory, if that has changed.
func (p *Primary) sendMemory(sent message) error {
	if p.link != nil {
		if memory := p.config.ExportMemory(); !bytes.Equal(memory, p.link.sentMemory) {
			sent.Memory = memory
			p.link.sentMemory = memory
		}
	}
	return p.sendMessage(sent)
}

// sendMessage returns nil once the standby has applied sent, or if there is none that can take over.
func (p *Primary) sendMessage(sent message) error {
	if p.link != nil {
		if cause := p.link.exchangeMessage(sent); cause != nil {
			decision, _ := p.link.witness(p.ctx, Dismissed) // Without a decision, the standby may lead.
			p.config.Logger.Warn("the connection to the standby has ended", "decision", decision, "error", cause)
			if p.isSuperseded = decision != Dismissed; p.isSuperseded {
				p.config.OnSuperseded()
			}
			p.endLink()
		}
	}
	if p.isSuperseded {
		return ErrSuperseded
	}
	return nil
}

func (p *Primary) endLink() {
	if p.link != nil {
		go p.link.conn.Close() // It blocks while a TLS alert cannot be written.
		close(p.link.ended)
		p.link = nil
	}
}
