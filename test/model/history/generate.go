package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// keys is small, so that the steps of a history meet.
var keys = []string{
	"DONE", "a", "run1/DONE", "run1/a", "run1/b", "run1/lane/DONE", "run1/lane/a", "run2/DONE", "run2/OK", "run2/a", "z",
}

// A flagChoice is an option of cp that a history uses with a probability.
type flagChoice struct {
	probability float64
	// alternatives may name one of the job's destinations as DESTINATION.
	alternatives []string
}

const deleteExcluded = "--delete --delete-excluded"

var flagChoices = []flagChoice{
	{0.45, []string{"--existing=replace", "--existing=replace", "--existing=skip", "--existing=fail"}},
	{0.45, []string{"--delete", "--delete", "--delete", deleteExcluded}},
	{0.3, []string{"--deliver-once"}},
	{0.5, []string{"--publish-last"}},
	{0.2, []string{"--skip-archived"}},
	{0.12, []string{"--min-age=10m"}},
	{0.2, []string{"--rule=-/run1/", "--rule=-a", "--rule=-DONE", "--rule=+/run1/", "--rule=+a"}},
	{0.2, []string{"--rule=DESTINATION:-/run2/", "--rule=DESTINATION:-DONE", "--rule=DESTINATION:+/run1/"}},
	{0.08, []string{"--max-cost=0.005", "--max-cost=0.01", "--max-cost=0.02"}},
	{0.1, []string{"--assume-compression"}},
}

// completeOnlyProbability applies to each job with --publish-last.
const completeOnlyProbability = 0.25

// fileListProbability applies to each job that may have a file list.
const fileListProbability = 0.15

// restoreProbability applies to each job from S3 without --skip-archived, and archivalProbability to each source key.
const restoreProbability, archivalProbability = 0.25, 0.5

// faults holds the actions that share one event's trigger.
var faults = [][]string{
	{"crash"},
	{"crash"},
	{"crash-all"},
	{"crash-relays"},
	{"reject"},
	{"hold"},
	{"hold", "crash"},
	{"hold", "crash-all"},
	{"stall 3s"},
	{"stall-reads 10s"},
	{"outage 10s"},
	{"isolate 6s"},
	{"isolate 30s"},
	{"isolate 30s", "stall 20s"},
	{"restart 1s"},
	{"restart 15s"},
	{"lose-state"},
	{"pause"},
	{"pause", "stall 1s"},
	{"pause", "crash"},
	{"pause", "hold"},
	{
		"cancel",
	},
	{"cancel", "stall 1s"},
	{"cancel", "crash"},
	{"cancel", "crash"},
	{"cancel", "hold"},
	{"cancel", "hold", "crash"},
}

// A theme concentrates a history on a few keys. Its flags replace the choices of the same name.
type theme struct {
	keys  []string
	flags []flagChoice
	// redrawProbability, if set, is that of the generator.
	redrawProbability float64
}

var (
	publishLast = flagChoice{1, []string{"--publish-last"}}
	themes      = []theme{
		{},
		{},
		{},
		{keys: []string{"a", "z"}},
		{
			keys:  []string{"run2/DONE", "run2/OK", "run2/a"},
			flags: []flagChoice{publishLast, {0.6, []string{"--existing=skip"}}},
		},
		{keys: []string{"DONE", "run1/DONE", "run1/a"}, flags: []flagChoice{publishLast, {0.5, []string{"--rule=-DONE"}}}},
		{redrawProbability: 0.7, flags: []flagChoice{
			{0.8, []string{deleteExcluded}},
			{0.3, []string{"--rule=-/run1/", "--rule=-a", "--rule=+/run1/"}},
			{0.5, []string{"--rule=DESTINATION:-/run2/", "--rule=DESTINATION:-DONE", "--rule=DESTINATION:+/run1/"}},
		}},
	}
)

type layout int

