/* The processor's own cycle counter, which Regrow does not record if this mark follows. */
static inline unsigned long long real_cycles(void) {
    unsigned low, high;
    __asm__ volatile("rdtsc; nopl 0x77726772(%%rax)" : "=a"(low), "=d"(high));
    return (unsigned long long)high << 32 | low;
}
