/* Preloaded into a process, this watches the steps by which it changes its files.
 *
 *   KILL_AT_STEP=N   kills it at the Nth write, sync, cut or renaming of a file called `ledger.*`.
 *                    A write is half done first.
 *   LIST_SYNCS=1     prints the path of every file that it syncs
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int steps;

static const char *path_of(int file) {
    static __thread char path[4096];
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, sizeof path - 1);
    path[length < 0 ? 0 : length] = 0;
    return path;
}

static int is_last(const char *path) {
    const char *last = getenv("KILL_AT_STEP");
    return last && strstr(path, "/ledger.") && __sync_add_and_fetch(&steps, 1) == atoi(last);
}

static void step(const char *path) {
    if (is_last(path)) raise(SIGKILL);
}

static void note_sync(int file) {
    if (getenv("LIST_SYNCS")) fprintf(stderr, "sync %s\n", path_of(file));
    step(path_of(file));
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (is_last(path_of(file))) REAL(write)(file, bytes, count / 2), raise(SIGKILL);
    return REAL(write)(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    if (is_last(path_of(file))) REAL(pwrite64)(file, bytes, count / 2, at), raise(SIGKILL);
    return REAL(pwrite64)(file, bytes, count, at);
}

int fsync(int file) { return note_sync(file), REAL(fsync)(file); }
int fdatasync(int file) { return note_sync(file), REAL(fdatasync)(file); }
int ftruncate64(int file, off64_t bytes) { return step(path_of(file)), REAL(ftruncate64)(file, bytes); }
int rename(const char *from, const char *to) { return step(to), REAL(rename)(from, to); }
