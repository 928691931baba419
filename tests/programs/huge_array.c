/* A library with static arrays as large as a model's. */
char huge_array[3L << 30];
