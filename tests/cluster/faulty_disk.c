/* Preloaded into a server, this makes its disk misbehave while a marker file exists.
 * The marker is named as the server's --dir is, with one of these endings:
 *
 *   .read-only    opening a file for writing fails, as after `mount -o remount,ro`
 *   .bad-syncs    each sync fails
 *   .bad-reads    each read that bypasses the cache fails, as on a device that keeps nothing
 *   .slow-syncs   each sync takes four seconds more
 *   .slow-check   the first read that bypasses the cache, as a check of the disk does, takes four seconds more
 *   .stuck-syncs  syncs wait
 *   .stuck-reads  opening a pack for reading waits
 *   .stuck-pages  a pack that is mapped leaves memory when it is examined, and touching it then waits
 *   .stuck        syncs wait, and so does opening, examining or deleting any file
 *
 * A thread that waits sleeps, as on a real disk, until the marker's lock is let go.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static char folder[4096];

__attribute__((constructor)) static void find_folder(int count, char **words) {
    for (int at = 2; at + 1 < count; at++)
        if (!strcmp(words[at], "--dir")) snprintf(folder, sizeof folder, "%s", words[at + 1]);
}

static int open_marker(const char *fault) {
    char marker[sizeof folder + 32];
    snprintf(marker, sizeof marker, "%s.%s", folder, fault);
    return *folder ? openat(AT_FDCWD, marker, O_RDONLY | O_CLOEXEC) : -1;
}

static int has(const char *fault) {
    int marker = open_marker(fault);
    return marker >= 0 && !close(marker);
}

static void wait_out(const char *fault) {
    int marker = open_marker(fault);
    if (marker < 0) return;
    while (flock(marker, LOCK_SH) && errno == EINTR) {}
    close(marker);
}

/* Says whether the sync is to fail. */
static int before_sync(void) {
    wait_out("stuck");
    wait_out("stuck-syncs");
    if (has("slow-syncs")) sleep(4);
    return has("bad-syncs");
}

/* Rust probes for statx with a null path, though the header says that none is ever null. */
static int is_on_disk(const char *volatile path) {
    return path && !strncmp(path, folder, strlen(folder));
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (is_on_disk(path)) {
        int is_writing = (flags & O_ACCMODE) != O_RDONLY;
        wait_out("stuck");
        if (!is_writing && strstr(path, ".pack")) wait_out("stuck-reads");
        if (is_writing && has("read-only")) {
            errno = EROFS;
            return -1;
        }
    }
    return REAL(open64)(path, flags, mode);
}

ssize_t pread64(int file, void *buffer, size_t bytes, off64_t offset) {
    static int has_waited;
    if (fcntl(file, F_GETFL) & O_DIRECT && has("bad-reads")) return errno = EIO, -1;
    if (!has_waited && fcntl(file, F_GETFL) & O_DIRECT && has("slow-check")) {
        has_waited = 1;
        sleep(4);
    }
    return REAL(pread64)(file, buffer, bytes, offset);
}

int fsync(int file) {
    if (before_sync()) return errno = EIO, -1;
    return REAL(fsync)(file);
}

int fdatasync(int file) {
    if (before_sync()) return errno = EIO, -1;
    return REAL(fdatasync)(file);
}

/* A thread that waits for a page cannot be interrupted. Nor can one that waits for a `vfork`. */
static void fetch_page(int signal, siginfo_t *fault, void *context) {
    if (!vfork()) {
        wait_out("stuck-pages");
        _exit(0);
    }
    mprotect((void *)((size_t)fault->si_addr & -(size_t)getpagesize()), 1, PROT_READ);
}

static void evict(const char *path) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = fetch_page, .sa_flags = SA_SIGINFO}, NULL);
    FILE *maps = fopen("/proc/self/maps", "re");
    char line[8192];
    size_t start, end;
    while (fgets(line, sizeof line, maps))
        if (strstr(line, strrchr(path, '/')) && sscanf(line, "%zx-%zx", &start, &end) == 2)
            mprotect((void *)start, end - start, PROT_NONE);
    fclose(maps);
}

int statx(int at, const char *path, int flags, unsigned mask, struct statx *out) {
    if (is_on_disk(path) && strstr(path, ".pack") && has("stuck-pages")) evict(path);
    if (is_on_disk(path)) wait_out("stuck");
    return REAL(statx)(at, path, flags, mask, out);
}

int unlink(const char *path) {
    if (is_on_disk(path)) wait_out("stuck");
    return REAL(unlink)(path);
}
