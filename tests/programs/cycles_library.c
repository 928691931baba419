/* Reads the cycle counter as it is loaded, and whenever it is asked. */
#include <x86intrin.h>

static unsigned long long loaded;

__attribute__((constructor)) static void load(void) { loaded = __rdtsc(); }

unsigned long long cycles_since_loading(void) { return __rdtsc() - loaded; }
