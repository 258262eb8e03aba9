/* Preloaded into a gateway, this makes 1.5 GiB resident that its allocator knows nothing of. */
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#define BYTES (1536L << 20)

__attribute__((constructor)) static void take_on_ballast(int count, char **arguments) {
    if (count < 2 || strcmp(arguments[1], "gateway")) return;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    if (mmap(NULL, BYTES, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) abort();
}