const (
	// layoutFixed has one source.
	layoutFixed layout = iota
	// layoutTwoSources alternates between two sources, neither of which is a copy.
	layoutTwoSources
	// layoutExchanged also has swapped and chained jobs.
	layoutExchanged
	// layoutNested also has jobs of the subdirectory run1 alone.
	layoutNested
)

// A generator draws the properties of a history first, so that each history exercises a few features in depth.
type generator struct {
	*rand.Rand
	// completeOnlyRand is separate, so that the option changes no other draw of a seed.
	completeOnlyRand *rand.Rand
	// restoreRand is separate too. It is nil for concurrent jobs, which would read each other's restored copies.
	restoreRand *rand.Rand
	// optionRand is separate too, and serves drawLaterOptions. It is nil unless Generate has set it.
	optionRand *rand.Rand
	// hasDeliveryFile means that most jobs name their partners.
	hasDeliveryFile bool
	lines           []string
	hasSuppliers    bool
	// buckets starts with the usual source, which its destinations follow.
	buckets          []string
	destinationCount int
	partners         []partner
	keys             []string
	// flags holds the usual draw of each of flagChoices. A job draws one again with redrawProbability.
	flags             []string
	flagChoices       []flagChoice
	redrawProbability float64
	contentSuffixes   []string
	faultProbability  float64
	// layout is how the locations of the jobs differ.
	layout layout
	// contents holds every content of the history so far.
	contents       []string
	contentsByPath map[string]string
}

// Generate returns the history of seed.
func Generate(seed uint64) string {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), contentsByPath: map[string]string{}}
	g.completeOnlyRand = rand.New(rand.NewPCG(seed, 600))
	g.restoreRand = rand.New(rand.NewPCG(seed, 700))
	g.optionRand = rand.New(rand.NewPCG(seed, 800))
	g.hasDeliveryFile = g.optionRand.Float64() < deliveryFileProbability
	g.buckets = drawSubset(g, Buckets, len(Buckets))
	g.destinationCount = drawElement(g, 1, 1, 2, 2, 3)
	g.keys = drawSubset(g, keys, drawElement(g, 2, 2, 3, 3, 4, 6, 8))
	g.contentSuffixes = []string{"", "", drawElement(g, "", "", "", "", "", "", duplicateSuffix, multipartSuffix)}
	g.layout = drawElement(g, layoutFixed, layoutFixed, layoutTwoSources, layoutExchanged, layoutExchanged, layoutNested)
	g.faultProbability = drawElement(g, 0, 0.4, 0.8)
	g.redrawProbability = drawElement(g, 0.15, 0.4)
	g.applyTheme(drawElement(g, themes...))
	for _, choice := range g.flagChoices {
		g.flags = append(g.flags, g.drawFlag(choice))
	}
	if seed%partnerSeedInterval == partnerSeedInterval-1 {
		g.drawPartners()
	} else if seed%supplierSeedInterval == supplierSeedInterval-1 {
		g.drawSuppliers()
	}
	g.addLine("latency", fmt.Sprint(g.IntN(1000)))
	if keyCount := []int{0, 1, 0, 1, 0, 2}[seed%6]; keyCount > 0 {
		g.addLine("shards", fmt.Sprint(keyCount))
	}
	if seed%5 < 2 && slices.Contains(g.contentSuffixes, multipartSuffix) {
		g.addLine("stream")
	}
	for _, key := range g.keys {
		g.addLine(g.drawPut(g.buckets[0] + "/" + key))
		if source := g.drawSource(); source != g.buckets[0] {
			g.addLine(g.drawPut(source + "/" + key))
		}
	}
	for _, key := range g.keys[:g.IntN(2)*g.IntN(len(g.keys)+1)] {
		// Another tool has delivered these.
		g.addLine("put", g.drawDestination()+"/"+key, g.contentsByPath[g.buckets[0]+"/"+key])
	}
	for jobIndex := range 2 + g.IntN(5) {
		if jobIndex > 0 && g.layout == layoutExchanged && g.drawBool(0.5) {
			g.exchangeRoles()
		}
		if jobIndex > 0 && slices.Contains(g.flags, "--delete") && g.drawBool(0.5) {
			g.addLine("remove", g.buckets[0]+"/"+drawElement(g, g.keys...))
		}
		for range g.IntN(min(2+3*jobIndex, 6)) {
			g.addStep()
		}
		g.addCopy()
	}
	if g.drawBool(0.3) {
		g.addVerificationJob()
	}
	return strings.Join(g.lines, "\n") + "\n"
}

