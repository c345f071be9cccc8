// The compact record. A digest is the sum of a hash of each record and its rank, so digests add up in any order:
// those of many producers' acknowledgements, and those of the stretches that a reader got.
//
// A rank is an offset less the holes before it, each 2³² wide. So a record that a revival moves past a hole keeps its own.

package main

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Acknowledgements are summed for each block of this many ranks, and no stretch runs from one into the next.
const block = 1 << 15

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func rank(offset int64) int64 { return offset & (1<<32 - 1) }

// SplitMix64's last step.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func hash(r *kgo.Record) uint64 {
	bytes := crc32.Update(crc32.Checksum(r.Key, castagnoli), castagnoli, r.Value)
	return mix(mix(uint64(bytes)<<32|uint64(rank(r.Offset))) + uint64(r.Timestamp.UnixMilli()))
}

// A key is a producer's id, and its count of records to that partition.
func putKey(key []byte, producer, number uint32) {
	binary.BigEndian.PutUint32(key, producer)
	binary.BigEndian.PutUint32(key[4:], number)
}

func readKey(key []byte) (producer, number uint32) {
	return binary.BigEndian.Uint32(key), binary.BigEndian.Uint32(key[4:])
}

// Records that one reader got from one partition, at consecutive offsets.
type stretch struct {
	who          event
	partition    int32
	start        float64
	first, count int64
	digest       uint64
	expected     any // Where the stretch before it ended; nil after the reader was placed anew.
}

func (s *stretch) add(r *kgo.Record) {
	if r.Offset != s.first+s.count || r.Offset%block == 0 {
		s.cut()
	}
	if s.count == 0 {
		s.start, s.first = now(), r.Offset
	}
	s.count++
	s.digest += hash(r)
}

func (s *stretch) cut() {
	if s.count == 0 {
		return
	}
	fields := event{"partition": name(s.partition), "offset": s.first, "count": s.count, "digest": s.digest, "expected": s.expected}
	for key, value := range s.who {
		fields[key] = value
	}
	record("stretch", s.start, fields)
	s.expected, s.count, s.digest = s.first+s.count, 0, 0
}
