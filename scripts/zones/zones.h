// A model of the delay between zones, for brokers on loopback. `dial.c` is preloaded into them, and sends
// their connections to other racks through `relay.c`. `scripts/bench --zones` sets both up.

#include <stdlib.h>

#define MOST_BROKERS 32

static inline long setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

// Where the relay listens for one broker's connections to another.
static inline int relay_port(long from, long to) { return 20000 + from * MOST_BROKERS + to; }
