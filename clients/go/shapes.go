package switchback

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"
)

const (
	maxMetrics      = 256
	maxNameRunes    = 128
	maxLabels       = 4
	maxValueRunes   = 90
	maxValues       = 200 // Of one label, under one pin.
	maxCombinations = 500
	maxCachedSteps  = 4096
	maxCachedShapes = 256

	labelMark = "\x1f"
	leftOut   = labelMark + "=" // Stands for labels that were left out whole.
)

type label struct{ name, value string }

// A variant is a pin with some labels, and perhaps some stamps mixed. Requests read its caches with no lock, so each
// change replaces one.
type variant struct {
	pin        *pin
	stamps     []Stamp
	mix        string   // Which of them differ from the pin's.
	columns    []string // One for each label, sorted.
	next       atomic.Pointer[map[label]*variant]
	shapes     atomic.Pointer[[]*shape]
	isAdmitted bool
}

type variantKey struct{ mix, columns string }

// A shape is a variant with some metrics.
type shape struct {
	metrics    []string
	tag        uint64
	definition []uint64
	definedIn  []uint64 // For each lane, the last of its slots that has the definition.
}

func (v *variant) with(l label) *variant {
	if next := v.next.Load(); next != nil {
		if found := (*next)[l]; found != nil {
			return found
		}
	}
	p := v.pin
	p.mu.Lock()
	defer p.mu.Unlock()
	l = label{strings.Clone(l.name), strings.Clone(l.value)}
	found := p.variantOf(v.stamps, v.mix, p.combine(v.columns, l))
	next := map[label]*variant{l: found}
	if old := v.next.Load(); p.steps < maxCachedSteps && (old == nil || len(*old) < maxLabels*maxValues) {
		if old != nil {
			maps.Copy(next, *old)
		}
		v.next.Store(&next)
		p.steps++
	}
	return found
}

// stamped returns it with these stamps, which differ from the pin's only where they are mixed.
func (v *variant) stamped(stamps []Stamp) *variant {
	p, mix := v.pin, ""
	for i := range stamps {
		if stamps[i] != p.stamps[i] {
			mix += strconv.Itoa(i) + ","
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.variantOf(stamps, mix, v.columns)
}

// variantOf needs the pin's lock.
func (p *pin) variantOf(stamps []Stamp, mix string, columns []string) *variant {
	key := variantKey{mix, strings.Join(columns, "")}
	if p.variants[key] == nil && len(p.variants) >= maxCachedSteps && len(columns) > 0 {
		key.columns, columns = leftOut, []string{leftOut}
	}
	if p.variants[key] == nil {
		p.variants[key] = &variant{pin: p, stamps: stamps, mix: mix, columns: columns}
	}
	return p.variants[key]
}

// combine admits the first values that it meets. Past a limit, a label loses its value, or is left out.
func (p *pin) combine(held []string, l label) []string {
	prefix := labelMark + l.name + "="
	columns := slices.DeleteFunc(slices.Clone(held), func(c string) bool { return strings.HasPrefix(c, prefix) })
	others := len(columns)
	if slices.Contains(columns, leftOut) {
		others--
	}
	values := p.values[l.name]
	switch {
	case l.value == "":
	case !isLabelName(l.name) || others >= maxLabels || values == nil && len(p.values) >= maxCombinations:
		columns = append(columns, leftOut)
	case values[l.value] || len(values) < maxValues && isText(l.value, maxValueRunes):
		if values == nil {
			p.values[l.name] = map[string]bool{}
		}
		p.values[l.name][l.value] = true
		columns = append(columns, prefix+l.value)
	default:
		columns = append(columns, prefix)
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

func (v *variant) shapeOf(values []Value) *shape {
	if s := v.knownShape(values); s != nil {
		return s
	}
	p := v.pin
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := v.knownShape(values); s != nil {
		return s
	}
	if !v.isAdmitted && p.admitted < maxCombinations && len(v.columns) > 0 {
		v.isAdmitted = true
		p.admitted++
	}
	columns := v.columns
	if !v.isAdmitted && len(columns) > 0 {
		columns = []string{leftOut}
	}
	s := &shape{definedIn: make([]uint64, len(p.counts))}
	names := make([]string, len(values))
	for i, value := range values {
		s.metrics = append(s.metrics, strings.Clone(value.name))
		if utf8.RuneCountInString(value.name) <= maxNameRunes { // The relay leaves out a metric with no name.
			names[i] = s.metrics[i]
		}
	}
	number := p.node.shapeCount.Add(1)%(1<<31-1) + 1
	s.tag, s.definition = uint64(number)<<32|uint64(len(values)+2), definitionEntry(number, v.stamps, names, columns)
	shapes := []*shape{s}
	if old := v.shapes.Load(); old != nil && len(*old) < maxCachedShapes {
		shapes = append(slices.Clone(*old), s)
	}
	v.shapes.Store(&shapes)
	return s
}

func (v *variant) knownShape(values []Value) *shape {
	shapes := v.shapes.Load()
	if shapes == nil {
		return nil
	}
search:
	for _, s := range *shapes {
		if len(s.metrics) != len(values) {
			continue
		}
		for i, name := range s.metrics {
			if values[i].name != name {
				continue search
			}
		}
		return s
	}
	return nil
}

func isText(text string, maxRunes int) bool {
	return text != "" && utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxRunes &&
		!strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

const (
	letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_"
	digits  = "0123456789"
)

func isName(name, first, rest string, maxBytes int) bool {
	return name != "" && len(name) <= maxBytes && strings.Contains(first, name[:1]) && strings.Trim(name, rest) == ""
}

func isLabelName(name string) bool { return isName(name, letters, letters+digits+".-", 32) }

func isClusterName(name string) bool {
	return isName(name, letters+digits, letters+digits+".:-", maxNameRunes)
}
