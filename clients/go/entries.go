package switchback

import (
	"encoding/binary"
	"strings"
)

// The entries of a slot. Their MessagePack needs only one form each of array, text and integer.

func packArray(b []byte, length int) []byte {
	return binary.BigEndian.AppendUint16(append(b, 0xdc), uint16(length))
}

func packText(b []byte, text string) []byte {
	text = strings.ToValidUTF8(text, "?")
	return append(binary.BigEndian.AppendUint16(append(b, 0xda), uint16(len(text))), text...)
}

func packInt(b []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(append(b, 0xd3), uint64(number))
}

func packTexts(b []byte, texts []string) []byte {
	b = packArray(b, len(texts))
	for _, text := range texts {
		b = packText(b, text)
	}
	return b
}

func entry(number uint32, body []byte) []uint64 {
	words := make([]uint64, 2+(len(body)+7)/8)
	words[0], words[1] = uint64(len(words)), uint64(len(body))<<32|uint64(number)
	for i, b := range body {
		words[2+i/8] |= uint64(b) << (i % 8 * 8)
	}
	return words
}

func definitionEntry(number uint32, stamps []Stamp, metrics, labels []string) []uint64 {
	b := packArray(packArray(nil, 4), len(stamps))
	for _, s := range stamps {
		b = packText(packArray(b, 5), s.Experiment)
		b = packInt(packInt(packInt(packInt(b, s.Version), s.Block), int64(s.Arm)), int64(s.Status))
	}
	const hasDurations = 0xc3
	return entry(number, append(packTexts(packTexts(b, metrics), labels), hasDurations))
}

func noteEntry(nowUs int64, stamps []Stamp, change int64) []uint64 {
	b := packArray(packInt(packArray(nil, 2), nowUs), len(stamps))
	for _, s := range stamps {
		b = packInt(packInt(packText(packArray(b, 3), s.Experiment), s.Block), change)
	}
	return entry(0, b)
}

// rowTime puts how long a request took in the last three digits of its end.
func rowTime(beganNs, endedNs int64) int64 {
	var code int64
	if took := endedNs - beganNs; took > 100_000_000 {
		units := took >> 21
		for ; units >= 64; units >>= 1 {
			code += 32
		}
		code = min(code+units, 999)
	}
	return endedNs - endedNs%1000 + code
}

// shiftRows adds to the time of each row among these entries.
func shiftRows(words []uint64, byNs int64) {
	for len(words) > 0 {
		length := uint32(words[0])
		if words[0]>>32 != 0 {
			words[length-1] += uint64(byNs)
		}
		words = words[length:]
	}
}
