// Package history parses, generates and shrinks the scripts of the model test. ../README.md has their syntax.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Path is BUCKET/KEY. The path of a directory or of a job's root ends in "/".
type Path string

// GetBucket returns the first component.
func (p Path) GetBucket() string {
	bucket, _, _ := strings.Cut(string(p), "/")
	return bucket
}

// CutPrefix returns the key of p below directory.
func (p Path) CutPrefix(directory Path) (key string, isInside bool) {
	return strings.CutPrefix(string(p), string(directory))
}

// Buckets holds the buckets of every history. Those of S3Buckets have S3's versions, and the others Cloud Storage's.
var (
	Buckets   = []string{"A", "B", "C", "G", "H"}
	S3Buckets = Buckets[:3]
)

// Verb is the first word of a line, or of an event's action.
type Verb string

// The verbs of steps. Those up to VerbRelease are also actions.
const (
	VerbPut        Verb = "put"
	VerbEdit       Verb = "edit"
	VerbRelabel    Verb = "relabel"
	VerbTouch      Verb = "touch"
	VerbRemove     Verb = "remove"
	VerbConsume    Verb = "consume"
	VerbArchive    Verb = "archive"
	VerbRelease    Verb = "release"
	VerbCorrupt    Verb = "corrupt"
	VerbLatency    Verb = "latency"
	VerbShards     Verb = "shards"
	VerbStream     Verb = "stream"
	VerbLoseMounts Verb = "lose-mounts"
	VerbExpect     Verb = "expect"
	VerbSleep      Verb = "sleep"
	VerbSlowStores Verb = "slow-stores"
	VerbVerify     Verb = "verify"
	VerbCopy       Verb = "cp"
	VerbVerifyJob  Verb = "verify-job"
)

// The verbs that are only actions.
const (
	VerbPause       Verb = "pause"
	VerbCancel      Verb = "cancel"
	VerbCrash       Verb = "crash"
	VerbCrashAll    Verb = "crash-all"
	VerbCrashRelays Verb = "crash-relays"
	VerbIsolate     Verb = "isolate"
	VerbRestart     Verb = "restart"
	VerbLoseState   Verb = "lose-state"
	VerbStall       Verb = "stall"
	VerbStallReads  Verb = "stall-reads"
	VerbReject      Verb = "reject"
	VerbOutage      Verb = "outage"
	VerbHold        Verb = "hold"
)

// argumentsByVerb has one letter for each argument: a path, a content, a duration, a number, a word, or an optional label.
var argumentsByVerb = map[Verb]string{
	VerbPut: "pcl", VerbEdit: "pc", VerbTouch: "p", VerbRemove: "p", VerbConsume: "p", VerbArchive: "p", VerbRelease: "",
	VerbRelabel: "pl", VerbCorrupt: "p", VerbLatency: "s", VerbExpect: "pww", VerbSleep: "d", VerbVerify: "p",
	VerbPause: "", VerbCancel: "", VerbCrash: "", VerbCrashAll: "", VerbCrashRelays: "", VerbIsolate: "d",
	VerbRestart: "d", VerbLoseState: "", VerbStall: "d", VerbReject: "", VerbOutage: "d", VerbHold: "",
	VerbStallReads: "d", VerbSlowStores: "d",
	VerbShards: "s", VerbStream: "", VerbLoseMounts: "p",
}

// A Step is one line, or the action of an event. Only the fields of its verb are set.
type Step struct {
	Text     string
	Verb     Verb
	Path     Path
	Content  Content
	Label    string
	Duration time.Duration
	Seed     int
	// Expectation holds the status in the last report, and the content.
	Expectation []string
	Copy        *Copy
	// Verification has the root as its Source, and no destination.
	Verification *Copy
}

// A Trigger is a kind of moment in a job.
type Trigger string