func (g *generator) applyTheme(drawn theme) {
	if drawn.keys != nil {
		g.keys = drawn.keys
	}
	g.redrawProbability = max(g.redrawProbability, drawn.redrawProbability)
	g.flagChoices = slices.Clone(flagChoices)
	for _, themed := range drawn.flags {
		index := slices.IndexFunc(flagChoices, func(choice flagChoice) bool {
			return slices.Contains(choice.alternatives, themed.alternatives[0])
		})
		g.flagChoices[index] = themed
	}
}

func drawElement[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func drawSubset(g *generator, choices []string, count int) []string {
	shuffled := slices.Clone(choices)
	g.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:count]
}

func (g *generator) drawBool(probability float64) bool { return g.Float64() < probability }

func (g *generator) addLine(words ...string) {
	g.lines = append(g.lines, strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " "))
}

func (g *generator) drawFlag(choice flagChoice) string {
	if !g.drawBool(choice.probability) {
		return ""
	}
	return drawElement(g, choice.alternatives...)
}

func (g *generator) drawDestination() string { return g.buckets[1+g.IntN(g.destinationCount)] }

// drawPath may also return a key that no step has written yet.
func (g *generator) drawPath() string {
	key := drawElement(g, g.keys...)
	if g.drawBool(0.1) {
		key = drawElement(g, keys...)
	}
	return drawElement(g, g.drawSource(), g.drawDestination()) + "/" + key
}

func (g *generator) drawSource() string {
	if g.layout == layoutTwoSources && g.drawBool(0.4) {
		return g.buckets[len(g.buckets)-1]
	}
	return g.buckets[0]
}

// drawRoots returns the source and the destinations of a job.
func (g *generator) drawRoots() (roots []string) {
	buckets := append([]string{g.drawSource()}, g.buckets[1:1+g.destinationCount]...)
	if g.destinationCount > 1 && g.drawBool(0.2) {
		buckets = append(buckets[:1], drawSubset(g, buckets[1:], 1+g.IntN(g.destinationCount))...)
	}
	directory := "/"
	if g.layout == layoutNested && g.drawBool(0.4) {
		directory = "/run1/"
	}
	for _, bucket := range buckets {
		roots = append(roots, bucket+directory)
	}
	return roots
}

// exchangeRoles makes a destination the usual source. The next jobs then copy back, or onward.
func (g *generator) exchangeRoles() {
	index := 1 + g.IntN(g.destinationCount)
	g.buckets[0], g.buckets[index] = g.buckets[index], g.buckets[0]
	if last := len(g.buckets) - 1; g.drawBool(0.3) {
		g.buckets[index], g.buckets[last] = g.buckets[last], g.buckets[index]
	}
}

func (g *generator) hasLine(substring string) bool {
	return slices.ContainsFunc(g.lines, func(line string) bool { return strings.Contains(line, substring) })
}

// drawContent returns a new content, an earlier one, or that of the same key in the usual source.
func (g *generator) drawContent(path string) string {
	_, key, _ := strings.Cut(path, "/")
	content := fmt.Sprint(len(g.contents)+1, drawElement(g, g.contentSuffixes...))
	switch sourceContent := g.contentsByPath[g.buckets[0]+"/"+key]; {
	case sourceContent != "" && g.drawBool(0.2):
		content = sourceContent
	case len(g.contents) > 0 && g.drawBool(0.25):
		content = drawElement(g, g.contents...)
	case g.drawBool(0.05):
		content = string(EmptyContent)
	}
	g.contents = append(g.contents, content)
	g.contentsByPath[path] = content
	return content
}

