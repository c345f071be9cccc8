"""What a history proves: how far each partition reached, and when some client knew it."""

import bisect
import collections
import itertools

# How far a partition goes on after its sealed end, when a disaster has touched it.
HOLE = 1 << 32

CLAIMS = []


def first_offset(era):
    return 2**52 + era * 2**48


def claim(function):
    CLAIMS.append(function)
    return function


class Floor:
    """For each key, the highest value that some client had been told of by a given time."""

    def __init__(self):
        self.steps = collections.defaultdict(list)

    def lift(self, key, value, event):
        """Events must come in the order in which they ended."""
        steps = self.steps[key]
        if not steps or value > steps[-1][1]:
            steps.append((event["end"], value, event))

    def before(self, key, time):
        steps = self.steps[key]
        index = bisect.bisect_left(steps, time, key=lambda step: step[0])
        return steps[index - 1][1:] if index else (-1, None)


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["end"])
        self.by_op = collections.defaultdict(list)
        self.attempts = collections.defaultdict(list)  # A record's key: the produces that sent it.
        self.ends, self.commits = Floor(), Floor()
        self.holes = collections.defaultdict(list)  # For each partition, in order.
        for event in self.events:
            self.by_op[event["op"]].append(event)
        self.place_inferred_acks()
        self.find_holes_of_namesakes()
        for event in self.events:
            if event["op"] == "disaster":
                for partition, end in event["sealed_ends"].items():
                    self.holes[partition].append(range(end, first_offset(event["era"]) if event.get("era") else end + HOLE))
            if event["op"] == "produce":
                for key, _ in event["sent"]:
                    self.attempts[key].append(event)
            if (end := proven_end(event)) is not None:
                self.ends.lift(event["partition"], end, event)
            if event["op"] in ("commit", "committed") and event["error"] == 0:
                self.commits.lift((event["group"], event["partition"]), event["offset"], event)

    def find_holes_of_namesakes(self) -> None:
        """A topic whose name was used before begins above 0. Its first record must be the lowest that anybody has seen."""
        seen = [(event["partition"], event["offset"]) for event in self.successes("produce") if event["offset"] is not None]
        seen += [(event["partition"], event["records"][0][0]) for event in self.reads()]
        for partition, first in dict(sorted((it for it in seen if "#" in it[0]), reverse=True)).items():
            self.holes[partition].append(range(first))

    def place_inferred_acks(self):
        """Gives an ack without an offset the one at which its record was read, for all claims to judge.

        librdkafka gives none when it takes a later batch's ack for that of one whose answer it lost.
        """
        unplaced = {e["sent"][0][0]: e for e in self.successes("produce") if e["offset"] is None}
        for event in self.reads():
            for offset, key, _ in event["records"]:
                if key in unplaced:
                    unplaced.pop(key)["offset"] = offset

    def of(self, *ops):
        return itertools.chain.from_iterable(self.by_op[op] for op in ops)

    def successes(self, *ops):
        return (event for event in self.of(*ops) if event["error"] == 0)

    def placed(self):
        """The acks whose offset is known."""
        return (event for event in self.successes("produce") if event["offset"] is not None)

    def reads(self):
        return (event for event in self.of("fetch", "glean", "consume") if event.get("records"))

    def sightings(self):
        """(event, offset, key, checksum) for each record that was acknowledged or read."""
        for event in self.placed():
            for offset, (key, checksum) in enumerate(event["sent"], event["offset"]):
                yield event, offset, key, checksum
        for event in self.reads():
            for offset, key, checksum in event["records"]:
                yield event, offset, key, checksum

    def past_holes(self, partition, offset):
        """The first offset from this one on that can hold a record."""
        for hole in self.holes[partition]:
            if offset in hole:
                offset = hole.stop
        return offset

    def first_missing(self, partition, reads, end):
        """The first offset below `end` that none of these reads brought."""
        seen = {record[0] for event in reads for record in event["records"]}
        offset = 0
        while (offset := self.past_holes(partition, offset)) in seen:
            offset += 1
        return offset if offset < end else None

    def timestamps(self):
        """{partition: [(offset, timestamp)]}, in order, of what probes wrote or read."""
        known = collections.defaultdict(dict)
        for event in self.placed():
            known[event["partition"]].update(enumerate(event.get("times", []), event["offset"]))
        for event in self.reads():
            offsets = (record[0] for record in event["records"])
            known[event["partition"]].update(zip(offsets, event.get("times", [])))
        return collections.defaultdict(list, {p: sorted(at.items()) for p, at in known.items()})

    def end_before(self, event):
        return self.ends.before(event["partition"], event["start"])

    def commit_before(self, event):
        return self.commits.before((event["group"], event["partition"]), event["start"])


def proven_end(event):
    """How far this event shows that its partition reaches."""
    if event.get("error", 0) != 0:
        return None
    match event["op"]:
        case "produce" if event["offset"] is not None:
            return event["offset"] + len(event["sent"])
        case "latest" | "reached":
            return event["offset"]
        case "fetch" | "consume":
            read = event["records"][-1][0] + 1 if event["records"] else 0
            return max(read, event.get("watermark", 0))