// A trigger in the past tense fires after the server has applied the request, and before the reply.
const (
	TriggerList     Trigger = "list"
	TriggerStat     Trigger = "stat"
	TriggerRead     Trigger = "read"
	TriggerUpload   Trigger = "upload"
	TriggerWrite    Trigger = "write"
	TriggerWritten  Trigger = "written"
	TriggerDelete   Trigger = "delete"
	TriggerDeleted  Trigger = "deleted"
	TriggerRecord   Trigger = "record"
	TriggerRecorded Trigger = "recorded"
	TriggerWork     Trigger = "work"
	TriggerPaused   Trigger = "paused"
)

var triggers = []Trigger{
	TriggerList, TriggerStat, TriggerRead, TriggerUpload, TriggerWrite, TriggerWritten, TriggerDelete, TriggerDeleted,
	TriggerRecord, TriggerRecorded, TriggerWork, TriggerPaused,
}

// An Event runs Action when Trigger fires for the Ordinal-th time in a job, counted from 1.
type Event struct {
	Trigger Trigger
	Ordinal int
	Action  Step
}

// Parse ignores empty lines and those that start with "#".
func Parse(text string) (steps []Step, _ error) {
	for line := range strings.Lines(text) {
		var err error
		switch words := strings.Fields(line); {
		case len(words) == 0 || strings.HasPrefix(words[0], "#"):
		case words[0] != "at":
			var step Step
			step, err = parseStep(words)
			steps = append(steps, step)
		case len(steps) == 0 || steps[len(steps)-1].getJob() == nil:
			err = errors.New("an event must follow a cp or a verify-job")
		default:
			err = steps[len(steps)-1].getJob().addEvent(words[1:])
		}
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", strings.TrimSpace(line), err)
		}
	}
	return steps, nil
}

func (s Step) getJob() *Copy { return cmp.Or(s.Copy, s.Verification) }

func (c *Copy) addEvent(words []string) (err error) {
	if len(words) < 3 || !slices.Contains(triggers, Trigger(words[0])) {
		return fmt.Errorf("expected at TRIGGER ORDINAL ACTION, with a trigger of %v", triggers)
	}
	event := Event{Trigger: Trigger(words[0])}
	if event.Ordinal, err = strconv.Atoi(words[1]); err == nil {
		event.Action, err = parseStep(words[2:])
	}
	c.Events = append(c.Events, event)
	return err
}

func parseStep(words []string) (step Step, err error) {
	step = Step{Text: strings.Join(words, " "), Verb: Verb(words[0])}
	arguments := words[1:]
	if step.Verb == VerbCopy {
		step.Copy, err = parseCopy(arguments)
		return step, err
	}
	if step.Verb == VerbVerifyJob {
		step.Verification, err = parseVerification(arguments)
		return step, err
	}
	kinds, isKnown := argumentsByVerb[step.Verb]
	if !isKnown || len(arguments) > len(kinds) || len(arguments) < len(strings.TrimSuffix(kinds, "l")) {
		return step, fmt.Errorf("unknown verb %q, or wrong number of arguments", step.Verb)
	}
	for index, argument := range arguments {
		switch kinds[index] {
		case 'p':
			step.Path, err = parsePath(argument)
		case 'c':
			step.Content, err = parseContent(argument)
		case 'd':
			step.Duration, err = time.ParseDuration(argument)
		case 's':
			step.Seed, err = strconv.Atoi(argument)
		case 'w':
			step.Expectation = append(step.Expectation, argument)
		case 'l':
			step.Label = argument
		}
		if err != nil {
			break
		}
	}
	return step, err
}

func parsePath(text string) (Path, error) {
	if !strings.Contains(text, "/") ||
		!slices.Contains(slices.Concat(Buckets, PartnerBuckets, []string{DirectoryBucket}), Path(text).GetBucket()) {
		return "", fmt.Errorf("the path is %q, expected BUCKET/KEY with a bucket of %v", text, Buckets)
	}
	return Path(text), nil
}