func (g *generator) drawPut(path string) string { return "put " + path + " " + g.drawContent(path) }

// drawEdit returns a step that is also an action.
func (g *generator) drawEdit() string {
	switch path, draw := g.drawPath(), g.IntN(100); {
	case draw < 38:
		return g.drawPut(path)
	case draw < 48:
		return "edit " + path + " " + g.drawContent(path)
	case draw < 54:
		return "relabel " + path + " " + []string{"red", "blue"}[draw%2]
	case draw < 60:
		return "touch " + path
	case draw < 82:
		return "remove " + path
	case draw < 85:
		return "remove " + path[:strings.LastIndex(path, "/")+1]
	case draw < 93:
		return "consume " + g.drawDestination() + "/" + drawElement(g, "", "run1/", "run2/")
	default:
		return "archive " + path
	}
}

func (g *generator) addStep() {
	switch draw := g.IntN(100); {
	case draw < 65:
		g.addLine(g.drawEdit())
	case draw < 78:
		g.addLine(g.drawPut(g.drawSource() + "/" + drawElement(g, g.keys...)))
	case draw < 82:
		g.addLine(g.drawPut(g.drawPath()), drawElement(g, "red", "blue"))
	case draw < 88:
		path := g.drawDestination() + "/" + drawElement(g, g.keys...)
		g.addLine("corrupt", path)
		if g.drawBool(0.3) {
			g.addLine(g.drawPut(path))
		}
	case draw < 93:
		g.addLine("verify", g.drawDestination()+"/")
	default:
		g.addLine("release")
	}
}

func (g *generator) addCopy() {
	roots, supplierFlags := g.applySuppliers(g.drawRoots())
	partnerRoots, partnerRules := g.listPartners(roots[0])
	words := slices.Concat([]string{"cp", roots[0]}, partnerRoots, roots[1:], partnerRules)
	for index, flag := range g.flags {
		if g.drawBool(g.redrawProbability) {
			flag = g.drawFlag(g.flagChoices[index])
		}
		if strings.HasPrefix(flag, "--min-age") && g.drawBool(0.7) {
			g.addLine("sleep 11m")
			g.addLine(g.drawEdit())
		}
		if strings.HasSuffix(roots[0], "/run1/") {
			flag = strings.ReplaceAll(flag, "+/run1/", "+/lane/") // A glob must not repeat the source's path.
			flag = strings.ReplaceAll(flag, "-/run1/", "-/lane/")
		}
		words = append(words, strings.ReplaceAll(flag, "DESTINATION", roots[len(roots)-1]))
	}
	for _, root := range roots[1:] {
		// A destination refuses a job that has lost its filter.
		filter := "--rule=" + root + ":"
		hasFilter := func(text string) bool { return strings.Contains(text, filter) }
		if g.hasLine(filter) && !slices.ContainsFunc(words, hasFilter) && g.drawBool(0.9) {
			words = append(words, filter+"+**")
		}
	}
	if slices.Contains(words, "--publish-last") && g.completeOnlyRand.Float64() < completeOnlyProbability {
		words = append(words, "--complete-only")
	}
	words = append(words, g.drawFileList(words))
	if !slices.Contains(words, "--deliver-once") {
		words = append(words, supplierFlags...)
	}
	if g.restoreRand != nil && slices.Contains(S3Buckets, Path(roots[0]).GetBucket()) &&
		!slices.Contains(words, "--skip-archived") && g.restoreRand.Float64() < restoreProbability {
		words = append(words, "--restore-archived")
		for _, key := range g.keys {
			if g.restoreRand.Float64() < archivalProbability {
				g.addLine(string(VerbArchive), Path(roots[0]).GetBucket()+"/"+key)
			}
		}
	}
	g.addLine(append(words, g.drawLaterOptions(words)...)...)
	if g.hasLine(" hold") && g.drawBool(0.3) {
		g.addLine(g.drawMoment(TriggerList, TriggerWrite, TriggerWritten, TriggerDeleted, TriggerRecorded), "release")
	}
	for eventCount := 0; eventCount < 3 && g.drawBool(g.faultProbability); eventCount++ {
		g.addEvents()
	}
}

