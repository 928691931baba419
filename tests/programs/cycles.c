/* Sends on what the cycle counter shows, in every form, and in the library that the argument names. The counter must keep step with
 * `MPI_Wtime`, also in a second thread. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <dlfcn.h>
#include <pthread.h>
#include <x86intrin.h>

static unsigned stored;

/* The instruction changes no other register, no flag, and nothing below the stack pointer. */
__attribute__((noipa)) static uint64_t read_carefully(void) {
    register uint64_t r11 __asm__("r11") = 11;
    uint64_t low, high, rcx = 1, rsi = 2, rdi = 3, below;
    double real = 0.5;
    char carry;
    __asm__ volatile("movq $77, -8(%%rsp); stc; rdtsc; mov %%eax, %[stored]; setc %[carry]; mov -8(%%rsp), %[below]"
                     : "=&a"(low), "=&d"(high), "+c"(rcx), "+S"(rsi), "+D"(rdi), "+r"(r11), "+x"(real), [stored] "=m"(stored),
                       [carry] "=&q"(carry), [below] "=&r"(below));
    REQUIRE(rcx == 1 && rsi == 2 && rdi == 3 && r11 == 11 && real == 0.5 && carry && below == 77, "rdtsc has changed too much");
    REQUIRE(stored == low && high >> 32 == 0, "rdtsc has given no two halves");
    return high << 32 | low;
}

static void *read_in_thread(void *unused) { return (void *)__rdtsc(); }

int main(int argc, char **argv) {
    uint64_t digest = __rdtsc();
    start(&argc, &argv, 1, "LIBRARY");
    unsigned long long (*of_library)(void) = dlsym(dlopen(argv[1], RTLD_NOW), "cycles_since_loading");
    double slowest = 0, fastest = 1e12, before_first = MPI_Wtime();
    uint64_t first = __rdtsc();
    double after_first = MPI_Wtime();
    for (int step = 0; step % 10 || !is_told("stop"); step++) {
        unsigned core;
        pthread_t thread;
        void *in_thread;
        usleep(1000);
        double before = MPI_Wtime();
        uint64_t now = read_carefully();
        double least = (now - first) / (MPI_Wtime() - before_first + 4e-6), most = (now - first) / (before - after_first - 4e-6);
        slowest = least > slowest ? least : slowest, fastest = most < fastest ? most : fastest;
        REQUIRE(slowest <= fastest && fastest > 2e8 && slowest < 1e10, "the counter's rate is from %g to %g", slowest, fastest);
        pthread_create(&thread, NULL, read_in_thread, NULL), pthread_join(thread, &in_thread);
        REQUIRE((uint64_t)in_thread >= now && (uint64_t)in_thread - now < 3600 * fastest, "a thread has another counter");
        for (int count = 0; step == 5 && count < 150000; count++) digest = mix(digest, __rdtsc());
        digest = pass_round(mix(mix(mix(digest, now), __rdtscp(&core)), of_library()));
        if (rank == 0 && step == 50) puts("under way"), fflush(stdout);
    }
    return pass("cycles");
}
