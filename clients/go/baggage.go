package switchback

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Stamps in the W3C baggage header. ../README.md defines our member. All of a cluster's nodes send the same text
// for a second, so a pin remembers the one that it made, and those that it has believed.

const (
	maxMembers, maxBaggageBytes = 64, 7168
	freshS                      = 10
	tagBytes, maxValueBytes     = 10, 1024
	bucketBits                  = 7
	minWidth, maxWidth          = 13, 55
	confirmed, mixed            = 0, 6

	keyPattern   = "[!#$%&'*+.^_`|~0-9A-Za-z-]+"
	valuePattern = `[ \t]*=[ \t]*[\x21\x23-\x2b\x2d-\x3a\x3c-\x5b\x5d-\x7e]*`
)

var wellFormed = regexp.MustCompile(`\A` + keyPattern + valuePattern + `(?:[ \t]*;[ \t]*` + keyPattern + `(?:` + valuePattern + `)?)*\z`)

// A signer is from the last table that had keys. The first key signs.
type signer struct {
	name   string
	keys   [][]byte
	leadNs int64 // Fleet time less the process's clock.
}

func (n *Node) noteKeys(t *table, relayLeadNs int64) {
	s := &signer{name: "switchback." + strings.ReplaceAll(n.cluster, ":", "%3A"), keys: slices.Concat(t.SigningKeys, t.CallerKeys)}
	if s.leadNs = time.Now().UnixNano() - monotonicNs(); t.FleetLeadUs != nil {
		s.leadNs = *t.FleetLeadUs*1000 + relayLeadNs
	}
	if len(t.Spans) > 0 && t.Spans[0].Fingerprints == nil {
		n.signer.Store(nil) // A member with no fingerprints would say that nothing is confirmed.
	} else if len(s.keys) > 0 {
		n.signer.Store(s)
	}
}

func (s *signer) second(ownNs int64) int64 { return (ownNs + s.leadNs) / int64(time.Second) }

func (s *signer) tag(key []byte, second int64, fingerprints []byte) []byte {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s=%d.%s", s.name, second, fingerprints)
	return mac.Sum(nil)[:tagBytes]
}

type member struct {
	text    string
	second  int64
	variant *variant // For a request whose caller sent it.
}

type members struct {
	ours     atomic.Pointer[member]
	believed [16]atomic.Pointer[member]
}

func (s *signer) memberOf(p *pin, second int64) string {
	m := p.members.ours.Load()
	if m == nil || m.second != second {
		value := slices.Concat([]byte{byte(second)}, p.fingerprints, s.tag(s.keys[0], second, p.fingerprints))
		m = &member{text: s.name + "=" + base64.RawURLEncoding.EncodeToString(value), second: second}
		p.members.ours.Store(m)
	}
	return m.text
}

// eachMember goes on for as long as visit returns true.
func eachMember(headers []string, visit func(key, value, whole string) bool) {
	count := 0
	for _, rest := range headers {
		for ; rest != "" && count < maxMembers; count++ {
			var text string
			text, rest, _ = strings.Cut(rest, ",")
			text = strings.Trim(text, " \t")
			if key, value, _ := strings.Cut(text, "="); !visit(strings.TrimRight(key, " \t"), value, text) {
				return
			}
		}
	}
}

// baggage is our member, and as many well-formed others as a header can hold. The first with each key wins.
func (n *Node) baggage(p *pin, headers []string) (header string) {
	keys := make([]string, 0, 8)
	if s := n.signer.Load(); s != nil {
		header, keys = s.memberOf(p, s.second(monotonicNs())), append(keys, s.name)
	}
	eachMember(headers, func(key, _, text string) bool {
		if len(header)+len(text) < maxBaggageBytes && !slices.Contains(keys, key) && wellFormed.MatchString(text) {
			header, keys = strings.TrimPrefix(header+","+text, ","), append(keys, key)
		}
		return len(keys) < maxMembers
	})
	return header
}

// compare is for a request that has just begun. It marks as mixed each stamp that its caller did not have.
func (n *Node) compare(r *Request, headers []string) {
	if s := n.signer.Load(); s != nil {
		eachMember(headers, func(key, value, _ string) bool {
			if key == s.name {
				r.variant = s.check(strings.TrimLeft(value, " \t"), r.variant, s.second(r.beganNs))
			}
			return key != s.name
		})
	}
}

func (s *signer) check(text string, start *variant, nowS int64) *variant {
	if len(text) <= tagBytes || len(text) > maxValueBytes {
		return start
	}
	believed := &start.pin.members.believed
	place := &believed[int(text[len(text)-2])%len(believed)]
	if m := place.Load(); m != nil && m.text == text && max(m.second-nowS, nowS-m.second) <= freshS {
		return m.variant
	}
	value, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(value) <= tagBytes {
		return start
	}
	second := nowS + freshS - int64(byte(nowS+freshS)-value[0])
	fingerprints, tag := value[1:len(value)-tagBytes], value[len(value)-tagBytes:]
	isSigned := func(key []byte) bool { return hmac.Equal(tag, s.tag(key, second, fingerprints)) }
	if second < nowS-freshS || !slices.ContainsFunc(s.keys, isSigned) {
		return start
	}
	m := &member{strings.Clone(text), second, start.stamped(mixedUnless(fingerprints, start.stamps))}
	place.Store(m)
	return m.variant
}

// mixedUnless leaves a stamp confirmed only if it has one of these fingerprints, and no other stamp has that.
func mixedUnless(fingerprints []byte, stamps []Stamp) []Stamp {
	theirs, ours, counts := readFingerprints(fingerprints), make([]uint64, len(stamps)), map[uint64]int{}
	for i, s := range stamps {
		if s.Status == confirmed && len(theirs) > 0 {
			ours[i] = fingerprint(s, fingerprints[0], int(fingerprints[1]))
			counts[ours[i]]++
		}
	}
	stamps = slices.Clone(stamps)
	for i := range stamps {
		if stamps[i].Status == confirmed && !(theirs[ours[i]] && counts[ours[i]] == 1) {
			stamps[i].Status = mixed
		}
	}
	return stamps
}

func readFingerprints(data []byte) map[uint64]bool {
	if len(data) < 2 || data[1] < minWidth || data[1] > maxWidth {
		return nil
	}
	found, width, at := map[uint64]bool{}, int(data[1]), 16
	bit := func() uint64 { at++; return uint64(data[(at-1)/8] >> (7 - (at-1)%8) & 1) }
	for bucket := uint64(0); at+width < 8*len(data); {
		if bit() == 1 {
			bucket++
			continue
		}
		each := bucket
		for range width {
			each = each<<1 | bit()
		}
		found[each] = true
	}
	return found
}

func fingerprint(s Stamp, salt byte, width int) uint64 {
	hash := sha256.Sum256(append([]byte{salt}, s.Experiment...))
	state := uint64(int64(s.Arm) + 16*(s.Block&1) + 32*s.Version + 65_536*s.Block)
	return binary.BigEndian.Uint64(hash[:])>>(64-bucketBits-width) ^ state&(1<<((width+1)/2)-1)
}
