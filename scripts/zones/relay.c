// Delays the bytes between brokers by half of $ZONES_ROUND_TRIP_US each way, and holds those of a broker whose
// link is stalled. It has a thread for each dialling broker, and no limit on bandwidth. See zones.h.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#include "zones.h"

#define MOST_ENDS 512

struct chunk { struct chunk *next; int64_t due; size_t size, sent; char bytes[]; };
// Ends 2n and 2n + 1 are one connection. An end's chunks are on their way to it.
struct end { int socket, broker, is_blocked; struct chunk *first, *last; };

// One for each broker, in the file $ZONES_LINKS, which scripts/costs shares. Times are nanoseconds of CLOCK_MONOTONIC.
static struct link { volatile int64_t stalled_until, bytes_sent, chunks_sent, lateness; } *links;
static long brokers, peer_port, delay;

static int64_t now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000L + time.tv_nsec;
}

static struct sockaddr_in loopback(int port) {
    return (struct sockaddr_in){AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

static void hang_up(struct end *pair) {
    for (struct end *end = pair; end < pair + 2; end++) {
        close(end->socket);
        for (struct chunk *next; end->first; end->first = next) next = end->first->next, free(end->first);
        *end = (struct end){.socket = -1};
    }
}

static void answer(int listener, struct end *ends, int *count, int from, int to) {
    int near = accept(listener, NULL, NULL), far = socket(AF_INET, SOCK_STREAM, 0), on = 1, at = 0;
    struct sockaddr_in address = loopback(peer_port + to);
    while (at < *count && ends[at].socket >= 0) at += 2;
    if (at == MOST_ENDS || connect(far, (void *)&address, sizeof address)) return close(near), (void)close(far);
    setsockopt(near, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(far, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    ends[at] = (struct end){near, from}, ends[at + 1] = (struct end){far, to};
    if (at == *count) *count += 2;
}

// Returns when the next chunk is due.
static int64_t deliver(struct end *ends, int at) {
    struct end *end = &ends[at];
    struct link *sender = &links[ends[at ^ 1].broker], *receiver = &links[end->broker];
    for (struct chunk *chunk; (chunk = end->first);) {
        if (sender->stalled_until > chunk->due) chunk->due = sender->stalled_until;
        if (receiver->stalled_until > chunk->due) chunk->due = receiver->stalled_until;
        int64_t late = now_ns() - chunk->due;
        if (late < 0) return chunk->due;
        ssize_t sent = send(end->socket, chunk->bytes + chunk->sent, chunk->size - chunk->sent, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0 && errno != EAGAIN) return hang_up(&ends[at & ~1]), INT64_MAX;
        chunk->sent += sent > 0 ? sent : 0;
        if ((end->is_blocked = chunk->sent < chunk->size)) break;
        __sync_add_and_fetch(&sender->bytes_sent, chunk->size);
        __sync_add_and_fetch(&sender->chunks_sent, 1);
        __sync_add_and_fetch(&sender->lateness, late);
        end->first = chunk->next, free(chunk);
    }
    return INT64_MAX;
}

static void *serve(void *dialler) {
    int from = (long)dialler, count = 0;
    struct end ends[MOST_ENDS];
    struct pollfd polled[MOST_BROKERS + MOST_ENDS], *of_ends = polled + brokers;
    char *buffer = malloc(1 << 20);
    prctl(PR_SET_TIMERSLACK, 1);
    for (int to = 0; to < brokers; to++) {
        struct sockaddr_in address = loopback(relay_port(from, to));
        polled[to] = (struct pollfd){socket(AF_INET, SOCK_STREAM, 0), POLLIN};
        int on = 1;
        setsockopt(polled[to].fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
        if (bind(polled[to].fd, (void *)&address, sizeof address) || listen(polled[to].fd, 64)) abort();
    }
    for (;;) {
        int64_t wake = now_ns() + 1000000000L;
        for (int at = 0; at < count; at++) {
            int64_t due = deliver(ends, at);
            wake = due < wake ? due : wake;
        }
        for (int at = 0; at < count; at++)
            of_ends[at] = (struct pollfd){ends[at].socket, POLLIN | (ends[at].is_blocked ? POLLOUT : 0)};
        int64_t wait = wake - now_ns();
        struct timespec patience = {0, wait < 0 ? 0 : wait > 999999999 ? 999999999 : wait};
        if (ppoll(polled, brokers + count, &patience, NULL) <= 0) continue;
        for (int at = 0; at < count; at++) {
            if (ends[at].socket < 0 || !(of_ends[at].revents & ~POLLOUT)) continue;
            ssize_t size = recv(ends[at].socket, buffer, 1 << 20, MSG_DONTWAIT);
            if (size == 0 || (size < 0 && errno != EAGAIN)) hang_up(&ends[at & ~1]);
            if (size <= 0) continue;
            struct chunk *chunk = malloc(sizeof *chunk + size);
            *chunk = (struct chunk){NULL, now_ns() + delay, size};
            memcpy(chunk->bytes, buffer, size);
            struct end *other = &ends[at ^ 1];
            *(other->first ? &other->last->next : &other->first) = chunk, other->last = chunk;
        }
        for (int to = 0; to < brokers; to++)
            if (polled[to].revents) answer(polled[to].fd, ends, &count, from, to);
    }
}

int main(void) {
    int file = open(getenv("ZONES_LINKS"), O_RDWR);
    links = mmap(NULL, MOST_BROKERS * sizeof *links, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    brokers = setting("ZONES_BROKERS"), peer_port = setting("ZONES_PEER_PORT"), delay = 500 * setting("ZONES_ROUND_TRIP_US");
    pthread_t thread;
    for (long from = 0; from < brokers; from++) pthread_create(&thread, NULL, serve, (void *)from);
    pause();
}
