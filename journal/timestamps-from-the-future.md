# Timestamps from the future: one wrong clock stopped deletion

**The problem.** Retention removes records from the front of a partition, up to the first that is young enough. One record from 2099 is young for ever. It kept
everything behind it, and so every object that its partition shares with others. Nothing said so. With 40,000 vans, some clock is always wrong.

## Options

All but the last were only reasoned about.

- *Age records by when they were sealed.* That ignores `retention.ms` as Kafka defines it, and a topic that is copied from elsewhere would be kept too long.
- *Lower the timestamp in the batch's header to the broker's clock.* A search by time trusts that header, and would miss the record.
- *Let retention step over such a record.* It would delete a record that the topic's own settings say to keep.
- **Refuse the batch, as Kafka does, and report one that got in.** `message.timestamp.after.max.ms` is an hour by default, and `.before.max.ms` has no limit.

Validation already reads every record's timestamp, compressed or not, so the check adds a comparison for each record and one reading of the clock for each request.

## When it is a trouble

The keeper already knows the timestamp at each partition's start. If that is over an hour ahead, the status names the partition, the offset, and the
DeleteRecords call that removes that one record. It says so only once the start has reached the record. Until then nothing is held up, and the same call
would delete records that have not expired.

A record that is ahead by less than the retention is in the past by the time that the start reaches it. It delays deletion by as much as it was ahead, and raises no alarm.
