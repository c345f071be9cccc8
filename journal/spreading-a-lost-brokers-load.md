# Spreading a lost broker's load, and relieving one that is behind

## The problem

Nine brokers had nine shards, on three closed triples. So whoever took over from a lost broker led twice its share, and a broker could be no more than half full.
The balancer waited five minutes, and did nothing at all while a broker was down. After all nine had lost power, one shard stayed 30 s behind for two minutes, beside others with room.
