/* Preloaded into a process, this kills it just before its nth write to a file or sync of one.
 * The variable DIES_AT_WRITE gives n. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void count(void) {
    static atomic_int writes;
    if (++writes >= atoi(getenv("DIES_AT_WRITE"))) kill(getpid(), SIGKILL);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    count();
    return REAL(pwrite64)(file, bytes, length, offset);
}

int fsync(int file) {
    count();
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    count();
    return REAL(fdatasync)(file);
}