// drawFileList returns "" or a --files-from for the command of words. The source may lack some of its keys.
func (g *generator) drawFileList(words []string) string {
	isIncompatible := func(word string) bool { return strings.HasPrefix(word, "--delete") || word == "--complete-only" }
	if slices.ContainsFunc(words, isIncompatible) || !g.drawBool(fileListProbability) {
		return ""
	}
	listed := drawSubset(g, g.keys, 1+g.IntN(len(g.keys)))
	if strings.HasSuffix(words[1], "/run1/") {
		for index := range listed {
			listed[index] = strings.TrimPrefix(listed[index], "run1/")
		}
	}
	return "--files-from=" + strings.Join(listed, ",")
}

// addVerificationJob edits nothing during the job, so that a local verify must have the same findings.
func (g *generator) addVerificationJob() {
	for range g.IntN(4) {
		g.addStep()
	}
	g.addLine(string(VerbVerifyJob), g.drawDestination()+"/",
		drawElement(g, "--max-cost=100", "--max-cost=100", "--max-cost=0.002", "--max-cost=0.003"))
	for range g.IntN(3) {
		moment := g.drawMoment(TriggerList, TriggerStat, TriggerRead, TriggerWork)
		for _, action := range drawElement(g, faults...) {
			g.addLine(moment, action)
		}
	}
}

// drawMoment returns one of choices, with an ordinal that a small job is likely to reach.
func (g *generator) drawMoment(choices ...Trigger) string {
	trigger := drawElement(g, choices...)
	maxOrdinal := min(len(g.keys)*g.destinationCount, 6)
	switch trigger {
	case TriggerRecord, TriggerRecorded:
		maxOrdinal = 28 * g.destinationCount
	case TriggerWork:
		maxOrdinal = 8
	case TriggerDelete, TriggerDeleted:
		maxOrdinal = 2
	}
	return fmt.Sprint("  at ", trigger, " ", 1+g.IntN(1+g.IntN(maxOrdinal)))
}

func (g *generator) addEvents() {
	changes := []Trigger{TriggerWrite, TriggerWrite, TriggerDelete, TriggerRecord}
	all := slices.Concat(changes, triggers[:len(triggers)-1], []Trigger{TriggerWritten, TriggerWritten, TriggerDeleted})
	if g.drawBool(0.25) {
		g.addLine(g.drawMoment(all...), g.drawEdit())
		return
	}
	actions, moment := drawElement(g, faults...), g.drawMoment(all...)
	if slices.Contains(actions, "hold") {
		moment = g.drawMoment(changes...)
	} else if slices.Contains(actions, "crash") && g.drawBool(0.5) {
		moment = g.drawMoment(TriggerWritten, TriggerWritten, TriggerDeleted) // The change gets no receipt.
	}
	for _, action := range actions {
		g.addLine(moment, action)
	}
	if g.hasLine("--deliver-once") && strings.Contains(moment, string(TriggerWritten)) && g.drawBool(0.7) {
		g.addLine(moment, "remove", g.drawDestination()+"/") // The partner takes what has no receipt yet.
	}
	if slices.Contains(actions, "pause") {
		for range g.IntN(3) {
			g.addLine("  at paused 1", g.drawEdit())
		}
	}
	if slices.Contains(actions, "hold") && g.drawBool(0.5) {
		g.addLine(g.drawMoment(all...), "release")
	}
}
