// Preloaded, it makes a process one machine among several on loopback, whose ports are all the same.
// MACHINE_ADDRESS is its own address. MACHINE_HOSTS is a file with a name and an address on each line.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define FIRST_PORT 9092
#define LAST_PORT 9191

// On a broker's ports, both "any address" and localhost mean this machine.
static const struct sockaddr *own(const struct sockaddr *given, struct sockaddr_in *changed) {
    if (given->sa_family != AF_INET) return given;
    *changed = *(const struct sockaddr_in *)given;
    in_addr_t host = ntohl(changed->sin_addr.s_addr);
    in_port_t port = ntohs(changed->sin_port);
    if ((host == INADDR_ANY || host == INADDR_LOOPBACK) && port >= FIRST_PORT && port <= LAST_PORT)
        inet_pton(AF_INET, getenv("MACHINE_ADDRESS"), &changed->sin_addr);
    return (const struct sockaddr *)changed;
}

int bind(int socket, const struct sockaddr *address, socklen_t size) {
    struct sockaddr_in changed;
    return REAL(bind)(socket, own(address, &changed), size);
}

int connect(int socket, const struct sockaddr *address, socklen_t size) {
    struct sockaddr_in changed;
    return REAL(connect)(socket, own(address, &changed), size);
}

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    char name[256], address[16];
    int is_known = 0;
    FILE *hosts = fopen(getenv("MACHINE_HOSTS"), "r");
    while (hosts && host && !is_known && fscanf(hosts, "%255s %15s", name, address) == 2)
        is_known = strcmp(name, host) == 0;
    if (hosts) fclose(hosts);
    return is_known ? REAL(getaddrinfo)(address, port, hints, found) : EAI_NONAME;
}
